/* One log host with the log of term 1, while later terms start with and without an override. The
 * host can miss any number of terms. Each d_step is one message or one disk write. See README.md. */

#include "checks.pml"

#define MAX_LSN 3
#define MAX_TERM 4

/* Safeguards. */
#define OVERRIDE_TERM 1
#define INHERITED_OVERRIDE_TERM 2
#define FORCED_SYNCHRONIZE 3
#define RECORD_BEFORE_SAVE 4
#define PINNED_RUN 5
#define OVERRIDE_CHECK 6

/* The primary has acknowledged [0, acknowledged_lsn), and only the host holds the end of that. */
byte acknowledged_lsn;

/* The registry. Its history has the log of term 1 up to history_lsn. */
byte active_term = 1, history_lsn = MAX_LSN, override_term;
bool has_override;

/* The host's disk. Its run holds [0, run_lsn), and its commit_lsn lags behind the primary's. */
byte run_lsn = MAX_LSN, commit_lsn, saved_term = 1, saved_lsn = MAX_LSN;
bool is_released, has_record, is_run_saved_as_head = true;

/* The host's memory. The stream's log ends at log_lsn. */
byte term = 1, log_lsn = MAX_LSN;
bool is_pinned, is_run_head = true;

hidden byte commits_are_kept, orphan_has_override, scenario_is_unreachable;

inline drop_log(end_lsn, is_forced) {
  if
  :: end_lsn >= log_lsn
  :: else ->
     if
     :: is_forced || end_lsn < commit_lsn || !HAS(OVERRIDE_CHECK) ->
        is_pinned = true;
        is_run_head = false
     :: else -> run_lsn = (is_pinned -> run_lsn : end_lsn)
     fi;
     log_lsn = end_lsn
  fi
}

active proctype run_cluster() {
  byte lsn;
  atomic {
    select(acknowledged_lsn : 0 .. MAX_LSN);
    select(commit_lsn : 0 .. acknowledged_lsn)
  }
end:
  do
  :: atomic { select(lsn : 0 .. MAX_LSN) }
  /* An ordinary term keeps every commit of the history. */
  :: d_step {
       active_term < MAX_TERM && lsn <= history_lsn && lsn >= MIN(acknowledged_lsn, history_lsn) &&
           (active_term == 1 || lsn == history_lsn) ->
       active_term++;
       history_lsn = lsn;
       override_term = (HAS(INHERITED_OVERRIDE_TERM) -> override_term : 0)
     }
  :: d_step {
       active_term < MAX_TERM && lsn <= history_lsn ->
       active_term++;
       history_lsn = lsn;
       /* The host can keep only what it has not released before. */
       acknowledged_lsn = (is_released -> MIN(acknowledged_lsn, lsn) : acknowledged_lsn);
       has_override = true;
       override_term = (HAS(OVERRIDE_TERM) -> active_term : 0)
     }
  /* An override has chosen the host as its witness. Its term need not be activated. */
  :: d_step {
       term == active_term && lsn <= history_lsn ->
       has_override = true;
       drop_log(lsn, HAS(FORCED_SYNCHRONIZE))
     }
  :: d_step {
       term < active_term ->
       drop_log(history_lsn, (override_term > term));
       term = active_term
     }
  :: d_step { is_pinned && !has_record -> has_record = true }
  :: d_step {
       has_record || !is_pinned || !HAS(RECORD_BEFORE_SAVE) ->
       saved_term = term;
       saved_lsn = (term > 1 -> log_lsn : MAX_LSN);
       is_run_saved_as_head = is_run_head
     }
  /* The host is no witness of the active term, so its grace period ends or it needs the space. */
  :: d_step {
       saved_term == active_term && saved_term > 1 && is_run_saved_as_head == is_run_head &&
           (!is_pinned || !HAS(PINNED_RUN)) ->
       is_released = true;
       run_lsn = 0;
       log_lsn = 0
     }
  /* A power loss and the recovery. */
  :: d_step {
       has_record = has_record && !is_run_saved_as_head;
       is_pinned = has_record;
       is_run_head = is_run_saved_as_head;
       term = saved_term;
       run_lsn = (is_pinned -> run_lsn : MIN(run_lsn, saved_lsn));
       log_lsn = (is_run_head -> run_lsn : MIN(log_lsn, run_lsn))
     }
  :: d_step {
       /* The members of a later term have its history. */
       REQUIRE(commits_are_kept,
               MAX(run_lsn, (active_term > 1 -> history_lsn : 0)) >= acknowledged_lsn);
       REQUIRE(orphan_has_override, has_override || !has_record);
#ifdef CHECK_REACHABILITY
       REQUIRE(scenario_is_unreachable, !(has_record && saved_term == MAX_TERM && override_term == 2))
#endif
     }
  od
}

/* Adding and removing witnesses within a term, and the seal of a term that lists several. */

#include "membership_state.pml"
#include "membership_nodes.pml"

#define STATE registry.states[host]
#define ACTIVE_PRIMARY primaries[registry.term]
#define MAY_EDIT \
  (registry.revision < MAX_REVISION && registry.term < MAX_TERM && \
   (!is_claimed || !HAS(EDIT_FENCE)))
#define HAS_POLLED (PASSES_POLL || is_poll_outdated)
#define MAY_CONSUME_TERM (MAY_EDIT && (HAS_POLLED || !HAS(POLL_BEFORE_EDIT)))
#define HAS_OTHER_COUNTED \
  (registry.states[(host + 1) % HOST_COUNT] == COUNTED || \
   registry.states[(host + LAST_HOST) % HOST_COUNT] == COUNTED)
#define HAS_NO_GAP(host, end_lsn) \
  ((end_lsn < 1 || hosts[host].log[0] != 0) && (end_lsn < 2 || hosts[host].log[1 % MAX_LSN] != 0))
#define COUNTS_AS_LISTED(host) \
  (ACTIVE_PRIMARY.is_counted[host] == (registry.states[host] == COUNTED))

/* The edit makes the compare-and-swap of every removal in progress fail. */
inline finish_edit() {
  registry.revision++;
  is_poll_outdated = false;
  if
  :: HAS(DROP_COMPARE) -> clear_removal()
  :: else
  fi
}

inline consume_term() {
  if
  :: ROLLBACK && HAS(CONSUMED_TERM) -> registry.claimed_term++; registry.claim_id = has_rolled_back
  :: else
  fi;
  finish_edit()
}

inline join_host() {
  adopt_term(host, registry.term, HAS(JOIN_TRUNCATION));
  HOST.has_log = true;
  HOST.is_serving = true;
  HOST.is_owner = false
}

inline drop_host() {
  STATE = ABSENT;
  registry.is_current[host] = false;
  if
  :: registry.owner == host ->
     registry.owner = removal.remaining_host;
     hosts[registry.owner].is_owner = hosts[registry.owner].is_serving
  :: else
  fi;
  finish_edit()
}

/* The steps of any controller that concern one host. They derive from the record, so any number of
 * controllers can interleave them. */
proctype run_membership(byte host) {
  do
  /* The copy before the first edit may be empty: a gap is the worse case. */
  :: d_step {
       MAY_CONSUME_TERM && STATE == ABSENT ->
       join_host(); STATE = JOINING; registry.is_current[host] = true; consume_term();
       HOST.added_revision = (ROLLBACK -> registry.revision : 0)
     }
  :: d_step {
       MAY_EDIT && STATE == JOINING && (IS_MARKED || !HAS(MARK_BEFORE_COUNT)) ->
       STATE = COUNTED; finish_edit()
     }
  :: d_step {
       MAY_CONSUME_TERM && (STATE == JOINING || STATE == COUNTED) && HAS_OTHER_COUNTED ->
       STATE = LEAVING; consume_term()
     }
  /* FenceWitnesses. */
  :: d_step {
       STATE == LEAVING && removal.phase == IDLE && !is_claimed &&
       (IS_MARKED || !HAS(MARK_BEFORE_BARRIER)) &&
       (ACTIVE_PRIMARY.is_writing || !HAS(BARRIER_INCARNATION)) ->
       if
       :: HAS(BARRIER_ADOPTION) && ACTIVE_PRIMARY.is_writing ->
          adopt_revision(ACTIVE_PRIMARY, registry)
       :: else
       fi;
       if
       :: !HAS(BARRIER_ADOPTION) || !HAS(BARRIER_COMPARE) || !ACTIVE_PRIMARY.is_writing ||
          (ACTIVE_PRIMARY.revision == registry.revision &&
           COUNTS_AS_LISTED(0) && COUNTS_AS_LISTED(1) && COUNTS_AS_LISTED(LAST_HOST)) ->
          removal.phase = HAS_BARRIER;
          removal.leaving_host = host;
          removal.barrier_lsn = (POSTGRES && HAS(WAL_BARRIER) -> ACTIVE_PRIMARY.flush_lsn
                                                               : ACTIVE_PRIMARY.commit_lsn)
       :: else
       fi
     }
  /* A remaining witness reports its log. */
  :: d_step {
       removal.phase == HAS_BARRIER && STATE == COUNTED && ACCEPTS_WRITER &&
       (HOST.flush_lsn >= removal.barrier_lsn || !HAS(BARRIER_COPY)) &&
       (HAS_NO_GAP(host, HOST.flush_lsn) || !HAS(BARRIER_GAP)) ->
       removal.phase = HAS_COPY; removal.remaining_host = host; removal.barrier_lsn = 0
     }
  :: d_step {
       MAY_EDIT && removal.phase == HAS_COPY && removal.leaving_host == host && STATE == LEAVING ->
       drop_host()
     }
#if REMOVED == LIST_BEFORE_COUNT
  :: d_step {
       STATE == ABSENT && registry.term < MAX_TERM && ACTIVE_PRIMARY.is_writing ->
       join_host(); ACTIVE_PRIMARY.is_counted[host] = true
     }
#elif REMOVED == FIXED_INCARNATION
  :: d_step {
       MAY_EDIT && STATE == COUNTED && !registry.is_current[host] ->
       join_host(); registry.is_current[host] = true; finish_edit()
     }
#elif REMOVED == OWNER_CHANGE_AT_DROP
  :: d_step { MAY_EDIT && STATE == COUNTED -> registry.owner = host; finish_edit() }
#endif
  od
}

proctype run_marks() {
  do
  :: d_step {
       ROLLBACK && PASSES_POLL && !is_claimed ->
       mark_claimed_term = registry.claimed_term;
       mark_claim_id = registry.claim_id;
       mark_revision = registry.revision
     }
  /* An edit of the replicas or the limits, which needs no poll. */
  :: d_step { ROLLBACK && MAY_EDIT -> finish_edit() }
  od
}

/* The answers to one attempt's Seal. */
typedef Answers {
  /* The listed hosts that have not answered. */
  bool is_awaited[HOST_COUNT];
  bool has_current_witness;
  bool has_restarted_witness;
  bool has_damaged_witness;
  /* A damaged witness that is not joining. */
  bool has_damaged_member;
  bool has_witness_lsn;
  byte witness_lsn;
  bool has_primary;
  bool is_primary_current;
  bool is_primary_intact;
  byte primary_lsn;
  byte primary_commit_lsn;
  /* The records that the sealed nodes can supply. */
  byte log[MAX_LSN]
}
Answers answers;

#define HAS_ALL_WITNESSES \
  (!answers.is_awaited[0] && !answers.is_awaited[1] && !answers.is_awaited[LAST_HOST])
/* The three conditions under which the log is complete. */
#define PRIMARY_FIXES_END answers.is_primary_current
#define WITNESSES_FIX_END \
  ((HAS(SEAL_ALL) -> HAS_ALL_WITNESSES : answers.has_current_witness) && \
   !answers.has_damaged_witness && \
   (HAS(SEAL_INCARNATIONS) -> !answers.has_restarted_witness : answers.has_current_witness))
#define ALL_FIX_END \
  (answers.has_primary && \
   (HAS(RESTARTED_SEAL_ALL) -> HAS_ALL_WITNESSES : answers.has_current_witness) && \
   (answers.is_primary_intact || !answers.has_damaged_member))
#define MAY_END_AT_WITNESS \
  (WITNESSES_FIX_END || \
   (PRIMARY_FIXES_END && answers.has_witness_lsn && (!POSTGRES || !HAS(WAL_END)) && \
    (answers.witness_lsn >= answers.primary_commit_lsn || !HAS(WITNESS_END_BOUND))))

#define SEAL_HOST(host) \
  d_step { \
    host < HOST_COUNT && answers.is_awaited[host] -> \
    answers.is_awaited[host] = false; \
    adopt_term(host, registry.term, true); \
    hosts[host].promised_term = registry.term + 1; \
    REQUIRE(witness_is_intact, hosts[host].flush_lsn >= hosts[host].commit_lsn); \
    if \
    :: !hosts[host].has_log -> \
       answers.has_damaged_member = answers.has_damaged_member || registry.states[host] != JOINING; \
       answers.has_damaged_witness = \
         answers.has_damaged_member || answers.has_damaged_witness || HAS(DAMAGED_JOINING) \
    :: hosts[host].has_log && registry.is_current[host] -> answers.has_current_witness = true \
    :: else -> answers.has_restarted_witness = true \
    fi; \
    answers.witness_lsn = \
      (HAS(LONGEST_LOG) || !answers.has_witness_lsn \
       -> MAX(answers.witness_lsn, hosts[host].flush_lsn) : answers.witness_lsn); \
    answers.has_witness_lsn = true; \
    for (lsn : 0 .. MAX_LSN - 1) { \
      answers.log[lsn] = (hosts[host].log[lsn] != 0 -> hosts[host].log[lsn] : answers.log[lsn]) \
    } \
    skip \
  }

inline clear_answers() {
  for (cursor : 0 .. LAST_HOST) { answers.is_awaited[cursor] = false }
  for (lsn : 0 .. MAX_LSN - 1) { answers.log[lsn] = 0 }
  answers.has_current_witness = false; answers.has_restarted_witness = false;
  answers.has_damaged_member = false;
  answers.has_damaged_witness = false; answers.has_witness_lsn = false; answers.witness_lsn = 0;
  answers.has_primary = false; answers.is_primary_current = false;
  answers.is_primary_intact = false; answers.primary_lsn = 0; answers.primary_commit_lsn = 0
}

/* A term starts with one witness, which Synchronize gives exactly the log below end_lsn. */
inline start_term(host, end_lsn) {
  registry.term++;
  registry.owner = host;
  start_lsns[registry.term] = end_lsn;
  for (cursor : 0 .. LAST_HOST) {
    registry.states[cursor] = (cursor == host -> COUNTED : ABSENT);
    registry.is_current[cursor] = cursor == host
  }
  if
  :: registry.term < MAX_TERM ->
     adopt_term(host, registry.term, true);
     for (lsn : 0 .. MAX_LSN - 1) { hosts[host].log[lsn] = answers.log[lsn] }
     hosts[host].flush_lsn = MAX_LSN;
     truncate_log(host, end_lsn);
     hosts[host].commit_lsn = (REPLICA && !POSTGRES -> end_lsn : 0);
     hosts[host].has_log = true; hosts[host].is_serving = true; hosts[host].is_owner = true;
     ACTIVE_PRIMARY.is_writing = true;
     ACTIVE_PRIMARY.flush_lsn = end_lsn;
     ACTIVE_PRIMARY.commit_lsn = end_lsn;
     ACTIVE_PRIMARY.revision = registry.revision;
     ACTIVE_PRIMARY.is_counted[host] = true
  :: else
  fi
}

/* Attempts follow each other. reconfiguration.pml covers those that compete or are interrupted. */
proctype run_attempts() {
  byte end_lsn, witness;
  do
  /* The claim is claimed_term + 1, and its mark must be stored before the seal. */
  :: d_step {
       !is_claimed && registry.term < MAX_TERM && HAS_POLLED &&
       registry.claimed_term >= mark_claimed_term ->
       is_claimed = true;
       for (cursor : 0 .. LAST_HOST) {
         answers.is_awaited[cursor] =
           registry.states[cursor] == COUNTED ||
           (registry.states[cursor] == JOINING && HAS(SEAL_JOINING)) ||
           (registry.states[cursor] == LEAVING && HAS(SEAL_LEAVING))
       }
       is_poll_outdated = false;
       if
       :: ROLLBACK -> copy_record(old_record, empty_record)
       :: else
       fi;
       clear_removal()
     }
  :: SEAL_HOST(0) :: SEAL_HOST(1) :: SEAL_HOST(2)
  :: d_step {
       is_claimed && !answers.has_primary ->
       stop_writer(ACTIVE_PRIMARY);
       answers.has_primary = true;
       answers.is_primary_current = !ACTIVE_PRIMARY.has_restarted;
       answers.is_primary_intact = !ACTIVE_PRIMARY.has_lost_log;
       answers.primary_lsn = ACTIVE_PRIMARY.flush_lsn;
       answers.primary_commit_lsn = ACTIVE_PRIMARY.commit_lsn;
       for (lsn : 0 .. MAX_LSN - 1) {
         answers.log[lsn] =
           (lsn < answers.primary_lsn -> RECORD(registry.term, lsn) : answers.log[lsn])
       }
       skip
     }
  :: atomic {
       is_claimed && (PRIMARY_FIXES_END || WITNESSES_FIX_END || ALL_FIX_END) ->
       if
       :: end_lsn = MAX(answers.primary_lsn, answers.witness_lsn)
       :: MAY_END_AT_WITNESS -> end_lsn = answers.witness_lsn
       fi;
       if
       :: registry.term + 1 < MAX_TERM -> select (witness : 0 .. LAST_HOST)
       :: else
       fi;
       skip;
       d_step {
         REQUIRE(commits_survive, end_lsn >= committed_lsn);
         REQUIRE(replica_shows_commits, end_lsn >= shown_lsn);
         for (lsn : 0 .. MAX_LSN - 1) {
           REQUIRE(log_is_available, lsn >= end_lsn || answers.log[lsn] != 0);
           REQUIRE(log_is_unique, lsn >= end_lsn || answers.log[lsn] == RECORD(registry.term, lsn))
         }
#ifdef CHECK_REACHABILITY
         /* A commit of term 2 survives on a witness that was added and became the owner in it. */
         REQUIRE(scenario_is_unreachable,
                 registry.term < 2 || committed_lsn <= start_lsns[2] || answers.has_primary ||
                 registry.revision < 4 || registry.states[1 - registry.owner] != ABSENT);
#endif
         committed_lsn = end_lsn;
         start_term(witness, end_lsn);
         is_claimed = false;
         clear_answers();
         end_lsn = 0; witness = 0
       }
     }
  od
}

/* Term 1 is active with owner 0, and with or without host 1 as its mirror. */
init {
  byte host;
  atomic {
    for (host : 0 .. LAST_HOST) { HOST.term = 1; HOST.promised_term = 1 }
    host = 1;
    d_step { start_term(0, 0) }
    if
    :: d_step {
         join_host(); STATE = COUNTED; registry.is_current[1] = true;
         primaries[1].is_counted[1] = true
       }
    :: skip
    fi;
    for (host : 0 .. LAST_HOST) { run run_host(host); run run_membership(host) }
    for (host : 1 .. MAX_TERM - 1) { run run_primary(host) }
    run run_registry();
    run run_marks();
    run run_attempts()
  }
}

/* The deletion of offloaded log. Host 0 owns term 0, and keeps running after host 1 has replaced it
 * without its answer. One replica lags. Each LSN is one object, and each d_step is one message or
 * one write. See README.md. */

#include "checks.pml"

#ifndef MAX_LSN
#define MAX_LSN 2
#endif

/* Safeguards. */
#define STORED_BEFORE_RELEASE 1
#define SLOT_BOUND 2
#define RECORDED_FLOOR 3
#define WRITE_COMPARE 4
#define NO_PENDING_WRITE 5
#define REPORT_TERM 6
#define RECORDED_SLOT 7
#define UPLOAD_ABOVE_FLOOR 8
#define OWNER_VIEW 9
#define TERM_BOUND 10
#define CUT_BEFORE_DELETION 11
#define CUT_BEFORE_WRITE 12

/* The revisions of the stream record. */
#define FIRST_TERM 0
#define CLAIMED 1
#define SECOND_TERM 2

typedef Host {
  byte commit_lsn;
  /* A broken slot pins nothing. */
  byte slot_lsn;
  bool is_broken;
  /* From its watch, which delivers both keys in order. */
  byte seen_revision;
  byte seen_floor_lsn;
  bool is_seen_floor_of_first_term;
  /* The objects of its term that are in the store. */
  bool is_stored[MAX_LSN]
}

/* A controller's write of the offload record. A delayed one can lower the floor, because its only
 * comparison is that of the stream record. */
typedef Write {
  bool is_sent;
  byte revision;
  byte floor_lsn;
  byte slot_lsn
}

Host hosts[2];
Write writes[2];

/* The registry. The history has term 0 below fork_lsn. */
byte revision, fork_lsn = MAX_LSN, recorded_floor_lsn, recorded_slot_lsn;
bool is_record_of_first_term = true;

byte replica_lsn;
/* The owner has broken the slot before any claim, so the replica needs no log. */
bool is_replica_dropped;
/* The successor has fetched the log of such a replica from the primary. */
bool is_refetched;
/* The log that no listed witness has on its device. */
bool is_released[MAX_LSN];

hidden byte cursor, needed_log_is_stored, scenario_is_unreachable;

#define HOST hosts[host]
#define WRITE writes[index]
#define OWNER (revision == SECOND_TERM -> 1 : 0)
#define IS_RUNNING (host == 0 || revision == SECOND_TERM)
#define TERM_OF(lsn) (lsn < fork_lsn -> 0 : 1)
#define NEEDED_LSN(host) \
  (hosts[host].is_broken || !HAS(SLOT_BOUND) -> hosts[host].commit_lsn : hosts[host].slot_lsn)
/* A floor of term 0 says nothing about the log of term 1, which an override can start below it. */
#define CUT_FLOOR(floor_lsn, is_cut) ((is_cut) -> MIN(floor_lsn, fork_lsn) : floor_lsn)
#define SEEN_FLOOR_LSN(is_cut) \
  CUT_FLOOR(HOST.seen_floor_lsn, (is_cut) && host == 1 && HOST.is_seen_floor_of_first_term)
#define DELETION_LSN \
  (HAS(RECORDED_FLOOR) -> SEEN_FLOOR_LSN(HAS(CUT_BEFORE_DELETION)) : NEEDED_LSN(host))
#define HAS_SEEN_OWN_TERM (HOST.seen_revision == SECOND_TERM -> host == 1 : host == 0)

proctype run_host(byte host) {
end:
  do
  :: d_step {
       host == OWNER && revision != CLAIMED && HOST.commit_lsn < MAX_LSN -> HOST.commit_lsn++
     }
  :: d_step { host == OWNER && !HOST.is_broken && replica_lsn < HOST.commit_lsn -> replica_lsn++ }
  :: d_step { host == OWNER && !HOST.is_broken -> HOST.slot_lsn = replica_lsn }
  /* A deposed owner loses its connections, and an operator or a cap can break its slot. */
  :: d_step {
       IS_RUNNING && !HOST.is_broken ->
       HOST.is_broken = true;
       is_replica_dropped = is_replica_dropped || (host == OWNER && revision != CLAIMED)
     }
  :: d_step {
       HOST.seen_revision = (revision == SECOND_TERM -> SECOND_TERM : FIRST_TERM);
       HOST.seen_floor_lsn = (HAS_SEEN_OWN_TERM -> recorded_floor_lsn : 0);
       HOST.is_seen_floor_of_first_term = host == 1 && HAS_SEEN_OWN_TERM && is_record_of_first_term
     }
  od
}

/* What one host does with the objects at one LSN. */
proctype run_object(byte host; byte lsn) {
end:
  do
  /* An upload, after which the host releases its copy. A late one can only add an object. */
  :: d_step {
       IS_RUNNING && lsn < HOST.commit_lsn && (host == 0 || lsn >= fork_lsn || is_refetched) &&
       (HAS_SEEN_OWN_TERM || !HAS(OWNER_VIEW)) &&
       (lsn >= SEEN_FLOOR_LSN(true) || !HAS(UPLOAD_ABOVE_FLOOR)) ->
       hosts[(host == 0 -> 0 : TERM_OF(lsn))].is_stored[lsn] = HAS(STORED_BEFORE_RELEASE);
       is_released[lsn] = is_released[lsn] || host == OWNER
     }
  :: d_step { IS_RUNNING && HAS_SEEN_OWN_TERM && lsn < DELETION_LSN -> hosts[0].is_stored[lsn] = false }
  :: d_step {
       IS_RUNNING && HAS_SEEN_OWN_TERM && lsn < DELETION_LSN && (host == 1 || !HAS(TERM_BOUND)) ->
       hosts[1].is_stored[lsn] = false
     }
  od
}

inline send_write(host, seen_revision) {
  WRITE.is_sent = true;
  WRITE.revision = seen_revision;
  WRITE.floor_lsn = CUT_FLOOR(recorded_floor_lsn, HAS(CUT_BEFORE_WRITE) &&
                              seen_revision == SECOND_TERM && is_record_of_first_term);
  WRITE.floor_lsn = MAX(WRITE.floor_lsn, NEEDED_LSN(host));
  WRITE.slot_lsn = hosts[host].slot_lsn
}

/* A leading controller, or a former one whose watch is behind. A write that cannot pass the
 * comparison is omitted. */
proctype run_recorder(byte index) {
end:
  do
  :: d_step { !WRITE.is_sent && (revision == FIRST_TERM || !HAS(WRITE_COMPARE)) -> send_write(0, FIRST_TERM) }
  :: d_step { !WRITE.is_sent && revision >= CLAIMED && !HAS(NO_PENDING_WRITE) -> send_write(0, CLAIMED) }
  :: d_step { !WRITE.is_sent && revision == SECOND_TERM -> send_write(HAS(REPORT_TERM), SECOND_TERM) }
  :: d_step {
       WRITE.is_sent ->
       if
       :: WRITE.revision == revision || !HAS(WRITE_COMPARE) ->
          recorded_floor_lsn = WRITE.floor_lsn;
          recorded_slot_lsn = WRITE.slot_lsn;
          is_record_of_first_term = WRITE.revision != SECOND_TERM
       :: else
       fi;
       WRITE.is_sent = false; WRITE.revision = 0; WRITE.floor_lsn = 0; WRITE.slot_lsn = 0
     }
  od
}

proctype run_attempt() {
  byte end_lsn, may_refetch;
  revision = CLAIMED;
  atomic {
    /* An override ends the log below a commit, and then also below the floor. */
    select(end_lsn : 0 .. hosts[0].commit_lsn);
    select(may_refetch : 0 .. 1);
    d_step {
      revision = SECOND_TERM;
      fork_lsn = end_lsn;
      for (cursor : 0 .. MAX_LSN - 1) { is_released[cursor] = is_released[cursor] && cursor < fork_lsn }
      hosts[1].commit_lsn = fork_lsn;
      hosts[1].slot_lsn = (HAS(RECORDED_SLOT) -> MIN(recorded_slot_lsn, fork_lsn) : fork_lsn);
      /* The replica continues from the primary's log, or resyncs. */
      if
      :: may_refetch && is_replica_dropped && replica_lsn < fork_lsn &&
         hosts[0].seen_floor_lsn <= recorded_floor_lsn ->
         for (cursor : 0 .. MAX_LSN - 1) { is_released[cursor] = false }
         hosts[1].slot_lsn = replica_lsn;
         is_replica_dropped = false;
         is_refetched = true
      :: else
      fi;
      may_refetch = 0;
      if
      :: is_replica_dropped || replica_lsn > fork_lsn -> replica_lsn = fork_lsn; is_replica_dropped = false
      :: else
      fi;
      end_lsn = 0
    }
  }
}

proctype run_checks() {
end:
  do
  :: d_step {
       for (cursor : replica_lsn .. MAX_LSN - 1) {
         REQUIRE(needed_log_is_stored,
                 is_replica_dropped || !is_released[cursor] || hosts[TERM_OF(cursor)].is_stored[cursor])
       }
#ifdef CHECK_REACHABILITY
       /* The successor has deleted an object of term 0, and released log of its own. */
       REQUIRE(scenario_is_unreachable,
               fork_lsn != 1 || !is_released[0] || hosts[0].is_stored[0] || !is_released[1] ||
               hosts[0].seen_floor_lsn > 0)
#endif
#ifdef CHECK_UPLOAD_BELOW_FLOOR
       /* The successor has released log below the floor of term 0. */
       REQUIRE(scenario_is_unreachable, fork_lsn > 0 || !is_released[0] || recorded_floor_lsn == 0 ||
               !is_record_of_first_term || hosts[1].seen_floor_lsn == 0)
#endif
       skip
     }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. MAX_LSN - 1) { run run_object(0, index); run run_object(1, index) }
    for (index : 0 .. 1) { run run_host(index); run run_recorder(index) }
    run run_attempt();
    run run_checks()
  }
}

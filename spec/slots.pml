/* The slots of a stream with two replicas and two witnesses, while host 0, the owner, is removed
 * and host 1 takes over. Each d_step is one message or one disk write. See README.md. */

#include "checks.pml"

#ifndef MAX_LSN
#define MAX_LSN 2
#endif
/* The controller drops the owner without an answer from it, and the owner keeps running. */
#ifndef SILENT_OWNER
#define SILENT_OWNER 0
#endif

/* Safeguards. */
#define SLOT_OWNER 1
#define MIRROR_RELEASE_BOUND 2
#define SLOT_FREEZE 3
#define SLOT_HANDOVER 4
#define NEWEST_OWNER 5
#define BROKEN_SLOT_RESET 6

/* A host's log is [start_lsn, flush_lsn), except for the records that it has skipped. */
typedef Host {
  byte start_lsn;
  byte flush_lsn;
  bool is_skipped[3];
  bool is_owner;
  bool is_frozen;
  /* By replica. A resyncing slot counts as not active. */
  bool is_active[2];
  /* The slot is not active, but its replica may be intact and is not told to resync. */
  bool is_unknown[2];
  bool is_connected[2];
  byte slot_lsn[2]
}

typedef Replica {
  /* False from the start of a resync to its end. */
  bool has_state;
  byte flush_lsn;
  /* The owner of the newest revision that the replica has adopted. */
  byte owner
}

Host hosts[2];
Replica replicas[2];
byte commit_lsn;
/* Of host 0. The primary stops counting it when it becomes leaving. */
bool is_leaving, is_dropped;
/* Host 1 has stored a table that host 0 sent after it had adopted is_leaving. */
bool has_final_table;

hidden byte cursor, replica_can_take_over, scenario_is_unreachable;

#define HOST hosts[host]
#define REPLICA replicas[replica]
#define OTHER (1 - replica)
#define ACTIVE_LSN(host, replica) \
  (hosts[host].is_active[replica] -> hosts[host].slot_lsn[replica] : 0)
#define BEST_SLOT_LSN(host) MAX(ACTIVE_LSN(host, 0), ACTIVE_LSN(host, 1))
#define PINNED_LSN(replica) \
  (HOST.is_active[replica] || HOST.is_unknown[replica] -> HOST.slot_lsn[replica] : HOST.flush_lsn)
#define MAY_CHANGE_SLOTS \
  ((HOST.is_owner || !HAS(SLOT_OWNER)) && (!HOST.is_frozen || !HAS(SLOT_FREEZE)))
#define IS_HEARD \
  ((REPLICA.owner == host && HOST.is_owner) || (host == 0 -> !HAS(NEWEST_OWNER) : !HAS(SLOT_OWNER)))

#define HOLDS(host, position) \
  (hosts[host].start_lsn <= position && position < hosts[host].flush_lsn && \
   !hosts[host].is_skipped[position])
#define HAS_NO_GAP(host, begin_lsn) \
  (hosts[host].start_lsn <= begin_lsn && (begin_lsn > 0 || !hosts[host].is_skipped[0]) && \
   (begin_lsn > 1 || !hosts[host].is_skipped[1]) && (begin_lsn > 2 || !hosts[host].is_skipped[2]))
#define IS_REACHABLE(replica, position) \
  (position < replicas[replica].flush_lsn || position >= commit_lsn || HOLDS(1, position) || \
   (!is_dropped && HOLDS(0, position)))
#define CAN_TAKE_OVER(replica) \
  (replicas[replica].has_state && IS_REACHABLE(replica, 0) && IS_REACHABLE(replica, 1) && \
   IS_REACHABLE(replica, 2))

proctype run_host(byte host) {
  do
  :: d_step { HOST.flush_lsn < MAX_LSN && (host == 1 || !is_leaving) -> HOST.flush_lsn++ }
  :: d_step {
       HOST.flush_lsn < commit_lsn && !is_dropped && (host == 1 || !is_leaving) ->
       HOST.is_skipped[HOST.flush_lsn] = true; HOST.flush_lsn++
     }
  /* The host acknowledges a record, which commits. Skipped records do not prevent that. */
  :: d_step {
       (host == 1 || !is_leaving) && commit_lsn < HOST.flush_lsn &&
       (HOST.is_active[0] || HOST.is_active[1]) && HOST.start_lsn <= BEST_SLOT_LSN(host) ->
       commit_lsn++
     }
  /* An owner releases what no slot pins. A mirror that is short of space releases more. */
  :: d_step {
       !HOST.is_frozen &&
       HOST.start_lsn < (HOST.is_owner -> MIN(MIN(PINNED_LSN(0), PINNED_LSN(1)), commit_lsn)
                         : MIN(HOST.flush_lsn,
                               (HAS(MIRROR_RELEASE_BOUND) -> BEST_SLOT_LSN(host) : commit_lsn))) ->
       HOST.start_lsn++
     }
  /* Backfill. */
  :: d_step { HOST.start_lsn > 0 -> HOST.start_lsn-- }
  :: HOST.is_skipped[0] = false :: HOST.is_skipped[1] = false :: HOST.is_skipped[2] = false
  od
}

/* What one host and one replica do with each other. */
proctype run_slot(byte host; byte replica) {
  do
  :: d_step {
       HOST.is_owner && REPLICA.owner == host && REPLICA.has_state &&
       (HOST.is_active[replica] || HOST.is_unknown[replica]) &&
       (!HOST.is_frozen || HOST.is_connected[replica]) && HOST.start_lsn <= REPLICA.flush_lsn ->
       HOST.is_active[replica] = true;
       HOST.is_unknown[replica] = false;
       HOST.is_connected[replica] = true;
       HOST.slot_lsn[replica] = MIN(REPLICA.flush_lsn, HOST.flush_lsn)
     }
  :: d_step {
       REPLICA.owner == host && REPLICA.has_state && HOST.is_connected[replica] &&
       HOLDS(host, REPLICA.flush_lsn) && REPLICA.flush_lsn < commit_lsn ->
       REPLICA.flush_lsn++
     }
  /* A cap breaks the slower slot. An operator's resync or removal can end either one. */
  :: d_step {
       MAY_CHANGE_SLOTS && HOST.is_active[replica] && HOST.is_active[OTHER] &&
       HOST.is_connected[OTHER] && HAS_NO_GAP(host, HOST.slot_lsn[OTHER]) &&
       (!SILENT_OWNER || HOST.slot_lsn[replica] <= HOST.slot_lsn[OTHER]) ->
       HOST.is_active[replica] = false;
       HOST.is_connected[replica] = false; HOST.slot_lsn[replica] = 0
     }
  /* The replica learns that its slot is broken, and discards its state. */
  :: d_step {
       !HOST.is_active[replica] && IS_HEARD &&
       (!HOST.is_unknown[replica] || REPLICA.flush_lsn < HOST.start_lsn) ->
       REPLICA.has_state = false; REPLICA.flush_lsn = 0
     }
  /* The resync ends with a snapshot of the primary. */
  :: d_step {
       MAY_CHANGE_SLOTS && REPLICA.owner == host && !REPLICA.has_state &&
       commit_lsn <= HOST.flush_lsn && HOST.start_lsn <= commit_lsn ->
       REPLICA.has_state = true; REPLICA.flush_lsn = commit_lsn;
       HOST.is_active[replica] = true; HOST.is_unknown[replica] = false;
       HOST.slot_lsn[replica] = commit_lsn
     }
  :: d_step { host == 1 && is_dropped -> REPLICA.owner = 1 }
  od
}

proctype run_removal() {
  do
  :: is_leaving = true
  :: d_step { is_leaving -> hosts[0].is_frozen = true }
  /* GetSlotTable. */
  :: d_step {
       !hosts[1].is_owner ->
       for (cursor : 0 .. 1) {
         hosts[1].is_active[cursor] = hosts[0].is_active[cursor];
         hosts[1].is_connected[cursor] = hosts[0].is_connected[cursor];
         hosts[1].slot_lsn[cursor] = MIN(hosts[0].slot_lsn[cursor], hosts[1].flush_lsn)
       }
       has_final_table = hosts[0].is_frozen
     }
  :: d_step {
       is_leaving && hosts[1].flush_lsn >= commit_lsn && HAS_NO_GAP(1, BEST_SLOT_LSN(1)) &&
       (has_final_table || SILENT_OWNER || !HAS(SLOT_HANDOVER)) ->
       is_dropped = true
     }
  :: d_step {
       is_dropped && !hosts[1].is_owner ->
       hosts[1].is_owner = true;
       for (cursor : 0 .. 1) {
         hosts[1].is_connected[cursor] = false;
         hosts[1].is_unknown[cursor] = HAS(BROKEN_SLOT_RESET) && !hosts[1].is_active[cursor]
       }
       skip
     }
  /* The primary can be lost in any state. */
  :: d_step {
       REQUIRE(replica_can_take_over, CAN_TAKE_OVER(0) || CAN_TAKE_OVER(1));
#ifdef CHECK_REACHABILITY
       REQUIRE(scenario_is_unreachable,
               !hosts[1].is_owner || replicas[0].has_state || hosts[1].start_lsn < MAX_LSN)
#endif
     }
  od
}

init {
  byte replica;
  atomic {
    hosts[0].is_owner = true;
    for (replica : 0 .. 1) {
      REPLICA.has_state = true;
      hosts[0].is_active[replica] = true;
      hosts[1].is_active[replica] = true;
      run run_host(replica);
      run run_slot(0, replica);
      run run_slot(1, replica)
    }
    run run_removal()
  }
}

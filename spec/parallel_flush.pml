/* A PostgreSQL primary that sends WAL from its buffers, before its own flush, during one term and
 * until the next one is activated. Each d_step is one message or one disk write. The design is in
 * journal/parallel-flush.md, and the bounds are in README.md. */

#include "checks.pml"

#ifndef MAX_LSN
#define MAX_LSN 3
#endif
#ifndef WITNESS_COUNT
#define WITNESS_COUNT 1
#endif
#ifndef MAX_CRASH_COUNT
#define MAX_CRASH_COUNT 1
#endif
#ifndef OLD_DISK
#define OLD_DISK 0
#endif
#ifndef REMOVAL
#define REMOVAL 0
#endif
#ifndef TRUST_DISK
#define TRUST_DISK 0
#endif
#ifndef PATRONI
#define PATRONI 0
#endif
#ifndef ARCHIVE
#define ARCHIVE 0
#endif
#ifndef UNKNOWN_LAYOUT
#define UNKNOWN_LAYOUT 0
#endif

/* Safeguards. */
#define WRITE_BACK 1
#define BACKUP_BEFORE_SEND 2
#define WHOLE_LOG 3
#define REJOIN_COMPARISON 4
#define SAME_POSTMASTER 5
#define RESTARTED_PREFIX 6
#define COMMITTED_FORWARDING 7
#define CONFIRMED_MINIMUM 8
#define WITNESS_ONLY 9
#define INSERTION_CHECK 10
#define REPLACEMENT_CHECK 11
#define PATRONI_EXCLUSION 12
#define LAYOUT_CHECK 13
#define SEAL_FLUSH 14
#define ALL_WITNESSES 15
#define COMPLETION_PREFIX 16
#define REPLACED_LOG_DISCARD 17
#define ARCHIVE_BARRIER 18

/* Indexes of `logs`. The witnesses come first. */
#define PRIMARY 2
#define STANDBY 3
#define NO_NODE 4

/* An LSN counts records. A record's value is 1 plus the number of crashes before it was written. */
#define GARBAGE 7
typedef Log {
  byte records[MAX_LSN];
  byte flush_lsn
}

typedef Witness {
  /* The primary has flushed the log below it too. A restart of the process can forget it. */
  byte commit_lsn;
  bool is_connected;
  /* What the primary was told. It releases commits. */
  byte report_lsn;
  bool is_sealed
}

Log logs[NO_NODE];
Witness witnesses[2];

/* The primary. Its buffers hold the records from its flush_lsn to insert_lsn. */
byte insert_lsn;
/* The memory that outlives a crash of a backend has the records below it. */
byte backup_lsn;
byte crash_count;
bool has_postmaster_restarted, has_old_disk, is_primary_sealed;
/* The postmaster has stopped, and only the data directory is left. */
bool is_stopped;
/* The end of the log that the last postmaster of the term has left. */
byte surviving_lsn = MAX_LSN;

/* The removal of witness 0. */
bool is_leaving, is_dropped;
byte barrier_lsn;

/* The running attempt. The next term's log is that of `reference`, up to end_lsn. */
byte reference = NO_NODE;
byte end_lsn;
bool is_forced;
bool is_activated;

/* What the primary has archived on its timeline. A recovery reads it up to the next one. */
Log archive;

/* What clients were told. No protocol step reads it. */
Log acknowledged;

hidden byte lsn, other;
hidden byte commits_survive, log_is_unique, replica_shows_commits, confirmed_log_is_durable;
hidden byte archive_is_shared, rejoined_log_is_shared, witness_can_resume, scenario_is_unreachable;

#define WITNESS witnesses[index]
#define LOG logs[index]
#define FLUSH_LSN logs[PRIMARY].flush_lsn
#define STANDBY_LSN logs[STANDBY].flush_lsn
#define AGREES_AT(left, right, position, bound) \
  (position >= (bound) || left.records[position % MAX_LSN] == right.records[position % MAX_LSN])
#define AGREES_BELOW(left, right, bound) \
  (AGREES_AT(left, right, 0, bound) && AGREES_AT(left, right, 1, bound) && \
   AGREES_AT(left, right, 2, bound) && AGREES_AT(left, right, 3, bound))
/* The first `bound` records of `log` are in the next term's log. */
#define SURVIVES(log, bound) ((bound) <= end_lsn && AGREES_BELOW(log, logs[reference], bound))

#define IS_LISTED(index) (index < WITNESS_COUNT && (index != 0 || !is_dropped))
#define IS_COUNTED(index) (index != 0 || !is_leaving)
#define IS_STREAMING \
  (WITNESS.is_connected && !WITNESS.is_sealed && !is_primary_sealed && IS_COUNTED(index))
#define SENDS_EARLY \
  ((!PATRONI || !HAS(PATRONI_EXCLUSION)) && (!UNKNOWN_LAYOUT || !HAS(LAYOUT_CHECK)))
#define EARLY_END_LSN (HAS(BACKUP_BEFORE_SEND) -> backup_lsn : insert_lsn)

inline append_record(log, value) {
  log.records[log.flush_lsn] = value;
  log.flush_lsn++
}

/* A crash ends the connections, and loses the buffers. */
inline lose_memory(new_end_lsn) {
  FLUSH_LSN = new_end_lsn;
  for (lsn : 0 .. MAX_LSN - 1) {
    logs[PRIMARY].records[lsn] = (lsn < FLUSH_LSN -> logs[PRIMARY].records[lsn] : 0)
  }
  insert_lsn = FLUSH_LSN;
  backup_lsn = 0;
  crash_count++;
  for (other : 0 .. 1) {
    witnesses[other].is_connected = false;
    witnesses[other].report_lsn = 0
  }
  skip
}

/* Recovery finds the flushed log, and any further records that the server had written. */
#define CAN_RECOVER_AT(position) \
  (crash_count < MAX_CRASH_COUNT && position <= insert_lsn && !is_stopped)
/* The postmaster writes the backup into pg_wal before it starts the recovery. */
#define CRASH_BACKEND(position) \
  d_step { \
    CAN_RECOVER_AT(position) && position >= FLUSH_LSN && \
    (position >= backup_lsn || !HAS(WRITE_BACK)) -> lose_memory(position) \
  }
/* A power loss, or a write-back that fails. It ends an attempt that relies on the primary. */
#define STOP_POSTMASTER(position) \
  d_step { \
    CAN_RECOVER_AT(position) && (OLD_DISK || position >= FLUSH_LSN) && reference != PRIMARY -> \
    has_old_disk = has_old_disk || position < FLUSH_LSN; \
    surviving_lsn = MIN(surviving_lsn, position); \
    has_postmaster_restarted = true; is_stopped = true; \
    lose_memory(position) \
  }
/* The agent continues the WAL of a stopped server with a witness's. */
#define COMPLETE_WAL(index) \
  d_step { \
    is_stopped && FLUSH_LSN < logs[index].flush_lsn && \
    (AGREES_BELOW(logs[PRIMARY], logs[index], FLUSH_LSN) || !HAS(COMPLETION_PREFIX)) -> \
    append_record(logs[PRIMARY], logs[index].records[FLUSH_LSN]); insert_lsn++ \
  }

proctype run_primary() provided (!is_activated) {
  do
  :: d_step {
       insert_lsn < MAX_LSN && !is_stopped ->
       logs[PRIMARY].records[insert_lsn] = 1 + crash_count; insert_lsn++
     }
  :: d_step { FLUSH_LSN < insert_lsn -> FLUSH_LSN++ }
  :: d_step { SENDS_EARLY && backup_lsn < insert_lsn -> backup_lsn = insert_lsn }
  :: CRASH_BACKEND(0) :: CRASH_BACKEND(1) :: CRASH_BACKEND(2) :: CRASH_BACKEND(3)
  :: STOP_POSTMASTER(0) :: STOP_POSTMASTER(1) :: STOP_POSTMASTER(2) :: STOP_POSTMASTER(3)
  :: COMPLETE_WAL(0) :: COMPLETE_WAL(1)
  :: d_step { is_stopped -> is_stopped = false }
  /* A restarted postmaster archives nothing until a term has it as the primary. */
  :: d_step {
       ARCHIVE && archive.flush_lsn < FLUSH_LSN && !is_stopped &&
       (!has_postmaster_restarted || !HAS(ARCHIVE_BARRIER)) ->
       append_record(archive, logs[PRIMARY].records[archive.flush_lsn])
     }
  /* A seal ends the WAL senders, and then flushes a record of its own. */
  :: d_step {
       !is_primary_sealed && !is_stopped ->
       is_primary_sealed = true; FLUSH_LSN = (HAS(SEAL_FLUSH) -> insert_lsn : FLUSH_LSN)
     }
  /* A client that is no witness streams from the buffers. */
  :: d_step {
       !HAS(WITNESS_ONLY) && STANDBY_LSN < insert_lsn ->
       append_record(logs[STANDBY], logs[PRIMARY].records[STANDBY_LSN])
     }
  /* So does a removal. */
  :: d_step {
       REMOVAL && !is_leaving && !has_postmaster_restarted && !is_primary_sealed ->
       is_leaving = true; FLUSH_LSN = insert_lsn; barrier_lsn = FLUSH_LSN
     }
  :: d_step {
       is_leaving && !is_dropped && !witnesses[1].is_sealed && !is_primary_sealed &&
       barrier_lsn <= logs[1].flush_lsn -> is_dropped = true
     }
  od
}

proctype run_witness(byte index) provided (!is_activated) {
  do
  /* The server refuses a start above its flush position, so the witness waits for that. */
  :: d_step {
       !WITNESS.is_connected && !WITNESS.is_sealed && !is_primary_sealed && IS_COUNTED(index) &&
       !is_stopped && (!has_postmaster_restarted || !HAS(SAME_POSTMASTER)) ->
       REQUIRE(witness_can_resume, LOG.flush_lsn <= insert_lsn &&
               AGREES_BELOW(LOG, logs[PRIMARY], LOG.flush_lsn));
       WITNESS.is_connected = LOG.flush_lsn <= FLUSH_LSN
     }
  /* Its process restarts with the same incarnation. */
  :: d_step { WITNESS.commit_lsn > 0 -> WITNESS.is_connected = false; WITNESS.commit_lsn = 0 }
  :: d_step {
       IS_STREAMING &&
       (LOG.flush_lsn < FLUSH_LSN || SENDS_EARLY && LOG.flush_lsn < EARLY_END_LSN) ->
       append_record(LOG, logs[PRIMARY].records[LOG.flush_lsn])
     }
  /* The sender reads a record that is not copied yet, a page that was replaced, or other memory. */
  :: d_step {
       IS_STREAMING && SENDS_EARLY &&
       (!HAS(INSERTION_CHECK) && LOG.flush_lsn == insert_lsn && insert_lsn < MAX_LSN ||
        !HAS(REPLACEMENT_CHECK) && LOG.flush_lsn < FLUSH_LSN ||
        UNKNOWN_LAYOUT && LOG.flush_lsn < insert_lsn) -> append_record(LOG, GARBAGE)
     }
  :: d_step { IS_STREAMING && WITNESS.report_lsn < LOG.flush_lsn -> WITNESS.report_lsn++ }
  /* A message has the primary's flush position. */
  :: d_step {
       IS_STREAMING && WITNESS.commit_lsn < MIN(LOG.flush_lsn, FLUSH_LSN) -> WITNESS.commit_lsn++
     }
  /* The primary acknowledges a commit, perhaps long after the witness's report. */
  :: d_step {
       !is_primary_sealed && IS_COUNTED(index) && acknowledged.flush_lsn < WITNESS.report_lsn &&
       (acknowledged.flush_lsn < FLUSH_LSN || !HAS(CONFIRMED_MINIMUM)) ->
       REQUIRE(confirmed_log_is_durable, acknowledged.flush_lsn < FLUSH_LSN);
       append_record(acknowledged, logs[PRIMARY].records[acknowledged.flush_lsn]);
#ifdef CHECK_REACHABILITY
       REQUIRE(scenario_is_unreachable, crash_count == 0 || acknowledged.flush_lsn < MAX_LSN);
#endif
     }
  /* A sealed witness serves its whole log, because every next term without an override has it. */
  :: d_step {
       IS_LISTED(index) && STANDBY_LSN <
       (WITNESS.is_sealed || !HAS(COMMITTED_FORWARDING) -> LOG.flush_lsn : WITNESS.commit_lsn) ->
       REQUIRE(confirmed_log_is_durable,
               WITNESS.is_sealed || has_old_disk || STANDBY_LSN < FLUSH_LSN);
       append_record(logs[STANDBY], LOG.records[STANDBY_LSN])
     }
  :: d_step { !WITNESS.is_sealed && IS_LISTED(index) -> WITNESS.is_sealed = true }
  od
}

#define HAS_ALL_WITNESSES \
  ((!IS_LISTED(0) || witnesses[0].is_sealed) && (!IS_LISTED(1) || witnesses[1].is_sealed))
#define RANK(index) (IS_LISTED(index) -> 1 + logs[index].flush_lsn : 0)
#define IS_BEST(index) (RANK(index) > 0 && RANK(index) >= RANK(1 - index))
/* The seal compares only the last record of the witness's log. */
#define ENDS_IN_PRIMARY(index) \
  (!IS_LISTED(index) || !witnesses[index].is_sealed || logs[index].flush_lsn == 0 || \
   logs[index].flush_lsn <= FLUSH_LSN && logs[index].records[logs[index].flush_lsn - 1] == \
                                         logs[PRIMARY].records[logs[index].flush_lsn - 1])

#define START_PROMOTION(index) \
  d_step { \
    reference == NO_NODE && HAS_ALL_WITNESSES && IS_BEST(index) -> \
    reference = index; \
    end_lsn = (HAS(WHOLE_LOG) -> logs[index].flush_lsn : witnesses[index].commit_lsn) \
  }

#define IS_PRIMARY_COMPLETE \
  (!has_postmaster_restarted || (HAS_ALL_WITNESSES || !HAS(ALL_WITNESSES)) && \
   (!HAS(RESTARTED_PREFIX) || ENDS_IN_PRIMARY(0) && ENDS_IN_PRIMARY(1)))

/* What a witness keeps as a source when it learns of the next term. After an override, the term
 * records a position up to which the restarted primary's log is the earlier one. */
#define KEPT_LSN(index) \
  MIN(MIN(end_lsn, logs[index].flush_lsn), \
      (is_forced && HAS(REPLACED_LOG_DISCARD) -> surviving_lsn : MAX_LSN))
/* A primary that is not sealed can still act on the reports that it has. */
#define PENDING_LSN(index) \
  (is_primary_sealed || !IS_COUNTED(index) -> 0 : MIN(insert_lsn, witnesses[index].report_lsn))
/* pg_rewind assumes that the former primary's log is the stream's up to the fork. A rejoin can pass
 * it any earlier position, and first compares the last record below the one that it passes. */
#define FORK_LSN MIN(FLUSH_LSN, end_lsn)
#define IS_REWOUND_TO(position) \
  (PATRONI || !HAS(REJOIN_COMPARISON) -> position == FORK_LSN : position <= FORK_LSN && \
   AGREES_AT(logs[PRIMARY], logs[reference], (position - 1), position))
#define IS_REWIND_SAFE(position) (!IS_REWOUND_TO(position) || SURVIVES(logs[PRIMARY], position))

proctype run_controller() provided (!is_activated) {
  do
  :: START_PROMOTION(0) :: START_PROMOTION(1)
  /* The primary stays, or hands its log over in a switchover without the witnesses. */
  :: d_step {
       reference == NO_NODE && is_primary_sealed && !is_stopped && IS_PRIMARY_COMPLETE ->
       reference = PRIMARY; end_lsn = FLUSH_LSN
     }
  /* An operator declares, correctly, that the disk of a restarted primary is current. */
  :: d_step {
       TRUST_DISK && reference == NO_NODE && is_primary_sealed && !is_stopped && !has_old_disk &&
       has_postmaster_restarted ->
       reference = PRIMARY; end_lsn = FLUSH_LSN; is_forced = true
     }
  /* The attempt fails. */
  :: d_step {
       reference != NO_NODE ->
       reference = NO_NODE; end_lsn = 0; is_forced = false
     }
  :: d_step {
       reference == PRIMARY || reference != NO_NODE && STANDBY_LSN >= end_lsn ->
       is_activated = true;
       REQUIRE(commits_survive, SURVIVES(acknowledged, acknowledged.flush_lsn) &&
               SURVIVES(logs[PRIMARY], PENDING_LSN(0)) && SURVIVES(logs[PRIMARY], PENDING_LSN(1)));
       /* After an override, controllers verify each standby. */
       REQUIRE(replica_shows_commits, is_forced || SURVIVES(logs[STANDBY], STANDBY_LSN));
       REQUIRE(log_is_unique, SURVIVES(logs[0], KEPT_LSN(0)) && SURVIVES(logs[1], KEPT_LSN(1)));
       REQUIRE(archive_is_shared,
               has_old_disk || SURVIVES(archive, MIN(archive.flush_lsn, end_lsn)));
       REQUIRE(rejoined_log_is_shared,
               PATRONI && has_old_disk || IS_REWIND_SAFE(1) && IS_REWIND_SAFE(2) &&
               IS_REWIND_SAFE(3) && IS_REWIND_SAFE(4))
     }
  od
}

init {
  atomic {
    run run_primary();
    run run_witness(0);
#if WITNESS_COUNT > 1
    run run_witness(1);
#endif
    run run_controller()
  }
}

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
#ifndef PATRONI
#define PATRONI 0
#endif
#ifndef UNKNOWN_LAYOUT
#define UNKNOWN_LAYOUT 0
#endif

/* Safeguards. */
#define TAIL_COMPARISON 1
#define FIRST_DIFFERENCE 2
#define WHOLE_LOG 3
#define REJOIN_COMPARISON 4
#define SAME_POSTMASTER 5
#define RESTARTED_PREFIX 6
#define COMMITTED_FORWARDING 7
#define CONFIRMED_MINIMUM 8
#define WITNESS_ONLY 9
#define RECORD_BOUNDARY 10
#define INSERTION_CHECK 11
#define REPLACEMENT_CHECK 12
#define COMMITTED_FLUSH_REPORT 13
#define PATRONI_EXCLUSION 14
#define GENERATION_ORDER 15
#define GENERATION_HOLD 16
#define GENERATION_AFTER_LOG 17
#define TAIL_DISCARD 18
#define COMMITTED_BARRIER 19
#define LAYOUT_CHECK 20
#define UNVERIFIED_CANDIDATE 21
#define SINGLE_SOURCE 22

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
  /* The log below it is durable on the primary too. A restart of the process can forget it. */
  byte commit_lsn;
  /* Durable: the primary's generation, once the witness has its first record. */
  byte generation;
  bool is_connected;
  /* While connected: the log below it equals the primary's. */
  byte verified_lsn;
  /* What the primary was told: the position that releases commits, and that of the slot. */
  byte write_report;
  byte flush_report;
  bool is_sealed
}

Log logs[NO_NODE];
Witness witnesses[2];

/* The primary. Its buffers hold the records from its flush_lsn to insert_lsn. */
byte insert_lsn;
/* 1 more than the LSN at which its last crash recovery ended, or 0. */
byte current_generation;
byte crash_count;
bool has_postmaster_restarted, has_old_disk, is_primary_sealed;

/* The standby may hold log that the stream abandons, and refuses reads. */
bool is_standby_unverified;

/* The removal of witness 0. */
bool is_leaving, is_dropped;
byte barrier_lsn;

/* The running attempt. The next term's log is that of `reference`, up to end_lsn. */
byte reference = NO_NODE;
byte end_lsn;
bool keeps_primary;
/* The standby is known to have no log that the reference lacks. */
bool is_standby_usable;
bool is_activated;

/* What clients were told. No protocol step reads it. */
Log acknowledged;

hidden byte lsn, other;
hidden byte commits_survive, log_is_unique, replica_shows_commits, confirmed_log_is_durable;
hidden byte rejoined_log_is_shared, witness_can_resume, scenario_is_unreachable;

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
#define MAY_REPORT (WITNESS.generation == current_generation || !HAS(GENERATION_HOLD))

inline truncate_log(log, new_end_lsn) {
  log.flush_lsn = MIN(log.flush_lsn, new_end_lsn);
  for (lsn : 0 .. MAX_LSN - 1) {
    log.records[lsn] = (lsn < log.flush_lsn -> log.records[lsn] : 0)
  }
  skip
}

/* Keeps an equal record, and otherwise replaces the log from `position` on. */
inline store_record(position, value) {
  if
  :: position < LOG.flush_lsn && LOG.records[position] == value -> skip
  :: else -> truncate_log(LOG, position); LOG.records[position] = value; LOG.flush_lsn++
  fi
}

inline report_positions() {
  if
  :: MAY_REPORT ->
     WITNESS.write_report = MAX(WITNESS.write_report, WITNESS.verified_lsn);
     WITNESS.flush_report =
       MAX(WITNESS.flush_report,
           (HAS(COMMITTED_FLUSH_REPORT) -> WITNESS.commit_lsn : WITNESS.verified_lsn))
  :: else
  fi
}

#define RECEIVE_RECORD(condition, record) \
  d_step { \
    IS_STREAMING && (condition) -> \
    store_record(WITNESS.verified_lsn, record); WITNESS.verified_lsn++; report_positions() \
  }

/* A crash ends the connections, and the primary forgets all reports but those in its slots. */
inline recover_primary(new_end_lsn) {
  FLUSH_LSN = new_end_lsn;
  truncate_log(logs[PRIMARY], new_end_lsn);
  current_generation = new_end_lsn + 1;
  crash_count++;
  /* The checkpoint at the end of recovery is flushed before any connection. */
  logs[PRIMARY].records[FLUSH_LSN] = 1 + crash_count;
  FLUSH_LSN++;
  insert_lsn = FLUSH_LSN;
  for (other : 0 .. 1) {
    witnesses[other].is_connected = false;
    witnesses[other].verified_lsn = 0;
    witnesses[other].write_report = 0
  }
  skip
}

/* Recovery finds the flushed log, and any further records that the server had written. */
#define CAN_RECOVER_AT(position) \
  (crash_count < MAX_CRASH_COUNT && position < MAX_LSN && position <= insert_lsn)
#define CRASH_BACKEND(position) \
  d_step { CAN_RECOVER_AT(position) && position >= FLUSH_LSN -> recover_primary(position) }
/* It ends an attempt that relies on the primary, whose incarnation has changed. */
#define RESTART_POSTMASTER(position) \
  d_step { \
    CAN_RECOVER_AT(position) && (OLD_DISK || position >= FLUSH_LSN) && reference != PRIMARY -> \
    has_old_disk = has_old_disk || position < FLUSH_LSN; \
    has_postmaster_restarted = true; \
    recover_primary(position) \
  }

proctype run_primary() provided (!is_activated) {
  do
  :: d_step {
       insert_lsn < MAX_LSN -> logs[PRIMARY].records[insert_lsn] = 1 + crash_count; insert_lsn++
     }
  :: d_step { FLUSH_LSN < insert_lsn -> FLUSH_LSN++ }
  :: CRASH_BACKEND(0) :: CRASH_BACKEND(1) :: CRASH_BACKEND(2) :: CRASH_BACKEND(3)
  :: RESTART_POSTMASTER(0) :: RESTART_POSTMASTER(1) :: RESTART_POSTMASTER(2)
  :: RESTART_POSTMASTER(3)
  :: d_step { !is_primary_sealed -> is_primary_sealed = true }
  /* A client that is no witness streams from the buffers. */
  :: d_step {
       !HAS(WITNESS_ONLY) && STANDBY_LSN < insert_lsn ->
       logs[STANDBY].records[STANDBY_LSN] =
         logs[PRIMARY].records[STANDBY_LSN];
       STANDBY_LSN++
     }
  :: d_step {
       REMOVAL && !is_leaving && !has_postmaster_restarted && !is_primary_sealed ->
       is_leaving = true; barrier_lsn = FLUSH_LSN
     }
  :: d_step {
       is_leaving && !is_dropped && !witnesses[1].is_sealed && !is_primary_sealed &&
       barrier_lsn <= (HAS(COMMITTED_BARRIER) -> witnesses[1].commit_lsn : logs[1].flush_lsn) ->
       is_dropped = true
     }
  od
}

proctype run_witness(byte index) provided (!is_activated) {
  do
  /* The witness asks for the log from the highest position that it knows to be committed. */
  :: d_step {
       !WITNESS.is_connected && !WITNESS.is_sealed && !is_primary_sealed && IS_COUNTED(index) &&
       (!has_postmaster_restarted || !HAS(SAME_POSTMASTER)) ->
       WITNESS.is_connected = true;
       WITNESS.commit_lsn = MAX(WITNESS.commit_lsn, WITNESS.flush_report);
       WITNESS.verified_lsn =
         (HAS(TAIL_COMPARISON) -> WITNESS.commit_lsn : MIN(LOG.flush_lsn, FLUSH_LSN));
       /* The server refuses a start above its flush position. */
       REQUIRE(witness_can_resume, has_old_disk || WITNESS.verified_lsn <= FLUSH_LSN);
       if
       :: !HAS(FIRST_DIFFERENCE) -> truncate_log(LOG, WITNESS.commit_lsn)
       :: else
       fi
     }
  /* Its process restarts with the same incarnation. */
  :: d_step {
       WITNESS.commit_lsn > 0 && reference == NO_NODE ->
       WITNESS.is_connected = false; WITNESS.verified_lsn = 0; WITNESS.commit_lsn = 0
     }
  :: RECEIVE_RECORD(
       WITNESS.verified_lsn < (SENDS_EARLY && !UNKNOWN_LAYOUT -> insert_lsn : FLUSH_LSN),
       logs[PRIMARY].records[WITNESS.verified_lsn])
  /* The sender reads a record that is not copied yet, a page that was replaced, or other memory. */
  :: RECEIVE_RECORD(
       SENDS_EARLY &&
       (!HAS(INSERTION_CHECK) && WITNESS.verified_lsn == insert_lsn && insert_lsn < MAX_LSN ||
        !HAS(REPLACEMENT_CHECK) && WITNESS.verified_lsn < FLUSH_LSN ||
        UNKNOWN_LAYOUT && WITNESS.verified_lsn < insert_lsn), GARBAGE)
  :: d_step {
       IS_STREAMING && WITNESS.generation != current_generation &&
       (WITNESS.verified_lsn >= current_generation || !HAS(GENERATION_AFTER_LOG)) ->
       WITNESS.generation = current_generation; report_positions()
     }
  /* A message has the primary's flush position, which can lie inside the next record. */
  :: d_step {
       IS_STREAMING && MAY_REPORT && WITNESS.commit_lsn < WITNESS.verified_lsn &&
       WITNESS.commit_lsn < FLUSH_LSN + !HAS(RECORD_BOUNDARY) ->
       WITNESS.commit_lsn++; report_positions()
     }
  /* The primary acknowledges a commit, perhaps long after the witness's report. */
  :: d_step {
       !is_primary_sealed && IS_COUNTED(index) && acknowledged.flush_lsn < FLUSH_LSN &&
       acknowledged.flush_lsn < WITNESS.write_report ->
       REQUIRE(log_is_unique, AGREES_BELOW(acknowledged, logs[PRIMARY], acknowledged.flush_lsn));
       acknowledged.records[acknowledged.flush_lsn] = logs[PRIMARY].records[acknowledged.flush_lsn];
       acknowledged.flush_lsn++;
#ifdef CHECK_REACHABILITY
       REQUIRE(scenario_is_unreachable, crash_count == 0 || acknowledged.flush_lsn < MAX_LSN);
#endif
     }
  /* The module relies on its confirmed position, as for the transaction IDs that it shows. */
  :: d_step {
       WITNESS.is_connected ->
       REQUIRE(confirmed_log_is_durable, has_old_disk || FLUSH_LSN >=
               (HAS(CONFIRMED_MINIMUM) -> WITNESS.flush_report : WITNESS.write_report))
     }
  :: d_step {
       IS_LISTED(index) && !is_standby_unverified &&
       STANDBY_LSN < (HAS(COMMITTED_FORWARDING) -> WITNESS.commit_lsn : LOG.flush_lsn) ->
       logs[STANDBY].records[STANDBY_LSN] = LOG.records[STANDBY_LSN];
       STANDBY_LSN++
     }
  :: d_step { !WITNESS.is_sealed && IS_LISTED(index) -> WITNESS.is_sealed = true }
  /* As the next term's witness, it compares its log above commit_lsn with the reference's. */
  :: d_step {
       reference != NO_NODE && reference != index && WITNESS.is_sealed &&
       (LOG.flush_lsn != end_lsn || !AGREES_BELOW(LOG, logs[reference], end_lsn)) ->
       other = WITNESS.commit_lsn;
       do
       :: other < MIN(LOG.flush_lsn, end_lsn) &&
          LOG.records[other] == logs[reference].records[other] -> other++
       :: else -> break
       od;
       if
       :: other < LOG.flush_lsn -> truncate_log(LOG, other)
       :: other == LOG.flush_lsn && other < end_lsn ->
          store_record(other, logs[reference].records[other])
       :: else
       fi
     }
  od
}

#define HAS_ALL_WITNESSES \
  ((!IS_LISTED(0) || witnesses[0].is_sealed) && (!IS_LISTED(1) || witnesses[1].is_sealed))
#define RANK(index) \
  (!IS_LISTED(index) -> 0 : \
   1 + logs[index].flush_lsn + (HAS(GENERATION_ORDER) -> 8 * witnesses[index].generation : 0))
#define IS_BEST(index) (RANK(index) > 0 && RANK(index) >= RANK(1 - index))
#define IS_PREFIX_OF_PRIMARY(index) \
  (logs[index].flush_lsn <= FLUSH_LSN && \
   AGREES_BELOW(logs[index], logs[PRIMARY], logs[index].flush_lsn))

#define START_PROMOTION(index) \
  d_step { \
    reference == NO_NODE && HAS_ALL_WITNESSES && IS_BEST(index) -> \
    reference = index; \
    end_lsn = (HAS(WHOLE_LOG) -> logs[index].flush_lsn : witnesses[index].commit_lsn) \
  }

#define IS_PRIMARY_COMPLETE \
  (!has_postmaster_restarted || HAS_ALL_WITNESSES && \
   (!HAS(RESTARTED_PREFIX) || IS_BEST(0) && IS_PREFIX_OF_PRIMARY(0) || \
    IS_BEST(1) && IS_PREFIX_OF_PRIMARY(1)))

#define SOURCE_LSN(index) \
  (HAS(SINGLE_SOURCE) -> witnesses[index].commit_lsn : logs[index].flush_lsn)
#define COPY_TO_CANDIDATE(index, bound) \
  d_step { \
    is_standby_usable && STANDBY_LSN < MIN(end_lsn, bound) -> \
    is_standby_unverified = HAS(UNVERIFIED_CANDIDATE); \
    logs[STANDBY].records[STANDBY_LSN] = logs[index].records[STANDBY_LSN]; \
    STANDBY_LSN++ \
  }

/* What a witness keeps when it learns of a term for which it was not synchronized. */
#define KEPT_LSN(index) \
  MIN(end_lsn, (HAS(TAIL_DISCARD) -> witnesses[index].commit_lsn : logs[index].flush_lsn))
/* A primary that is not sealed can still act on the reports that it has. */
#define PENDING_LSN(index) \
  (is_primary_sealed || !IS_COUNTED(index) -> 0 : MIN(insert_lsn, witnesses[index].write_report))
/* pg_rewind assumes that the former primary's log is the stream's up to the fork. A rejoin first
 * compares the two from the reference's commit_lsn, and otherwise takes a base backup. */
#define FORK_LSN MIN(FLUSH_LSN, end_lsn)
#define IS_REWOUND (PATRONI || !HAS(REJOIN_COMPARISON) || other == FORK_LSN)

proctype run_controller() provided (!is_activated) {
  do
  :: START_PROMOTION(0) :: START_PROMOTION(1)
  :: d_step {
       reference == NO_NODE && is_primary_sealed && IS_PRIMARY_COMPLETE ->
       reference = PRIMARY; end_lsn = FLUSH_LSN; keeps_primary = true
     }
  /* A switchover without the witnesses. */
  :: d_step {
       reference == NO_NODE && is_primary_sealed && !has_postmaster_restarted ->
       reference = PRIMARY; end_lsn = FLUSH_LSN
     }
  :: d_step {
       reference != NO_NODE && !keeps_primary && !is_standby_usable &&
       (!is_standby_unverified || SURVIVES(logs[STANDBY], STANDBY_LSN)) ->
       is_standby_usable = true
     }
  :: COPY_TO_CANDIDATE(reference, end_lsn)
  :: COPY_TO_CANDIDATE(0, SOURCE_LSN(0)) :: COPY_TO_CANDIDATE(1, SOURCE_LSN(1))
  /* The attempt fails. */
  :: d_step {
       reference != NO_NODE ->
       reference = NO_NODE; end_lsn = 0; keeps_primary = false; is_standby_usable = false
     }
  :: d_step {
       keeps_primary || is_standby_usable && STANDBY_LSN >= end_lsn ->
       is_activated = true;
       REQUIRE(commits_survive, SURVIVES(acknowledged, acknowledged.flush_lsn) &&
               SURVIVES(logs[PRIMARY], PENDING_LSN(0)) && SURVIVES(logs[PRIMARY], PENDING_LSN(1)));
       REQUIRE(replica_shows_commits,
               keeps_primary && is_standby_unverified || SURVIVES(logs[STANDBY], STANDBY_LSN));
       REQUIRE(log_is_unique, SURVIVES(logs[0], KEPT_LSN(0)) && SURVIVES(logs[1], KEPT_LSN(1)));
       other = (reference == PRIMARY -> FORK_LSN : MIN(FORK_LSN, witnesses[reference].commit_lsn));
       do
       :: other < FORK_LSN && logs[PRIMARY].records[other] == logs[reference].records[other] ->
          other++
       :: else -> break
       od;
       REQUIRE(rejoined_log_is_shared,
               has_old_disk || !IS_REWOUND || SURVIVES(logs[PRIMARY], FORK_LSN))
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

/* Claim, seal, synchronize and activate, as in src/controller/reconfiguration/attempt.cc and seal_rules.cc. */

#include "state.pml"
#include "nodes.pml"

#define BASE configurations[base_term]
#define RESULT synchronizations[index]
#define MAY_ACTIVATE (active_term < term && (!HAS(ACTIVATION_COMPARE) || claimed_term == term))
#define ACCEPTS_CLAIM(node) (disks[node].promised_term <= term && disks[node].term <= base_term)
/* A source serves only the log on which its history agrees with the base's. */
#define CAN_SUPPLY(node, position) \
  (position < disks[node].flush_lsn && !memories[node].is_damaged && \
   (!HAS(SOURCE_HISTORY) || \
    configurations[disks[node].term].history[position] == BASE.history[position]))

inline clear_synchronization(result) {
  result.has_primary = false;
  result.has_witness = false;
  for (lsn : 0 .. MAX_LSN - 1) { result.log[lsn] = 0 }
  result.primary = NO_NODE;
  result.witness = NO_NODE
}

inline accept_claim(node) {
  promise_term(node, term);
  adopt_configuration(node, base_term)
}

inline seal_member(node, is_current, incarnation_check, is_sealed, has_current_log) {
  accept_claim(node);
  is_sealed = true;
  has_current_log = (!HAS(incarnation_check) || is_current) &&
              (!HAS(INTACT_LOG) || !memories[node].is_damaged);
  sealed_lsn[!IS_DATABASE(node)] = (memories[node].is_damaged -> 0 : disks[node].flush_lsn)
}

#define COPY_FROM(origin, node) \
  d_step { \
    ACCEPTS_CLAIM(node) && disks[node].promised_term == term && \
    disks[node].term == base_term && disks[node].flush_lsn < end_lsn && \
    CAN_SUPPLY(origin, disks[node].flush_lsn) -> \
    disks[node].log[disks[node].flush_lsn] = disks[origin].log[disks[node].flush_lsn]; \
    disks[node].flush_lsn++ \
  }

/* Each repetition of the request, and each record, is a step of its own. */
#define SYNCHRONIZE(node, is_synchronized, member, required_lsn) \
  :: d_step { \
       !is_synchronized && ACCEPTS_CLAIM(node) -> \
       accept_claim(node); \
       if \
       :: !IS_DATABASE(node) -> truncate_log(node, end_lsn) \
       :: else \
       fi; \
       if \
       :: disks[node].flush_lsn >= required_lsn && MAY_ACTIVATE -> \
          is_synchronized = true; \
          member = node; \
          for (lsn : 0 .. MAX_LSN - 1) { \
            RESULT.log[lsn] = \
              (IS_DATABASE(node) && lsn < end_lsn -> disks[node].log[lsn] : RESULT.log[lsn]) \
          } \
       :: else \
       fi; \
       skip \
     } \
  :: COPY_FROM(0, node) :: COPY_FROM(1, node) :: COPY_FROM(2, node) :: COPY_FROM(3, node)

byte attempt_count;

/* One attempt of a controller or a command. It can stop for good, or be delayed, at any step. */
proctype run_attempt(byte index) {
  byte term, base_term, primary, witness, end_lsn;
  /* Of the base's primary and witness. */
  byte sealed_lsn[2];
  bool is_primary_sealed, is_witness_sealed, has_primary_log, has_witness_log;

  atomic {
    attempt_count == index;
    attempt_count++;
    if
    :: claimed_term++
    :: !HAS(UNIQUE_TERM) && claimed_term > active_term
    fi;
    term = claimed_term;
    base_term = active_term;
    /* Merges states that differ only in the answers to an attempt that cannot activate. */
    if
    :: index > 0 && HAS(ACTIVATION_COMPARE) && HAS(UNIQUE_TERM) ->
       d_step { clear_synchronization(synchronizations[index - 1]) }
    :: else
    fi
  }

  do
  :: d_step {
       !is_primary_sealed && ACCEPTS_CLAIM(BASE.primary) ->
       seal_member(BASE.primary, BASE.is_primary_current, PRIMARY_SEAL_INCARNATION,
                   is_primary_sealed, has_primary_log)
     }
  :: d_step {
       !is_witness_sealed && ACCEPTS_CLAIM(BASE.witness) ->
       seal_member(BASE.witness, BASE.is_witness_current, WITNESS_SEAL_INCARNATION,
                   is_witness_sealed, has_witness_log)
     }
  /* The choice of members is deferred to its first use, which saves states. */
  :: atomic {
       has_primary_log || has_witness_log || (is_primary_sealed && is_witness_sealed) ->
       if
       :: primary = 1 - BASE.primary
       :: is_primary_sealed -> primary = BASE.primary
       fi;
       select (witness : 2 .. 3);
       end_lsn = ((primary != BASE.primary && has_witness_log) || sealed_lsn[1] > sealed_lsn[0]
                  -> sealed_lsn[1] : sealed_lsn[0]);
       /* Without space on any witness, the primary's uncommitted log is dropped. */
       if
       :: primary == BASE.primary && is_witness_sealed &&
          (has_witness_log ||
           (has_primary_log && (!HAS(COMMIT_BOUND) || sealed_lsn[1] >= BASE.commit_lsn))) ->
          end_lsn = sealed_lsn[1]
       :: skip
       fi;
       sealed_lsn[0] = 0; sealed_lsn[1] = 0;
       is_primary_sealed = false; is_witness_sealed = false;
       has_primary_log = false; has_witness_log = false;
       break
     }
  od;

  do
  SYNCHRONIZE(primary, RESULT.has_primary, RESULT.primary, end_lsn)
  SYNCHRONIZE(witness, RESULT.has_witness, RESULT.witness, (HAS(WITNESS_COPY) -> end_lsn : 0))
  :: atomic { d_step {
       RESULT.has_primary && RESULT.has_witness && MAY_ACTIVATE ->
       REQUIRE(commits_survive, end_lsn >= committed_lsn);
       for (lsn : 0 .. MAX_LSN - 1) {
         configurations[term].history[lsn] = (lsn < end_lsn -> BASE.history[lsn] : term);
         if
         :: lsn < end_lsn -> record_commit(lsn, RESULT.log[lsn])
         :: else
         fi
       }
       configurations[term].primary = primary;
       configurations[term].witness = witness;
       configurations[term].is_primary_current = RESULT.primary != NO_NODE;
       configurations[term].is_witness_current = RESULT.witness != NO_NODE;
       configurations[term].start_lsn = end_lsn;
       configurations[term].commit_lsn = end_lsn;
       active_term = term;
       base_term = 0; primary = 0; witness = 0; end_lsn = 0;
       clear_synchronization(RESULT)
     }; break }
  od
}

/* Term 1 is active with primary 0, replica 1 and witness 2. */
init {
  byte node, term;
  atomic {
    active_term = 1;
    claimed_term = 1;
    configurations[1].witness = 2;
    configurations[1].is_primary_current = true;
    configurations[1].is_witness_current = true;
    for (lsn : 0 .. MAX_LSN - 1) { configurations[1].history[lsn] = 1 }
    for (node : 0 .. 2) { disks[node].term = 1; disks[node].promised_term = 1 }
    run run_database(0);
    run run_database(1);
    for (node : 0 .. NODE_COUNT - 1) { run run_node(node) }
    for (term : 2 .. MAX_TERM) { run run_attempt(term - 2) }
  }
}

/* A PostgreSQL primary and its witness return on old disks, while the store has objects of the lost
 * branch. The primary writes another branch without a term, and attempts can be interrupted after
 * their copy. Each LSN is one object. See README.md. */

#include "checks.pml"

#ifndef MAX_LSN
#define MAX_LSN 3
#endif

/* Safeguards. */
#define UNVERIFIED_LOG 1
#define CLAIMED_BOUND 2

#define NO_OBJECT 0
#define OLD_BRANCH 1
#define NEW_BRANCH 2

/* The two disks' logs end here, and the branches differ from here on. */
byte fork_lsn;
byte primary_lsn, witness_lsn;
/* The branch in the object whose key has term 0, and term 1. */
byte first_objects[MAX_LSN], second_objects[MAX_LSN];

/* The registry. From object_start_lsn on, keys have term 1. */
byte claimed_lsn = MAX_LSN, object_start_lsn;
bool is_activated;

hidden byte objects_match_log, scenario_is_unreachable;

#define BRANCH_AT(lsn) (lsn < fork_lsn -> OLD_BRANCH : NEW_BRANCH)
#define OBJECT_AT(lsn) (lsn < object_start_lsn -> first_objects[lsn] : second_objects[lsn])

proctype run_primary() {
end:
  do
  :: d_step { primary_lsn < MAX_LSN -> primary_lsn++ }
  od
}

/* The seal finds the primary's log equal to the witness's, as far as that goes. */
proctype run_attempts() {
  byte end_lsn, verified_lsn;
  do
  :: d_step { claimed_lsn = (HAS(CLAIMED_BOUND) -> MIN(claimed_lsn, witness_lsn) : MAX_LSN) }
     d_step { end_lsn = primary_lsn; verified_lsn = MIN(claimed_lsn, witness_lsn) }
     witness_lsn = end_lsn;
     if
     :: skip
     :: break
     fi
  od;
  atomic {
    object_start_lsn = (HAS(UNVERIFIED_LOG) -> verified_lsn : end_lsn);
    is_activated = true
  }
}

/* The witness takes over the object that it finds, or else uploads one. A replica then reads it. */
proctype run_object(byte lsn) {
end:
  atomic {
    is_activated && lsn < primary_lsn ->
    if
    :: OBJECT_AT(lsn) != NO_OBJECT
    :: OBJECT_AT(lsn) == NO_OBJECT && lsn < object_start_lsn -> first_objects[lsn] = BRANCH_AT(lsn)
    :: else -> second_objects[lsn] = BRANCH_AT(lsn)
    fi;
    REQUIRE(objects_match_log, OBJECT_AT(lsn) == BRANCH_AT(lsn));
#ifdef CHECK_REACHABILITY
    /* A replica reads the new branch where the store also has the lost one. */
    REQUIRE(scenario_is_unreachable, lsn < fork_lsn || first_objects[lsn] != OLD_BRANCH)
#endif
  }
}

init {
  byte index, stored_lsn;
  atomic {
    select(fork_lsn : 0 .. MAX_LSN);
    select(stored_lsn : 0 .. MAX_LSN);
    primary_lsn = fork_lsn;
    /* The witness's copy can be older than the primary's. The seal refuses a newer one. */
    select(witness_lsn : 0 .. fork_lsn);
    for (index : 0 .. MAX_LSN - 1) {
      first_objects[index] = (index < stored_lsn -> OLD_BRANCH : NO_OBJECT);
      run run_object(index)
    }
    run run_primary();
    run run_attempts()
  }
}

/* Bounds, safeguards, state and properties of the model. See README.md. */

#include "checks.pml"

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_LSN
#define MAX_LSN 2
#endif

/* Safeguards. */
#define WITNESS_ACKNOWLEDGEMENT 1
#define PRIMARY_FLUSH 2
#define WITNESS_FENCE 3
#define PRIMARY_FENCE 4
#define ACTIVATION_COMPARE 5
#define UNIQUE_TERM 6
#define WITNESS_SEAL_INCARNATION 7
#define PRIMARY_SEAL_INCARNATION 8
#define WITNESS_SERVE_INCARNATION 9
#define PRIMARY_SERVE_INCARNATION 10
#define INTACT_LOG 11
#define HISTORY_TRUNCATION 12
#define SOURCE_HISTORY 13
#define WITNESS_COPY 14
#define COMMITTED_FORWARDING 15
#define TERM_CONFIRMATION 16
#define REGISTRY_VIEW 17
#define COMMIT_BOUND 18

/* Nodes 0 and 1 are databases. Nodes 2 and 3 are witnesses. */
#define NODE_COUNT 4
#define IS_DATABASE(node) (node < 2)
#define NO_NODE NODE_COUNT

/* An LSN counts records. A record's value is 2 * term, plus 1 if a restarted primary wrote it. */
typedef Disk {
  byte log[MAX_LSN];
  byte flush_lsn;
  byte promised_term;
  /* Of the newest configuration that the node has adopted. */
  byte term
}

typedef Memory {
  bool is_writing;
  /* The highest acknowledgement that was sent to this writer. It may arrive at any later time. */
  byte acknowledged_lsn;
  /* The log is unreadable, and the node knows that. */
  bool is_damaged;
  /* For a database: the active term and the end of the committed log when it last started. */
  byte start_term;
  byte start_commit_lsn
}

typedef Configuration {
  byte primary;
  byte witness;
  /* The member still has the incarnation that the configuration names. */
  bool is_primary_current;
  bool is_witness_current;
  byte start_lsn;
  /* The term that wrote each position. */
  byte history[MAX_LSN];
  byte commit_lsn
}

/* The members that an attempt has synchronized, and the log that its primary then had. */
typedef Synchronization {
  bool has_primary;
  bool has_witness;
  byte log[MAX_LSN];
  /* The member, until it loses the incarnation with which it answered. Then NO_NODE. */
  byte primary = NO_NODE;
  byte witness = NO_NODE
}

Disk disks[NODE_COUNT];
Memory memories[NODE_COUNT];
/* By term. The entry of a term that was never activated has witness == 0. */
Configuration configurations[MAX_TERM + 1];
/* By attempt. */
Synchronization synchronizations[MAX_TERM - 1];
byte active_term;
byte claimed_term;

/* What clients were told. No protocol step reads it. */
byte committed_log[MAX_LSN];
byte committed_lsn;

hidden byte lsn, common_lsn, slot;

/* Properties. */
hidden byte commits_survive, log_is_unique, replica_shows_commits, primary_read_is_current;
hidden byte replica_read_is_monotonic, last_term_is_unreachable;

inline record_commit(position, record) {
  REQUIRE(log_is_unique, position >= committed_lsn || committed_log[position] == record);
  committed_log[position] = record;
  committed_lsn = (position < committed_lsn -> committed_lsn : position + 1)
}

inline truncate_log(node, end_lsn) {
  for (lsn : 0 .. MAX_LSN - 1) {
    disks[node].log[lsn] = (lsn < end_lsn -> disks[node].log[lsn] : 0)
  }
  disks[node].flush_lsn = (disks[node].flush_lsn < end_lsn -> disks[node].flush_lsn : end_lsn)
}

inline stop_writer(node) {
  memories[node].is_writing = false;
  memories[node].acknowledged_lsn = 0
}

inline promise_term(node, new_term) {
  if
  :: new_term > disks[node].promised_term ->
     disks[node].promised_term = new_term;
     if
     :: HAS(PRIMARY_FENCE) -> stop_writer(node)
     :: else
     fi
  :: else
  fi
}

/* Truncates the log where the node's history diverges from that of new_term. */
inline adopt_configuration(node, new_term) {
  if
  :: new_term > disks[node].term ->
     promise_term(node, new_term);
     stop_writer(node);
     common_lsn = 0;
     do
     :: common_lsn < MAX_LSN && (!HAS(HISTORY_TRUNCATION) ||
          configurations[disks[node].term].history[common_lsn] ==
          configurations[new_term].history[common_lsn]) -> common_lsn++
     :: else -> break
     od;
     truncate_log(node, common_lsn);
     disks[node].term = new_term
  :: else
  fi
}

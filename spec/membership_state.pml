/* Bounds, safeguards, state and properties of membership.pml. See README.md. */

#include "checks.pml"

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_LSN
#define MAX_LSN 1
#endif
#ifndef MAX_REVISION
#define MAX_REVISION 4
#endif
#ifndef HOST_COUNT
#define HOST_COUNT 2
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 0
#endif
#ifndef POSTGRES
#define POSTGRES 0
#endif
#ifndef ROLLBACK
#define ROLLBACK 0
#endif
#ifndef DELAYED_REVISION
#define DELAYED_REVISION 0
#endif
#ifndef REPLICA
#define REPLICA 0
#endif

/* Safeguards. */
#define LIST_BEFORE_COUNT 1
#define JOIN_TRUNCATION 2
#define FIXED_INCARNATION 3
#define REVISION_ORDER 4
#define COUNTED_CONFIRMATION 5
#define START_BOUND 6
#define SKIP_KEEPS_LOG 7
#define CLAMPED_COMMIT 8
#define BARRIER_ADOPTION 9
#define BARRIER_INCARNATION 10
#define ACKNOWLEDGEMENT_DISCARD 11
#define BARRIER_COPY 12
#define BARRIER_GAP 13
#define DROP_COMPARE 14
#define EDIT_FENCE 15
#define SEAL_ALL 16
#define SEAL_LEAVING 17
#define SEAL_INCARNATIONS 18
#define RESTARTED_SEAL_ALL 19
#define LONGEST_LOG 20
#define WITNESS_END_BOUND 21
#define OWNER_FORWARDING 22
#define OWNER_CHANGE_AT_DROP 23
#define LEAVING_GETS_NO_LOG 24
#define WAL_BARRIER 25
#define WAL_END 26
#define MARK_BEFORE_COUNT 27
#define SEAL_JOINING 28
#define POLL_BEFORE_EDIT 29
#define CLAIM_ID 30
#define CONSUMED_TERM 31
#define BARRIER_COMPARE 32
#define MARK_BEFORE_BARRIER 33
#define LEAVING_GIVES_NO_FLOOR 34
#define DAMAGED_JOINING 35

#define ABSENT 0
#define JOINING 1
#define COUNTED 2
#define LEAVING 3

typedef Configuration {
  byte term;
  byte revision;
  /* Both are tracked only with ROLLBACK. An ID differs between the two histories of the registry. */
  byte claimed_term;
  bool claim_id;
  byte owner;
  byte states[HOST_COUNT];
  /* The host still has the incarnation that the configuration names. */
  bool is_current[HOST_COUNT]
}

/* An LSN counts records. A record's value is the term that wrote it, and 0 is a gap. */
typedef Host {
  byte log[MAX_LSN];
  byte flush_lsn;
  byte commit_lsn;
  byte term;
  byte promised_term;
  /* The revision that listed the host. It is tracked only with ROLLBACK. */
  byte added_revision;
  bool has_log;
  /* What the host believes. It may not have learned of its drop. */
  bool is_serving;
  bool is_owner
}

typedef Primary {
  bool is_writing;
  bool has_restarted;
  bool has_lost_log;
  byte flush_lsn;
  byte commit_lsn;
  byte revision;
  bool is_counted[HOST_COUNT];
  /* The highest acknowledgement that each host sent. It may arrive at any later time. */
  byte acknowledged_lsn[HOST_COUNT]
}

/* The progress of a removal, in the memory of a controller. */
#define IDLE 0
#define HAS_BARRIER 1
#define HAS_COPY 2
typedef Removal {
  byte phase;
  byte barrier_lsn;
  byte leaving_host;
  byte remaining_host
}

Configuration registry;
bool is_claimed;
/* An earlier value of `registry`, in a delayed message or in a backup. Its term is 0 if unused. */
Configuration old_record;
/* The highest mark that a quorum of hosts has stored. */
byte mark_claimed_term, mark_revision;
bool mark_claim_id;
bool has_rolled_back;
/* A controller polled the record before the rollback restored it, and has not acted yet. */
bool is_poll_outdated;

Host hosts[HOST_COUNT];
/* Both by term. The last term has no primary: its activation ends a run. */
Primary primaries[MAX_TERM];
byte start_lsns[MAX_TERM + 1];
Removal removal;
byte restart_count;
bool has_disk_failed;

/* What clients were told by a primary and by a replica. No protocol step reads them. */
byte committed_lsn, shown_lsn;

hidden byte lsn, cursor, kept_lsn;
hidden Configuration empty_record;

/* Properties. */
hidden byte commits_survive, log_is_unique, log_is_available, primary_read_is_current;
hidden byte replica_shows_commits, replica_read_is_monotonic, witness_is_intact;
hidden byte scenario_is_unreachable;

/* At most terms 1 and 2 write. */
#define RECORD(term, position) (term > 1 && position >= start_lsns[2] -> 2 : 1)
#define SURVIVES(old_term, end_lsn) \
  (old_term == registry.term || end_lsn <= start_lsns[old_term + 1])

#define LAST_HOST (HOST_COUNT - 1)
#define HAS_MARKED_CLAIM \
  (registry.claimed_term == mark_claimed_term && \
   (registry.claim_id == mark_claim_id || !HAS(CLAIM_ID)))
#define PASSES_POLL \
  (!ROLLBACK || registry.claimed_term > mark_claimed_term || \
   (HAS_MARKED_CLAIM && registry.revision >= mark_revision))
/* A controller may have stored the mark before a rollback, so a higher one counts too. */
#define IS_MARKED \
  (!ROLLBACK || (HAS_MARKED_CLAIM && registry.revision == mark_revision) || \
   (is_poll_outdated && registry.revision <= mark_revision))

inline copy_record(target, origin) {
  target.term = origin.term;
  target.revision = origin.revision;
  target.claimed_term = origin.claimed_term;
  target.claim_id = origin.claim_id;
  target.owner = origin.owner;
  for (cursor : 0 .. LAST_HOST) {
    target.states[cursor] = origin.states[cursor];
    target.is_current[cursor] = origin.is_current[cursor]
  }
  skip
}

inline truncate_log(host, end_lsn) {
  for (lsn : 0 .. MAX_LSN - 1) {
    hosts[host].log[lsn] = (lsn < end_lsn -> hosts[host].log[lsn] : 0)
  }
  hosts[host].flush_lsn = MIN(hosts[host].flush_lsn, end_lsn);
  hosts[host].commit_lsn = MIN(hosts[host].commit_lsn, end_lsn)
}

inline end_service(host) {
  hosts[host].is_serving = false;
  hosts[host].is_owner = false;
  hosts[host].commit_lsn = 0
}

inline adopt_term(host, new_term, should_truncate) {
  if
  :: hosts[host].term < new_term ->
     end_service(host);
     kept_lsn = (should_truncate -> start_lsns[hosts[host].term + 1] : MAX_LSN);
     truncate_log(host, kept_lsn);
     hosts[host].term = new_term;
     hosts[host].promised_term = MAX(hosts[host].promised_term, new_term)
  :: else
  fi
}

inline stop_writer(writer) {
  writer.is_writing = false;
  writer.revision = 0;
  for (cursor : 0 .. LAST_HOST) {
    writer.is_counted[cursor] = false;
    writer.acknowledged_lsn[cursor] = 0
  }
  skip
}

inline adopt_revision(writer, record) {
  if
  :: record.revision > writer.revision || !HAS(REVISION_ORDER) ->
     writer.revision = record.revision;
     for (cursor : 0 .. LAST_HOST) {
       writer.is_counted[cursor] = record.states[cursor] == COUNTED;
       writer.acknowledged_lsn[cursor] =
         (writer.is_counted[cursor] || !HAS(ACKNOWLEDGEMENT_DISCARD)
          -> writer.acknowledged_lsn[cursor] : 0)
     }
  :: else
  fi;
  skip
}

inline clear_removal() {
  removal.phase = IDLE;
  removal.barrier_lsn = 0;
  removal.leaving_host = 0;
  removal.remaining_host = 0
}

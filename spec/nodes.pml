/* Database nodes, witnesses and faults. Each d_step is one message or one disk write. */

/* The witness accepts sessions of the term. After a seal it still serves readers. */
#define IS_WITNESS_CURRENT(t) \
  (disks[configurations[t].witness].term == t && \
   (!HAS(WITNESS_SERVE_INCARNATION) || configurations[t].is_witness_current))
#define IS_WITNESS_SERVING(t) \
  (IS_WITNESS_CURRENT(t) && \
   (!HAS(WITNESS_FENCE) || disks[configurations[t].witness].promised_term == t))

#define DISK disks[node]
#define MEMORY memories[node]
#define CONFIGURATION configurations[DISK.term]
#define WITNESS_DISK disks[CONFIGURATION.witness]
#define IS_WRITING MEMORY.is_writing
#define NEW_RECORD (2 * DISK.term + !CONFIGURATION.is_primary_current)
#define IS_FOLLOWING \
  (DISK.term != 0 && DISK.promised_term == DISK.term && CONFIGURATION.primary != node && \
   IS_WITNESS_CURRENT(DISK.term) && (!HAS(REGISTRY_VIEW) || DISK.term >= MEMORY.start_term))
#define FORWARDED_LSN \
  (HAS(COMMITTED_FORWARDING) -> CONFIGURATION.commit_lsn : WITNESS_DISK.flush_lsn)

proctype run_database(byte node) {
  do
  /* Start the writer. */
  :: d_step {
       !IS_WRITING && DISK.term != 0 && DISK.promised_term == DISK.term &&
       CONFIGURATION.primary == node && DISK.flush_lsn == CONFIGURATION.start_lsn &&
       (!HAS(PRIMARY_SERVE_INCARNATION) || CONFIGURATION.is_primary_current) ->
       IS_WRITING = true
     }
  /* The local flush and the witness's flush of a new record complete in either order. */
  :: d_step {
       IS_WRITING && DISK.flush_lsn < MAX_LSN ->
       DISK.log[DISK.flush_lsn] = NEW_RECORD;
       DISK.flush_lsn++
     }
  :: d_step {
       IS_WRITING && IS_WITNESS_SERVING(DISK.term) && WITNESS_DISK.flush_lsn < MAX_LSN ->
       WITNESS_DISK.log[WITNESS_DISK.flush_lsn] = NEW_RECORD;
       WITNESS_DISK.flush_lsn++;
       MEMORY.acknowledged_lsn = WITNESS_DISK.flush_lsn
     }
  /* Commit, and reply to the client. */
  :: d_step {
       IS_WRITING &&
       CONFIGURATION.commit_lsn < (HAS(PRIMARY_FLUSH) -> DISK.flush_lsn : MAX_LSN) &&
       (!HAS(WITNESS_ACKNOWLEDGEMENT) || CONFIGURATION.commit_lsn < MEMORY.acknowledged_lsn) ->
       REQUIRE(commits_survive, DISK.term == active_term ||
               CONFIGURATION.commit_lsn < configurations[active_term].start_lsn);
       record_commit(CONFIGURATION.commit_lsn, NEW_RECORD);
#ifdef CHECK_REACHABILITY
       REQUIRE(last_term_is_unreachable,
               DISK.term < MAX_TERM || node == 0 || configurations[MAX_TERM - 1].witness == 0);
#endif
       CONFIGURATION.commit_lsn++
     }
  /* Read on the primary. */
  :: d_step {
       IS_WRITING && (!HAS(TERM_CONFIRMATION) || IS_WITNESS_SERVING(DISK.term)) ->
       REQUIRE(primary_read_is_current, CONFIGURATION.commit_lsn >= committed_lsn)
     }
  /* A replica takes the witness's flush_lsn as its read floor. */
  :: d_step {
       IS_FOLLOWING ->
       REQUIRE(replica_read_is_monotonic, WITNESS_DISK.flush_lsn >= MEMORY.start_commit_lsn)
     }
  /* A replica receives a record. */
  :: d_step {
       IS_FOLLOWING && DISK.flush_lsn < FORWARDED_LSN && DISK.flush_lsn < WITNESS_DISK.flush_lsn ->
       DISK.log[DISK.flush_lsn] = WITNESS_DISK.log[DISK.flush_lsn];
       DISK.flush_lsn++
     }
  /* A replica shows what it has applied. */
  :: d_step {
       IS_FOLLOWING ->
       for (lsn : 0 .. MAX_LSN - 1) {
         REQUIRE(replica_shows_commits, lsn >= DISK.flush_lsn || lsn >= FORWARDED_LSN ||
                 DISK.log[lsn] == committed_log[lsn])
       }
       skip
     }
  od
}

/* A node learns of an activated term at any time, from a controller or from its watch. A witness
 * ignores a stream that it never held. */
#define DELIVER_CONFIGURATION(t) \
  d_step { \
    t <= active_term && DISK.term < t && configurations[t].witness != 0 && \
    (IS_DATABASE(node) || DISK.term != 0 || configurations[t].witness == node) -> \
    adopt_configuration(node, t) \
  }

bool has_disk_failed;
Disk image;
byte image_node = NO_NODE;

inline copy_disk(target, origin) {
  for (lsn : 0 .. MAX_LSN - 1) {
    target.log[lsn] = (lsn < origin.flush_lsn -> origin.log[lsn] : 0)
  }
  target.flush_lsn = origin.flush_lsn;
  target.promised_term = origin.promised_term;
  target.term = origin.term
}

inline restart_node() {
  stop_writer(node);
  for (slot : 1 .. MAX_TERM) {
    if
    :: configurations[slot].primary == node -> configurations[slot].is_primary_current = false
    :: configurations[slot].witness == node && !IS_DATABASE(node) ->
       configurations[slot].is_witness_current = false
    :: else
    fi
  }
  for (slot : 0 .. MAX_TERM - 2) {
    if
    :: synchronizations[slot].primary == node -> synchronizations[slot].primary = NO_NODE
    :: synchronizations[slot].witness == node -> synchronizations[slot].witness = NO_NODE
    :: else
    fi
  }
#ifdef CHECK_READ_FLOOR
  MEMORY.start_term = (IS_DATABASE(node) -> active_term : 0);
  MEMORY.start_commit_lsn = (IS_DATABASE(node) -> committed_lsn : 0);
#endif
  skip
}

hidden Disk empty_disk;

proctype run_node(byte node) {
  do
  :: DELIVER_CONFIGURATION(1) :: DELIVER_CONFIGURATION(2)
  :: DELIVER_CONFIGURATION(3) :: DELIVER_CONFIGURATION(4)
#ifdef RESTARTS
  /* Power loss, or the crash of a database process. */
  :: d_step { restart_node() }
#endif
#ifdef OLD_DISK
  /* A node restarts from an earlier image of its disk. */
  :: d_step {
       !has_disk_failed && image_node == NO_NODE -> image_node = node; copy_disk(image, DISK)
     }
  :: d_step {
       image_node == node ->
       copy_disk(DISK, image);
       copy_disk(image, empty_disk);
       image_node = NO_NODE;
       has_disk_failed = true;
       restart_node()
     }
#endif
#ifdef EMPTY_DISK
  :: d_step {
       !has_disk_failed && DISK.promised_term != 0 ->
       copy_disk(DISK, empty_disk); has_disk_failed = true; restart_node()
     }
#endif
#ifdef CORRUPT_DISK
  /* Corruption that the node detects while it keeps its incarnation. */
  :: d_step {
       !has_disk_failed && DISK.flush_lsn > 0 -> has_disk_failed = true; MEMORY.is_damaged = true
     }
#endif
  od
}

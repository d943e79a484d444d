/* The primaries, hosts and faults of membership.pml. Each d_step is one message or disk write. */

#define HOST hosts[host]
#define WRITER primaries[HOST.term]
#define ACCEPTS_WRITER (HOST.is_serving && HOST.promised_term == HOST.term)
#define HAS_SESSION (ACCEPTS_WRITER && WRITER.is_counted[host])
#define GETS_LOG \
  (HAS_SESSION || (!HAS(LEAVING_GETS_NO_LOG) && ACCEPTS_WRITER && WRITER.is_writing))
/* A PostgreSQL witness receives only flushed WAL, and treats all of it as committed. */
#define FORWARDED_LSN (POSTGRES -> HOST.flush_lsn : HOST.commit_lsn)
#define MAY_RESTART (restart_count < MAX_RESTART_COUNT)

#define PRIMARY primaries[term]
#define COMMIT_BY(host) \
  d_step { \
    host < HOST_COUNT && PRIMARY.commit_lsn < PRIMARY.flush_lsn && \
    PRIMARY.commit_lsn < PRIMARY.acknowledged_lsn[host] -> \
    PRIMARY.commit_lsn++; \
    REQUIRE(commits_survive, SURVIVES(term, PRIMARY.commit_lsn)); \
    committed_lsn = MAX(committed_lsn, PRIMARY.commit_lsn) \
  }

inline restart_primary() {
  restart_count++;
  PRIMARY.has_restarted = true;
  PRIMARY.commit_lsn = 0;
  stop_writer(PRIMARY)
}

proctype run_primary(byte term) {
  do
  :: d_step { PRIMARY.is_writing && PRIMARY.flush_lsn < MAX_LSN -> PRIMARY.flush_lsn++ }
  :: COMMIT_BY(0) :: COMMIT_BY(1) :: COMMIT_BY(2)
  :: d_step { PRIMARY.is_writing && registry.term == term -> adopt_revision(PRIMARY, registry) }
  :: d_step {
       DELAYED_REVISION && PRIMARY.is_writing && old_record.term == term ->
       adopt_revision(PRIMARY, old_record)
     }
  :: d_step { MAY_RESTART && registry.term == term -> restart_primary() }
  /* A restart from an old disk, or from an empty one. */
  :: atomic {
       MAY_RESTART && registry.term == term && !has_disk_failed && PRIMARY.flush_lsn > 0 ->
       d_step { has_disk_failed = true; restart_primary(); PRIMARY.flush_lsn-- }
       do
       :: PRIMARY.flush_lsn > 0 -> PRIMARY.flush_lsn--
       :: PRIMARY.flush_lsn == 0 -> PRIMARY.has_lost_log = true; break
       :: break
       od
     }
  od
}

inline restart_host() {
  restart_count++;
  end_service(host);
  registry.is_current[host] = false;
  old_record.is_current[host] = false
}

#define BACKFILL(position) \
  d_step { \
    position < HOST.flush_lsn && HOST.log[position] == 0 && HOST.is_serving -> \
    HOST.log[position] = RECORD(HOST.term, position) \
  }

proctype run_host(byte host) {
  do
  /* A native record may arrive before the primary has flushed it, and after its session's end. */
  :: d_step {
       ACCEPTS_WRITER &&
       HOST.flush_lsn < (POSTGRES -> (GETS_LOG -> WRITER.flush_lsn : 0) : MAX_LSN) ->
       HOST.log[HOST.flush_lsn] = RECORD(HOST.term, HOST.flush_lsn);
       HOST.flush_lsn++;
       if
       :: HAS_SESSION -> WRITER.acknowledged_lsn[host] = HOST.flush_lsn
       :: else
       fi
     }
  /* A new session acknowledges what the host has. */
  :: d_step { HAS_SESSION -> WRITER.acknowledged_lsn[host] = HOST.flush_lsn }
  /* The writer no longer has the next record, so the host's log continues after a gap. */
  :: d_step {
       !POSTGRES && HAS_SESSION &&
       HOST.flush_lsn < (HAS(START_BOUND) -> WRITER.commit_lsn : WRITER.flush_lsn) ->
       for (lsn : 0 .. MAX_LSN - 1) { HOST.log[lsn] = (HAS(SKIP_KEEPS_LOG) -> HOST.log[lsn] : 0) }
       HOST.flush_lsn++
     }
  :: BACKFILL(0) :: BACKFILL(1) :: BACKFILL(2)
  :: d_step {
       REPLICA && !POSTGRES && GETS_LOG ->
       HOST.commit_lsn = (HAS(CLAMPED_COMMIT) -> MIN(WRITER.commit_lsn, HOST.flush_lsn)
                                               : WRITER.commit_lsn)
     }
  /* The primary confirms its term for a read. */
  :: d_step {
       ACCEPTS_WRITER && WRITER.is_writing && (HAS_SESSION || !HAS(COUNTED_CONFIRMATION)) ->
       REQUIRE(primary_read_is_current, HOST.term == registry.term)
     }
  /* A replica shows what the host forwards. */
  :: d_step {
       REPLICA && HOST.is_serving && (HOST.is_owner || !HAS(OWNER_FORWARDING)) ->
       REQUIRE(replica_shows_commits, SURVIVES(HOST.term, FORWARDED_LSN));
       shown_lsn = MAX(shown_lsn, MIN(FORWARDED_LSN, HOST.flush_lsn))
     }
  /* A restarted replica reads the registry, polls, and takes flush_lsn as its read floor. */
  :: d_step {
       REPLICA && PASSES_POLL && registry.owner == host && HOST.is_serving &&
       HOST.term == registry.term &&
       (registry.states[host] != LEAVING || !HAS(LEAVING_GIVES_NO_FLOOR)) ->
       REQUIRE(replica_read_is_monotonic, HOST.flush_lsn >= shown_lsn)
     }
  /* The host learns that it is not listed, and later deletes its log. */
  :: d_step {
       registry.states[host] == ABSENT && (!ROLLBACK || registry.revision > HOST.added_revision) ->
       end_service(host); HOST.added_revision = 0
     }
  :: d_step {
       registry.states[host] == ABSENT && !HOST.is_serving ->
       truncate_log(host, 0); HOST.has_log = false
     }
  :: d_step { MAY_RESTART && HOST.has_log -> restart_host() }
  /* A restart from an old disk, or from an empty one. */
  :: atomic {
       MAY_RESTART && HOST.has_log && !has_disk_failed ->
       d_step { has_disk_failed = true; restart_host(); HOST.promised_term = HOST.term }
       do
       :: d_step {
            HOST.flush_lsn > 0 -> kept_lsn = HOST.flush_lsn - 1; truncate_log(host, kept_lsn)
          }
       :: HOST.flush_lsn == 0 -> HOST.has_log = false; break
       :: break
       od
     }
  od
}

proctype run_registry() {
  do
  :: d_step {
       (ROLLBACK || DELAYED_REVISION) && old_record.term == 0 && !has_rolled_back && !is_claimed ->
       copy_record(old_record, registry)
     }
  :: d_step {
       ROLLBACK && old_record.term == registry.term && old_record.revision < registry.revision ->
       copy_record(registry, old_record);
       copy_record(old_record, empty_record);
       has_rolled_back = true;
       is_poll_outdated = true;
       clear_removal()
     }
  od
}

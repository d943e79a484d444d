#pragma once

#include <algorithm>
#include <deque>
#include <list>

#include "tests/simulation/postgres/row_oracle.h"

namespace walwitness::simulation {

class Recovery;
class Session;

inline constexpr std::string_view kPostgresPort = ":5432";

using ServerSettings = std::map<std::string, std::string>;

/// Everything that survives a restart. Each change is durable at once.
struct ServerFiles {
  WalDirectory wal;
  /// Where recovery starts.
  WalPosition checkpoint;
  bool is_standby = false;
  ServerSettings settings;
  /// restart_lsn by name.
  std::map<std::string, Lsn> slots;
  /// Those that were sent before their flush. The postmaster's write-back or the agent appends them
  /// to `wal` before a recovery, unless a fault clears them.
  std::vector<WalRecord> sent_records;
};

/// What the scenario and the faults decide. It outlives a server's process.
struct ServerBehavior {
  bool has_archive = false;
  /// The bytes in one message of a WAL sender.
  size_t max_send_bytes = 0;
  DurationRange flush_latency;
  DurationRange statement_latency;
  /// Each process applies a reload after a delay of its own.
  DurationRange reload_latency;
  DurationRange replay_latency;
  DurationRange promotion_latency;
  bool ignores_reloads = false;
  /// The startup process waits for a query to end, or for pg_wal_replay_resume.
  bool is_replay_blocked = false;
  bool is_replay_paused = false;
  /// No process reads or writes WAL before this time.
  TimePoint disk_resume_time;
};

/// A model of PostgreSQL 15 with the walwitness module. Its public data is the server's shared
/// memory, which Recovery and Session use.
class Server {
 public:
  Server(Process& process, Report& report, RowOracle& oracle, ServerFiles& files,
         ServerBehavior& behavior);
  ~Server();

  const std::string& get_name() const { return process.get_machine().get_name(); }
  Duration draw_duration(DurationRange range) const;
  /// Returns `latency`, or the rest of a stall of the disk.
  Duration draw_disk_delay(DurationRange latency) const;
  /// Runs `task` after `delay`, unless the server has stopped.
  void run_after(Duration delay, Task task);

  /// Requires a primary. Calls `on_flushed` once the record is durable, which is `position` then.
  void insert_record(WalRecord record, Task on_flushed = [] {});
  void commit_row(size_t record_bytes);
  /// Returns the end of the WAL in `buffers`, or of the flushed WAL if they hold no more.
  Lsn get_insert_lsn() const {
    return unflushed_records_.empty() ? position.lsn : insert_position_.lsn;
  }
  /// A WAL sender has sent all of `buffers`.
  void back_up_buffers();
  /// Requires a primary. Ends all sessions and loses the buffers, but keeps the incarnation.
  void crash_backend();
  /// A WAL sender whose synchronous_standby_names lists a witness of `term` has its report.
  void release_commits(Lsn flush_lsn, Term term);
  /// Removes the segments that neither the new checkpoint nor a slot needs.
  void create_checkpoint();
  void reload_settings();
  void wake_senders();
  Session* find_slot_owner(const std::string& slot);
  void finish_recovery();

  Process& process;
  EventLoop& loop;
  Report& report;
  RowOracle& oracle;
  ServerFiles& files;
  ServerBehavior& behavior;
  /// The start time in microseconds. Servers that start together often have the same one.
  const Incarnation incarnation;
  /// The values in effect, as an SQL session sees them.
  ServerSettings settings;
  /// The end of the flushed log on a primary, and of the replayed log on a standby.
  WalPosition position;
  /// Has the WAL from `position` to get_insert_lsn.
  WalDirectory buffers;
  /// nullptr on a primary.
  std::unique_ptr<Recovery> recovery;
  std::list<Session> sessions;
  /// The holder of the control lock.
  const Session* lock_owner = nullptr;

 private:
  void flush_records();
  void write_record(const WalRecord& record);
  void write_sent_records();

  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Timer> flush_timer_;
  std::vector<std::pair<WalRecord, Task>> unflushed_records_;
  WalPosition insert_position_;
  /// The highest report of a witness, and its term.
  std::pair<Lsn, Term> confirmation_;
  /// The end and the row of each commit that waits for a witness.
  std::deque<std::pair<Lsn, uint64_t>> waiting_commits_;
  uint64_t last_inserted_row_ = 0;
  std::list<std::unique_ptr<Timer>> timers_;
};

}  // namespace walwitness::simulation

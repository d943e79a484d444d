#pragma once

#include "journal/lane.h"

namespace walwitness::journal {

/// What a log starts with when it is opened.
struct InitialLog {
  LogMarks marks;
  Lsn flush_lsn;
  std::string metadata;
  std::vector<LogRange> damaged_ranges;
  std::optional<Error> failure;
  bool is_new = true;
};

/// The part of a log that runs on its lane's loop.
class JournalLog final : public RetainedLog {
 public:
  JournalLog(SharedLogPointer shared, InitialLog initial);
  ~JournalLog() override;

  void set_handlers(Handlers handlers) override;
  const LogPositions& get_positions() const override { return positions_; }
  void append(Bytes data, AppendMarks marks) override;
  void truncate(Lsn end_lsn) override;
  void reset(Lsn start_lsn) override;
  void release(Lsn start_lsn) override;
  void put_metadata(std::string metadata) override;
  const std::string& get_metadata() const override { return metadata_; }
  void flush(Callback<void> on_done) override;
  void read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) override;
  void set_retention_class(RetentionClass retention) override;
  void set_read_priority(ReadPriority priority, const RetainedLog& target_log) override;
  Lsn take_eviction_lsn() override;

  /// Queues the log's last mutation.
  void remove();
  LogId get_id() const { return shared_->id; }

  /// These three invoke callbacks, which may destroy the log.
  void handle_acknowledgement(const Acknowledgement& acknowledgement);
  void handle_failure(const Error& error);
  void handle_damage(const LogRange& range, uint64_t catalog_sequence);

 private:
  struct FlushWaiter {
    uint64_t ticket;
    Callback<void> on_done;
  };
  /// The end of a recent read.
  struct Cursor {
    Lsn end_lsn = kMaxLsn;
    uint64_t read_number = 0;
  };

  void add_mutation(Mutation mutation);
  void add_truncation(EntryType type, Lsn lsn);
  void set_range(Lsn start_lsn, Lsn write_lsn);
  void schedule_callbacks();
  void run_callbacks();
  void record_damage(LogRange range);
  Result<Bytes> finish_read(const ReadRequest& request, uint64_t truncation_ticket,
                            Result<VerifiedRead> read);

  SharedLogPointer shared_;
  Lane& lane_;
  Handlers handlers_;
  LogPositions positions_;
  /// The marks once every mutation so far is durable.
  LogMarks written_marks_;
  std::string metadata_;
  uint64_t last_ticket_ = 0;
  uint64_t durable_ticket_ = 0;
  /// The last truncate or reset. Earlier acknowledgements describe bytes that it discarded.
  uint64_t truncation_ticket_ = 0;
  /// The batch that made it durable, or UINT64_MAX until then.
  uint64_t truncation_sequence_ = 0;
  ReadPriority read_priority_ = ReadPriority::kBackground;
  std::optional<LogId> target_log_id_;
  std::deque<FlushWaiter> flush_waiters_;
  std::array<Cursor, 4> cursors_;
  uint64_t read_count_ = 0;
  std::set<LogRange> known_damage_;
  std::deque<LogRange> unreported_damage_;
  std::optional<Error> failure_;
  bool is_failure_reported_ = false;
  Lifetime lifetime_;
};

}  // namespace walwitness::journal

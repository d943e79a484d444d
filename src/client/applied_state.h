#pragma once

#include <set>

#include "client/checkpoint_writer.h"
#include "client/log_applier.h"
#include "client/node_log.h"

namespace walwitness {

/// Keeps a StateMachine equal to the result of a committed prefix of the local log: recovers it,
/// applies the log, writes checkpoints and installs snapshots. Knows no network and no roles.
class AppliedState {
 public:
  struct Handlers {
    std::function<void()> on_applied;
    /// A checkpoint became durable, or a record is unreadable or was supplied.
    std::function<void()> on_changed;
  };

  AppliedState(EventLoop& loop, const DatabaseNodeOptions& options, NodeLog& log,
               StateMachine& state_machine, Handlers handlers);

  /// Restores the checkpoint, which blocks, and starts to replay the log. A corrupt or missing file
  /// is not an error, but can make the state invalid.
  Status recover();

  LogApplier& get_applier() { return applier_; }
  Lsn get_applied_lsn() const { return applier_.get_applied_lsn(); }
  Lsn get_commit_lsn() const { return applier_.get_commit_lsn(); }
  Lsn get_checkpoint_lsn() const { return checkpoint_lsn_; }
  CheckpointDirectory& get_checkpoint_directory() { return directory_; }

  /// Returns why only a snapshot can bring the state up to date, or an empty string.
  const std::string& get_invalid_reason() const { return invalid_reason_; }
  /// Returns why the local log cannot be applied to its end, or an empty string.
  std::string get_log_damage() const;
  /// Returns true if the replay has reached commit_lsn, and the log is damaged above it.
  bool has_damage_above_commit() const {
    return !apply_error_ && invalid_reason_.empty() && applier_.get_backlog_bytes() == 0 &&
           !get_log_damage().empty();
  }
  /// Returns the end of the first known damaged range that ends above `lsn`, or `lsn` without one.
  Lsn find_damage_end(Lsn lsn) const;
  bool has_unreadable_record() const { return apply_error_.has_value(); }
  bool is_record_error_transient() const {
    return apply_error_ && apply_error_->code == ErrorCode::kIoError;
  }
  /// Returns true if the checkpoint is unusable because of an I/O error. That can be transient, so
  /// it may not be replaced until dismiss_read_error.
  bool has_read_error() const { return has_read_error_; }
  void dismiss_read_error() { has_read_error_ = false; }
  bool is_installing() const { return installed_file_ != nullptr; }

  /// See NodeLog::adopt_history. The start of the last timeline is committed.
  Lsn adopt_history(const History& history);
  /// See LogStore::Handlers::on_damaged.
  void record_log_damage(Lsn begin_lsn, Lsn end_lsn);
  /// Requires an unreadable record. See LogApplier::resume.
  void resume_replay(LogQueue data);
  /// Discards the log from the unreadable record, so that it is received again.
  void discard_unreadable_log();

  void start_checkpoint_if_due();
  /// Returns the space that the running or the next checkpoint is expected to need from now on.
  uint64_t estimate_checkpoint_space() const;
  /// The state is assumed to grow by at most the size of the log that is applied to it.
  uint64_t estimate_state_bytes() const {
    return checkpoint_bytes_ + (get_applied_lsn() - checkpoint_lsn_);
  }
  /// See StallSample.
  std::optional<uint64_t> get_checkpoint_part_count() const {
    return checkpoint_writer_ ? std::optional(checkpoint_writer_->get_part_count()) : std::nullopt;
  }
  const std::optional<Error>& get_checkpoint_error() const { return checkpoint_error_; }
  /// Requires a valid state. The encoder must be destroyed before install_snapshot.
  CheckpointEncoder create_encoder();
  /// Replaces the checkpoint, the log and the state with a complete snapshot. `on_done` fails if
  /// the snapshot could not be stored or restored, and the state is then invalid.
  void install_snapshot(std::unique_ptr<CheckpointFile> file, Lsn applied_lsn,
                        Callback<void> on_done);
  /// Stops applying and checkpointing, until a snapshot is installed.
  void invalidate(std::string reason);

 private:
  std::shared_ptr<CheckpointParser> create_parser(std::optional<CheckpointHeader>& header);
  Status adopt_checkpoint_identity(const CheckpointHeader& header);
  Status check_recovered_checkpoint(const CheckpointHeader& header);
  Status check_checkpoint(const CheckpointHeader& header) const;
  Status check_log_start(const CheckpointHeader& header) const;
  void resume_from_checkpoint(Lsn checkpoint_lsn, uint64_t checkpoint_bytes);
  uint64_t get_checkpoint_interval_bytes() const;
  void restart_applier(Lsn applied_lsn);
  Lsn get_damage_end_lsn() const;
  /// Follows a truncation of the log at `end_lsn`.
  void truncate_damage(Lsn end_lsn);
  void restore_snapshot(Callback<void> on_done);
  void finish_checkpoint(Lsn checkpoint_lsn, const Result<uint64_t>& size);

  EventLoop& loop_;
  const DatabaseNodeOptions& options_;
  NodeLog& log_;
  StateMachine& state_machine_;
  Handlers handlers_;
  LogApplier applier_;
  CheckpointDirectory directory_;
  std::optional<CheckpointWriter> checkpoint_writer_;
  std::optional<Error> checkpoint_error_;
  Lsn checkpoint_lsn_;
  uint64_t checkpoint_bytes_ = 0;
  std::unique_ptr<Timer> checkpoint_retry_timer_;
  std::unique_ptr<CheckpointFile> installed_file_;
  std::optional<CheckpointHeader> installed_header_;
  std::string invalid_reason_;
  std::optional<Error> apply_error_;
  bool has_read_error_ = false;
  /// Where the log was last discarded because of an unreadable record.
  std::optional<Lsn> discarded_lsn_;
  /// The start of the log's first damaged range, and the end of each.
  Lsn damage_begin_lsn_ = kMaxLsn;
  std::set<Lsn> damage_end_lsns_;
};

}  // namespace walwitness

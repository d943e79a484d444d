#include "client/applied_state.h"

#include "base/arithmetic.h"
#include "base/check.h"
#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kCheckpointRetryDelay = std::chrono::seconds(2);
/// A checkpoint takes an eighth of the time of the loop and the disk, until half of the next one's
/// log has arrived. See journal/checkpoints-and-resync.md.
constexpr int kRelaxedIdleFactor = 7;

Term get_last_term(const History& history) {
  return history.empty() ? Term{} : history.back().term;
}

}  // namespace

AppliedState::AppliedState(EventLoop& loop, const DatabaseNodeOptions& options, NodeLog& log,
                           StateMachine& state_machine, Handlers handlers)
    : loop_(loop),
      options_(options),
      log_(log),
      state_machine_(state_machine),
      handlers_(std::move(handlers)),
      applier_(loop, log.get_store(), {},
               {.on_record = std::bind_front(&StateMachine::apply_record, &state_machine),
                .on_progress = handlers_.on_applied,
                .on_failed =
                    [this](const Error& error) {
                      apply_error_ = error;
                      log_error("node {}: {}", options_.name, get_log_damage());
                      handlers_.on_changed();
                    }}),
      directory_(loop, options.data_directory),
      checkpoint_retry_timer_(loop.create_timer([this] { start_checkpoint_if_due(); })) {}

Status AppliedState::recover() {
  RETURN_IF_ERROR(directory_.remove_temporary_files());
  std::optional<CheckpointHeader> header;
  const auto parser = create_parser(header);
  Status status = directory_.load(*parser);
  has_read_error_ = !status && status.error().code == ErrorCode::kIoError;
  if (!status && !has_read_error_ && status.error().code != ErrorCode::kNotFound &&
      status.error().code != ErrorCode::kCorruption) {
    return make_error(status.error().code, "cannot restore {}: {}",
                      directory_.get_checkpoint_path(), status.error().message);
  }
  if (header) RETURN_IF_ERROR(adopt_checkpoint_identity(*header));
  if (status) status = check_recovered_checkpoint(*header);
  if (status) {
    resume_from_checkpoint(header->applied_lsn, parser->get_parsed_bytes());
    return {};
  }
  if (header) state_machine_.clear_state();
  if (const Lsn start_lsn = log_.get_positions().start_lsn; start_lsn > Lsn{}) {
    invalidate(fmt::format("the log starts at lsn={} and the checkpoint is unusable: {}", start_lsn,
                           status.error()));
    return {};
  }
  if (status.error().code != ErrorCode::kNotFound) {
    log_warning("node {}: replaying the whole log, because the checkpoint is unusable: {}",
                options_.name, status.error());
  }
  resume_from_checkpoint({}, 0);
  return {};
}

std::shared_ptr<CheckpointParser> AppliedState::create_parser(
    std::optional<CheckpointHeader>& header) {
  const auto on_header = [this, &header](const CheckpointHeader& parsed) -> Status {
    const SystemId system_id = log_.get_metadata().system_id;
    if (parsed.stream != options_.stream ||
        (system_id != SystemId{} && parsed.system_id != system_id)) {
      return make_error(ErrorCode::kWrongSystemId,
                        "it belongs to stream {} with system_id={}, not to stream {} with "
                        "system_id={}",
                        parsed.stream, parsed.system_id, options_.stream, system_id);
    }
    header = parsed;
    return {};
  };
  return std::make_shared<CheckpointParser>(CheckpointParser::Handlers{
      on_header, std::bind_front(&StateMachine::restore_chunk, &state_machine_)});
}

/// The checkpoint is newer than the metadata if the journal was lost or is an old copy.
Status AppliedState::adopt_checkpoint_identity(const CheckpointHeader& header) {
  if (header.history.size() > NodeMetadata::kMaxTimelineCount) {
    return make_error(ErrorCode::kLimitExceeded, "the checkpoint has {} timelines; the limit is {}",
                      header.history.size(), NodeMetadata::kMaxTimelineCount);
  }
  log_.set_metadata(&NodeMetadata::system_id, header.system_id);
  if (!header.history.empty() && header.history.back().term > log_.get_active_term()) {
    log_.adopt_history(header.history);
  }
  return {};
}

Status AppliedState::check_recovered_checkpoint(const CheckpointHeader& header) {
  const NodeMetadata& metadata = log_.get_metadata();
  const Term term = get_last_term(header.history);
  if (term < get_pruned_term(metadata.history) && term >= metadata.unbroken_term) {
    return check_log_start(header);
  }
  const Status status = check_checkpoint(header);
  // Data of release 0.1.0 has no unbroken_term yet.
  if (!status) log_.set_metadata(&NodeMetadata::unbroken_term, log_.get_active_term());
  return status;
}

Status AppliedState::check_checkpoint(const CheckpointHeader& header) const {
  if (!contains_checkpoint(log_.get_metadata().history, header)) {
    return make_error(ErrorCode::kHistoryDiverged, "applied_lsn={} is on an abandoned branch",
                      header.applied_lsn);
  }
  return check_log_start(header);
}

Status AppliedState::check_log_start(const CheckpointHeader& header) const {
  if (header.applied_lsn < log_.get_positions().start_lsn) {
    return make_error(ErrorCode::kLogGap, "applied_lsn={} is below the log", header.applied_lsn);
  }
  return {};
}

void AppliedState::resume_from_checkpoint(Lsn checkpoint_lsn, uint64_t checkpoint_bytes) {
  if (checkpoint_lsn > log_.get_positions().record_end_lsn) {
    log_.set_metadata(&NodeMetadata::is_log_intact, false);
    log_.get_store().reset(checkpoint_lsn);
  }
  checkpoint_lsn_ = checkpoint_lsn;
  checkpoint_bytes_ = checkpoint_bytes;
  invalid_reason_.clear();
  restart_applier(checkpoint_lsn);
}

void AppliedState::restart_applier(Lsn applied_lsn) {
  apply_error_.reset();
  has_read_error_ = false;
  applier_.restart(applied_lsn);
  applier_.advance_commit_lsn(log_.get_positions().commit_lsn);
  const History& history = log_.get_metadata().history;
  if (!history.empty()) applier_.advance_commit_lsn(history.back().start_lsn);
}

void AppliedState::invalidate(std::string reason) {
  invalid_reason_ = std::move(reason);
  apply_error_.reset();
  applier_.stop();
  checkpoint_writer_.reset();
}

Lsn AppliedState::adopt_history(const History& history) {
  if (!invalid_reason_.empty() ||
      find_divergence(log_.get_metadata().history, history) < get_applied_lsn()) {
    log_.set_metadata(&NodeMetadata::unbroken_term, get_last_term(history));
  }
  const Lsn divergence_lsn = log_.adopt_history(history);
  truncate_damage(divergence_lsn);
  if (!invalid_reason_.empty()) return divergence_lsn;
  if (divergence_lsn < get_applied_lsn()) {
    invalidate(fmt::format("applied_lsn={} is beyond lsn={}, where the history of term={} diverges",
                           get_applied_lsn(), divergence_lsn, log_.get_active_term()));
  } else if (divergence_lsn < applier_.get_commit_lsn()) {
    restart_applier(get_applied_lsn());
  } else if (!history.empty()) {
    applier_.advance_commit_lsn(history.back().start_lsn);
  }
  return divergence_lsn;
}

void AppliedState::record_log_damage(Lsn begin_lsn, Lsn end_lsn) {
  log_warning("node {}: the local log is damaged in [{}, {})", options_.name, begin_lsn, end_lsn);
  damage_begin_lsn_ = std::min(damage_begin_lsn_, begin_lsn);
  damage_end_lsns_.insert(end_lsn);
  start_checkpoint_if_due();
}

Lsn AppliedState::find_damage_end(Lsn lsn) const {
  const auto end_lsn = damage_end_lsns_.upper_bound(lsn);
  return end_lsn == damage_end_lsns_.end() ? lsn : *end_lsn;
}

Lsn AppliedState::get_damage_end_lsn() const {
  return damage_end_lsns_.empty() ? Lsn{} : *damage_end_lsns_.rbegin();
}

void AppliedState::truncate_damage(Lsn end_lsn) {
  if (end_lsn >= get_damage_end_lsn()) return;
  damage_end_lsns_.erase(damage_end_lsns_.upper_bound(end_lsn), damage_end_lsns_.end());
  if (damage_begin_lsn_ < end_lsn) {
    damage_end_lsns_.insert(end_lsn);
  } else {
    damage_begin_lsn_ = kMaxLsn;
  }
}

std::string AppliedState::get_log_damage() const {
  if (apply_error_) {
    return fmt::format("the record at lsn={} is unreadable: {}", get_applied_lsn(), *apply_error_);
  }
  const Lsn begin_lsn = std::max(damage_begin_lsn_, get_applied_lsn());
  const Lsn end_lsn = std::min(get_damage_end_lsn(), log_.get_store().get_cache().get_start_lsn());
  if (begin_lsn >= end_lsn) return {};
  return fmt::format("the local log is damaged in [{}, {})", begin_lsn, end_lsn);
}

void AppliedState::resume_replay(LogQueue data) {
  apply_error_.reset();
  applier_.resume(std::move(data));
  handlers_.on_changed();
}

void AppliedState::discard_unreadable_log() {
  const Lsn applied_lsn = get_applied_lsn();
  if (std::exchange(discarded_lsn_, applied_lsn) == applied_lsn) {
    return invalidate(get_log_damage());
  }
  log_.set_metadata(&NodeMetadata::is_log_intact, false);
  log_.get_store().truncate(applied_lsn);
  truncate_damage(applied_lsn);
  restart_applier(applied_lsn);
}

CheckpointEncoder AppliedState::create_encoder() {
  const NodeMetadata& metadata = log_.get_metadata();
  return {{metadata.stream, metadata.system_id, metadata.history, get_applied_lsn()},
          state_machine_.create_snapshot()};
}

uint64_t AppliedState::get_checkpoint_interval_bytes() const {
  return std::min(std::max(options_.checkpoint_interval_bytes, checkpoint_bytes_),
                  log_.get_usable_bytes() / 4);
}

uint64_t AppliedState::estimate_checkpoint_space() const {
  // The state is assumed to grow by at most the size of the log that is applied to it.
  const uint64_t growth_bytes =
      std::max(get_checkpoint_interval_bytes(), get_applied_lsn() - checkpoint_lsn_);
  return subtract_saturating(checkpoint_bytes_ + growth_bytes,
                             checkpoint_writer_ ? checkpoint_writer_->get_written_bytes() : 0);
}

void AppliedState::start_checkpoint_if_due() {
  if (!invalid_reason_.empty() || checkpoint_retry_timer_->is_started()) return;
  const Lsn applied_lsn = get_applied_lsn();
  const uint64_t replay_bytes = applied_lsn - checkpoint_lsn_;
  const uint64_t usable_bytes = log_.get_usable_bytes();
  const uint64_t interval_bytes = get_checkpoint_interval_bytes();
  const Lsn damage_end_lsn = get_damage_end_lsn();
  const bool is_replay_damaged = checkpoint_lsn_ < damage_end_lsn && damage_end_lsn <= applied_lsn;
  if (!checkpoint_writer_ && (replay_bytes > interval_bytes || is_replay_damaged)) {
    checkpoint_writer_.emplace(
        loop_, directory_, create_encoder(), options_.snapshot_part_bytes,
        std::bind_front(&AppliedState::finish_checkpoint, this, applied_lsn));
  }
  if (!checkpoint_writer_) return checkpoint_error_.reset();
  // Beyond half of the log's space, commits are about to wait for what the checkpoint frees.
  const bool is_ahead = replay_bytes < interval_bytes / 2 * 3 && !is_replay_damaged;
  checkpoint_writer_->set_idle_factor(replay_bytes > usable_bytes / 2 ? 0
                                      : is_ahead                      ? kRelaxedIdleFactor
                                                                      : 1);
}

void AppliedState::finish_checkpoint(Lsn checkpoint_lsn, const Result<uint64_t>& size) {
  checkpoint_writer_.reset();
  if (!size) {
    log_warning("node {}: cannot write a checkpoint, retrying: {}", options_.name, size.error());
    checkpoint_error_ = size.error();
    return checkpoint_retry_timer_->start(kCheckpointRetryDelay);
  }
  log_debug("node {}: checkpoint at lsn={} has size={}", options_.name, checkpoint_lsn, *size);
  checkpoint_lsn_ = checkpoint_lsn;
  checkpoint_bytes_ = *size;
  checkpoint_error_.reset();
  handlers_.on_changed();
}

void AppliedState::install_snapshot(std::unique_ptr<CheckpointFile> file, Lsn applied_lsn,
                                    Callback<void> on_done) {
  invalidate(fmt::format("a snapshot at lsn={} is not installed yet", applied_lsn));
  installed_file_ = std::move(file);
  const auto finish = [this, on_done = std::move(on_done)](const Status& status) {
    installed_file_.reset();
    on_done(status);
  };
  // After a crash, recovery accepts the new checkpoint with the old log, which has the same
  // history.
  installed_file_->commit([this, applied_lsn, finish](const Status& status) {
    if (!status) return finish(status);
    log_.get_store().reset(applied_lsn);
    truncate_damage({});
    discarded_lsn_.reset();
    // The slot becomes active at applied_lsn, so the log must not fall back below it.
    log_.get_store().flush([this, finish](const Status& flushed) {
      flushed ? restore_snapshot(finish) : finish(flushed);
    });
  });
}

void AppliedState::restore_snapshot(Callback<void> on_done) {
  state_machine_.clear_state();
  const auto parser = create_parser(installed_header_);
  directory_.load_in_background(parser, [this, parser, on_done](Status status) {
    if (status) status = check_checkpoint(*installed_header_);
    if (status) {
      log_.set_metadata(&NodeMetadata::unbroken_term, get_last_term(installed_header_->history));
      resume_from_checkpoint(installed_header_->applied_lsn, parser->get_parsed_bytes());
    }
    on_done(status);
  });
}

}  // namespace walwitness

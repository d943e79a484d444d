#include "witness/commit/acknowledger.h"

#include <algorithm>
#include "protocol/safety_fields.h"

namespace walwitness {

Acknowledger::Acknowledger(StreamContext context, const SlotTracker& slots,
                           StreamRetention& retention, LogQueue& tail, Task on_commit)
    : context_(context),
      slots_(slots),
      retention_(retention),
      tail_(tail),
      on_commit_(std::move(on_commit)),
      // Such a primary can have waiting commits below the start of the term.
      acknowledged_lsn_(context.adapter.is_durable_log_committed() ? Lsn{}
                                                                   : context.get_commit_lsn()),
      skipped_end_lsn_(context.log.get_end_lsn()),
      primary_message_time_(context.shard.loop.get_time()) {}

Acknowledger::~Acknowledger() {
  if (writer_) writer_->detach();
}

std::unique_ptr<StreamWriter> Acknowledger::open_writer(StreamWriter::Handlers handlers) {
  close_writer({ErrorCode::kUnavailable, "a newer writer session replaced this one"});
  auto writer = std::make_unique<LogAppender>(*this, context_, std::move(handlers));
  writer_ = writer.get();
  writer_->raise_progress(compute_progress());
  primary_message_time_ = context_.shard.loop.get_time();
  return writer;
}

void Acknowledger::close_writer(const Error& error) {
  if (writer_) writer_->close(error);
}

void Acknowledger::skip_log(Lsn start_lsn) {
  close_writer({ErrorCode::kUnavailable, "a newer writer session replaced this one"});
  skipped_end_lsn_ = get_durable_end_lsn();
  const bool has_earlier_gap =
      context_.log
          .find_gap(
              {std::max(skipped_range_.begin_lsn, slots_.get_floor_lsn()), skipped_range_.end_lsn})
          .has_value();
  skipped_range_ = {has_earlier_gap ? skipped_range_.begin_lsn : context_.log.get_end_lsn(),
                    start_lsn};
  context_.skip_log(start_lsn);
  tail_ = LogQueue(start_lsn);
  context_.store.save();
}

void Acknowledger::remove_writer() {
  writer_ = nullptr;
  context_.log.drop_partial_record();
  tail_.truncate(context_.log.get_end_lsn());
}

void Acknowledger::store_log(Bytes data, Lsn previous_record_end_lsn, Lsn record_end_lsn) {
  retention_.record_boundary_step(previous_record_end_lsn, record_end_lsn);
  tail_.append(data);
  context_.log.find_head()->append(std::move(data), {record_end_lsn, context_.get_commit_lsn()});
}

/// A promotion needs every listed witness, so skipped log need not be here while another is listed.
/// Waiting for its backfill would pause commits when that other witness fails.
bool Acknowledger::protects_slot(const Slot& slot) const {
  if (slots_.can_take_over(slot)) return true;
  return !context_.metadata.configuration.mirrors.empty() && slots_.is_dependable(slot) &&
         !context_.log.find_gap({slot.flush_lsn, skipped_range_.begin_lsn}) &&
         !context_.log.find_gap(
             {std::max(slot.flush_lsn, skipped_range_.end_lsn), context_.get_commit_lsn()});
}

bool Acknowledger::may_acknowledge() const {
  const Configuration& configuration = context_.metadata.configuration;
  return (!configuration.require_replica && !kLogGapEndField.has_value(configuration)) ||
         (std::ranges::any_of(context_.metadata.slot_table.slots,
                              [this](const Slot& slot) { return protects_slot(slot); }) &&
          has_active_slot(context_.store.get_durable_slots()));
}

WriterProgress Acknowledger::compute_progress() {
  const LogPositions& head = context_.log.find_head()->get_positions();
  const Lsn limit_lsn =
      retention_.apply_policy(writer_ ? writer_->get_record_end_lsn() : head.write_lsn);
  if (may_acknowledge()) acknowledged_lsn_ = get_durable_end_lsn();
  return {acknowledged_lsn_, limit_lsn};
}

void Acknowledger::update() {
  const WriterProgress progress = compute_progress();
  if (!writer_) return;
  const uint64_t partial_bytes = writer_->get_write_lsn() - writer_->get_record_end_lsn();
  if (partial_bytes > retention_.get_limits().cap_bytes &&
      !has_space_past_cap(context_.device.get_usage())) {
    return writer_->close(
        {ErrorCode::kNoSpace,
         fmt::format("stream {}: the device is full after {} bytes of the record at lsn={}",
                     context_.get_name(), partial_bytes, writer_->get_record_end_lsn())});
  }
  if (writer_->raise_progress(progress)) writer_->notify_progress();
}

}  // namespace walwitness

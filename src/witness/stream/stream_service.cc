#include "witness/stream/stream_service.h"

#include <algorithm>

#include "base/logging.h"
#include "witness/stream/fencing.h"

namespace walwitness {
namespace {

/// A stream that has been idle for kIdleDelay acts on one tick per kIdleTickInterval.
constexpr Duration kIdleDelay = std::chrono::seconds(2);
constexpr Duration kIdleTickInterval = std::chrono::seconds(1);

}  // namespace

StreamService::StreamService(StreamContext context)
    : context_(context),
      forwarder_(context, {.on_progress = [this] { schedule_update(); },
                           .on_timeout = [this] { update(); },
                           .get_read_priority =
                               [this](const LogCursor& reader) {
                                 return slots_.get_read_priority(reader,
                                                                 retention_.get_limits().cap_bytes);
                               }}),
      start_time_(context.shard.loop.get_time()),
      tick_time_(start_time_) {
  context_.log.record_head_history();
  ++context_.device.stream_count;
  ++context_.device.host_stream_count;
  update();
  offloader_.handle_tick(retention_.get_limits());
  retention_.update_backfill();
  follower_.apply_revision();
}

StreamService::~StreamService() {
  --context_.device.stream_count;
  --context_.device.host_stream_count;
}

void StreamService::seal(const Error& error) {
  retention_.get_backfill().stop();
  acknowledger_.close_writer(error);
  if (advance_commit_lsn()) schedule_update();
}

void StreamService::close(const Error& error) {
  seal(error);
  forwarder_.close_readers(error);
}

void StreamService::apply_revision() {
  follower_.apply_revision();
  schedule_update();
  if (!context_.is_leaving()) return;
  seal({ErrorCode::kUnavailable, fmt::format("stream {}: witness {} is leaving",
                                             context_.get_name(), context_.shard.witness_name)});
}

Status StreamService::skip_log(Lsn start_lsn) {
  const Lsn end_lsn = context_.log.get_end_lsn();
  if (start_lsn <= end_lsn) return {};
  const size_t run_count = context_.metadata.runs.archives.size();
  // The backfill needs the other witnesses, and the other half of the runs.
  if (context_.metadata.configuration.mirrors.empty() || start_lsn > kMaxStreamLsn ||
      run_count >= kMaxArchiveRunCount / 2) {
    return make_error(
        ErrorCode::kUnavailable,
        "stream {}: cannot skip from flush_lsn={} to start_lsn={} with mirror_count={} "
        "and run_count={}",
        context_.get_name(), end_lsn, start_lsn, context_.metadata.configuration.mirrors.size(),
        run_count);
  }
  log_info("stream {}: skipping from flush_lsn={} to start_lsn={}", context_.get_name(), end_lsn,
           start_lsn);
  acknowledger_.skip_log(start_lsn);
  follower_.request_table();
  retention_.update_backfill();
  return {};
}

void StreamService::fill_status(StreamStatus& status) const {
  reporter_.fill_status(status);
  offloader_.fill_status(status);
  status.flush_lsn = acknowledger_.get_durable_end_lsn();
  status.commit_lsn = std::min(status.commit_lsn, status.flush_lsn);
  if (context_.is_mirror()) status.slot_revision = follower_.get_durable_revision();
}

void StreamService::schedule_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  context_.shard.loop.defer(lifetime_.guard([this] {
    is_update_scheduled_ = false;
    update();
  }));
}

bool StreamService::advance_commit_lsn() {
  if (!context_.adapter.is_durable_log_committed()) return false;
  const Lsn end_lsn = context_.log.get_end_lsn();
  const Lsn commit_lsn =
      context_.is_sealed() ? end_lsn : context_.adapter.find_committed_lsn(end_lsn);
  if (commit_lsn <= context_.metadata.commit_lsn) return false;
  context_.metadata.commit_lsn = commit_lsn;
  return true;
}

void StreamService::update() {
  advance_commit_lsn();
  acknowledger_.update();
  forwarder_.update(retention_.get_limits(), offloader_.update(retention_.get_limits()));
  retention_.save_advanced_slots();
  follower_.handle_progress(retention_.get_limits().save_bytes);
}

void StreamService::handle_saved() {
  idle_time_ = context_.shard.loop.get_time();
  forwarder_.close_readers_without_slot();
  retention_.handle_saved();
  schedule_update();
}

bool StreamService::is_idle() const {
  return context_.get_commit_lsn() == idle_lsn_ &&
         std::ranges::all_of(context_.metadata.slot_table.slots, [this](const Slot& slot) {
           return slot.state == SlotState::kActive && slot.flush_lsn == idle_lsn_;
         });
}

void StreamService::handle_tick(TimePoint now) {
  if (acknowledger_.find_writer() || now - start_time_ >= Backfill::kMaxDeferral) {
    starting_count_.set_value(0);
  }
  if (const Lsn end_lsn = context_.log.get_end_lsn(); std::exchange(idle_lsn_, end_lsn) != end_lsn)
    idle_time_ = now;
  follower_.handle_tick(now);
  if (now - idle_time_ >= kIdleDelay && now - tick_time_ < kIdleTickInterval) return;
  if (!is_idle()) idle_time_ = now;
  const Duration elapsed = now - std::exchange(tick_time_, now);
  if (const LogAppender* writer = acknowledger_.find_writer()) {
    retention_.advance_throttle(writer->get_progress().limit_lsn, elapsed);
  }
  update();
  offloader_.handle_tick(retention_.get_limits());
  retention_.handle_tick(now);
  reporter_.sample_rates(now);
}

}  // namespace walwitness

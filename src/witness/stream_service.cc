#include "witness/stream_service.h"

#include <algorithm>

namespace walwitness {

StreamService::StreamService(StreamContext context)
    : context_(context),
      forwarder_(context, {.on_progress = [this] { schedule_update(); },
                           .on_timeout = [this] { update(); },
                           .get_read_priority =
                               [this](const LogCursor& reader) {
                                 return slots_.get_read_priority(reader,
                                                                 retention_.get_limits().cap_bytes);
                               }}),
      tick_time_(context.shard.loop.get_time()) {
  context_.log.record_head_history();
  ++context_.device.stream_count;
  ++context_.device.host_stream_count;
  update();
  if (!context_.is_sealed()) retention_.get_backfill().update();
}

StreamService::~StreamService() {
  --context_.device.stream_count;
  --context_.device.host_stream_count;
}

void StreamService::seal(const Error& error) {
  retention_.get_backfill().stop();
  acknowledger_.close_writer(error);
}

void StreamService::close(const Error& error) {
  seal(error);
  forwarder_.close_readers(error);
}

void StreamService::schedule_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  context_.shard.loop.defer(lifetime_.guard([this] {
    is_update_scheduled_ = false;
    update();
  }));
}

void StreamService::update() {
  if (context_.adapter.is_durable_log_committed()) {
    context_.metadata.commit_lsn =
        std::max(context_.metadata.commit_lsn, context_.log.get_end_lsn());
  }
  acknowledger_.update();
  forwarder_.update(retention_.get_limits());
  retention_.save_advanced_slots();
}

void StreamService::handle_saved() {
  forwarder_.close_readers_without_slot();
  retention_.handle_saved();
  schedule_update();
}

void StreamService::handle_tick(TimePoint now) {
  const Duration elapsed = now - std::exchange(tick_time_, now);
  if (const LogAppender* writer = acknowledger_.find_writer()) {
    retention_.advance_throttle(writer->get_progress().limit_lsn, elapsed);
  }
  update();
  retention_.handle_tick(now);
  reporter_.sample_rates(now);
}

}  // namespace walwitness

#include "journal/context.h"

#include <utility>

#include "base/logging.h"
#include "base/units.h"

namespace walwitness::journal {
namespace {

/// A read may take this many times stall_timeout, because a disk retries a weak sector for seconds.
constexpr int kReadTimeoutFactor = 3;

Status make_stall_error(const JournalOptions& options) {
  return make_error(ErrorCode::kUnavailable, "no write to {} has completed within stall_timeout={}",
                    options.directory, format_duration(options.stall_timeout));
}

void log_stall_change(const JournalOptions& options, const Status& progress) {
  if (progress) return log_info("journal {}: writes complete again", options.directory);
  log_error("journal: {}", progress.error().message);
}

}  // namespace

Context::Context(EventLoop& event_loop, JournalOptions journal_options,
                 const Limits& derived_limits, Catalog recovered_catalog, Sequencer& lane_sequencer,
                 std::shared_ptr<const Manifest> directory_lock)
    : loop(event_loop),
      options(std::move(journal_options)),
      limits(derived_limits),
      catalog(std::move(recovered_catalog)),
      sequencer(lane_sequencer),
      directory_lock_(std::move(directory_lock)) {}

void Context::schedule_maintenance() {
  if (std::exchange(is_maintenance_scheduled_, true) || is_opening_) return;
  loop.defer(guard([this] { run_maintenance(); }));
}

void Context::run_maintenance() {
  do {
    is_maintenance_scheduled_ = false;
    if (!has_failed_) on_maintenance();
  } while (is_opening_ && is_maintenance_scheduled_);
}

void Context::fail(const Error& error) {
  if (std::exchange(has_failed_, true)) return;
  sequencer.stop();
  log_error("journal {}: no further write is acknowledged: {}", options.directory, error);
  access_published([&](PublishedState& state) { state.failure = error; });
  on_failure(error);
}

void Context::detect_stall(Duration interval) {
  // A write that is seen for the first time may have just begun.
  if (std::exchange(was_write_running_, running_write_count_ > 0)) stall_duration_ += interval;
  const std::optional<uint64_t> sequence = sequencer.find_oldest_write();
  const bool is_same_write = std::exchange(oldest_sequence_, sequence) == sequence && sequence;
  lane_stall_duration_ = is_same_write ? lane_stall_duration_ + interval : Duration{};
  Status progress;
  if (const Duration duration = std::max(stall_duration_, lane_stall_duration_);
      duration > Duration{} && duration >= options.stall_timeout) {
    progress = make_stall_error(options);
    if (options.fails_on_stall) return fail({ErrorCode::kIoError, progress.error().message});
  }
  const Status previous = access_published(
      [&](PublishedState& state) { return std::exchange(state.progress, progress); });
  if (previous.has_value() != progress.has_value()) log_stall_change(options, progress);
}

void Context::detect_hung_read(Duration interval) {
  for (Duration& duration : read_durations_) duration += interval;
  const Duration timeout = kReadTimeoutFactor * std::max(options.stall_timeout, interval);
  // A move reads the device, which a transient error would then fail.
  read_failure_duration_ = read_check_status_ ? Duration{} : read_failure_duration_ + interval;
  Status progress = read_failure_duration_ > timeout ? read_check_status_ : Status();
  if (!read_durations_.empty() && read_durations_.front() > timeout) {
    progress = make_error(ErrorCode::kUnavailable, "a read of {} has not completed within {}",
                          options.directory, format_duration(timeout));
  }
  const Status previous = access_published(
      [&](PublishedState& state) { return std::exchange(state.read_progress, progress); });
  if (previous && !progress) log_error("journal: {}", progress.error().message);
  if (!previous && progress) log_info("journal {}: reads complete again", options.directory);
}

Task Context::track_read() {
  const auto entry = read_durations_.emplace(read_durations_.end());
  return [this, entry] { read_durations_.erase(entry); };
}

void Context::read_manifest(Callback<void> on_done) {
  run_blocking<void>(
      false,
      [weak_manifest = std::weak_ptr(directory_lock_)] {
        const auto manifest = weak_manifest.lock();
        return manifest ? manifest->check_device() : Status();
      },
      std::move(on_done));
}

void Context::check_device(Callback<void> on_done) {
  read_manifest([this, on_done = std::move(on_done)](const Status& status) {
    if (!status) fail(status.error());
    on_done(status);
  });
}

void Context::start_read_check() {
  if (std::exchange(is_read_check_running_, true)) return;
  read_manifest([this](const Status& status) {
    is_read_check_running_ = false;
    read_check_status_ = {};
    if (status) return;
    read_check_status_ = make_error(ErrorCode::kUnavailable, "a read of {} has failed: {}",
                                    options.directory, status.error().message);
  });
}

void Context::write_segment(SegmentId segment_id, uint64_t offset, Bytes blocks, Task on_written) {
  if (has_failed_) return;
  Segment& segment = catalog.get_segment(segment_id);
  segment.written_bytes = std::max<uint32_t>(segment.written_bytes, offset + blocks.size());
  add_to_statistic(&JournalStatistics::written_bytes, blocks.size());
  auto on_done = [this, segment_id, offset, on_written = std::move(on_written),
                  lock = directory_lock_](const Status& status) {
    record_write_completion();
    if (!status) fail(make_write_error(options.directory, segment_id, offset, status.error()));
    if (!has_failed_) on_written();
  };
  ++running_write_count_;
  if (is_opening_) return on_done(segment.file->write(offset, blocks.view()));
  loop.write_file(segment.file, offset, {std::move(blocks)}, guard(std::move(on_done)));
}

void pin_segment(Context& context, SegmentId segment_id) {
  ++context.catalog.get_segment(segment_id).pin_count;
}

void unpin_segment(Context& context, SegmentId segment_id) {
  Segment& segment = context.catalog.get_segment(segment_id);
  if (--segment.pin_count == 0 && segment.extent_count == 0) context.schedule_maintenance();
}

}  // namespace walwitness::journal

#include "journal/context.h"

#include <utility>

#include "base/logging.h"
#include "base/units.h"

namespace walwitness::journal {
namespace {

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
                 const Limits& derived_limits, Catalog recovered_catalog,
                 std::shared_ptr<void> directory_lock)
    : loop(event_loop),
      options(std::move(journal_options)),
      limits(derived_limits),
      catalog(std::move(recovered_catalog)),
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
  log_error("journal {}: no further write is acknowledged: {}", options.directory, error);
  access_published([&](PublishedState& state) { state.failure = error; });
  on_failure(error);
}

void Context::detect_stall(Duration interval) {
  if (running_write_count_ > 0) stall_duration_ += interval;
  Status progress;
  if (stall_duration_ > options.stall_timeout) {
    progress = make_stall_error(options);
    if (options.fails_on_stall) return fail({ErrorCode::kIoError, progress.error().message});
  }
  const Status previous = access_published(
      [&](PublishedState& state) { return std::exchange(state.progress, progress); });
  if (previous.has_value() != progress.has_value()) log_stall_change(options, progress);
}

Status Context::check_progress() const {
  bool is_new_stall = false;
  Status progress = access_published([&](PublishedState& state) {
    const bool is_blocked = state.blocking_write_time &&
                            loop.get_time() - *state.blocking_write_time >= options.stall_timeout;
    is_new_stall = is_blocked && !std::exchange(state.is_blocking_write_logged, true);
    return is_blocked ? make_stall_error(options) : state.progress;
  });
  if (is_new_stall) log_stall_change(options, progress);
  return progress;
}

void Context::write_segment(SegmentId segment_id, uint64_t offset, Bytes blocks, Task on_written,
                            bool is_blocking) {
  if (has_failed_) return;
  Segment& segment = catalog.get_segment(segment_id);
  segment.written_bytes = std::max<uint32_t>(segment.written_bytes, offset + blocks.size());
  add_to_statistic(&JournalStatistics::written_bytes, blocks.size());
  auto on_done = [this, segment_id, offset, on_written = std::move(on_written),
                  lock = directory_lock_](const Status& status) {
    record_write_completion();
    if (!status) {
      fail({ErrorCode::kIoError,
            fmt::format("cannot write {} at offset={}: {}",
                        get_segment_path(options.directory, segment_id), offset, status.error())});
    }
    if (!has_failed_) on_written();
  };
  ++running_write_count_;
  if (is_opening_) return on_done(segment.file->write(offset, blocks.view()));
  if (!is_blocking) {
    return loop.write_file(segment.file, offset, {std::move(blocks)}, guard(std::move(on_done)));
  }
  loop.defer(guard([this, file = segment.file, offset, blocks = std::move(blocks), on_done] {
    access_published([&](PublishedState& state) { state.blocking_write_time = loop.get_time(); });
    const Status status = file->write(offset, blocks.view());
    const bool was_logged = access_published([](PublishedState& state) {
      state.blocking_write_time.reset();
      return std::exchange(state.is_blocking_write_logged, false);
    });
    if (was_logged && status) log_stall_change(options, {});
    // Posted, so that the loop serves its other events between two writes.
    loop.post(guard([on_done, status] { on_done(status); }));
  }));
}

void pin_segment(Context& context, SegmentId segment_id) {
  ++context.catalog.get_segment(segment_id).pin_count;
}

void unpin_segment(Context& context, SegmentId segment_id) {
  Segment& segment = context.catalog.get_segment(segment_id);
  if (--segment.pin_count == 0 && segment.extent_count == 0) context.schedule_maintenance();
}

}  // namespace walwitness::journal

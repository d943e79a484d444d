#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "journal/catalog.h"
#include "journal/manifest.h"
#include "journal/sequencer.h"
#include "walwitness/lifetime.h"

namespace walwitness::journal {

/// What other threads may ask about a journal.
struct PublishedState {
  JournalStatistics statistics;
  std::optional<Error> failure;
  Status progress;
  Status read_progress;
  bool is_starving_readers = false;
};

/// What the components on the journal's loop share. They are destroyed together, and never invoke a
/// user's callback, so one Lifetime guards all their callbacks.
class Context {
 public:
  Context(EventLoop& event_loop, JournalOptions journal_options, const Limits& derived_limits,
          Catalog recovered_catalog, Sequencer& lane_sequencer,
          std::shared_ptr<const Manifest> directory_lock);

  EventLoop& loop;
  const JournalOptions options;
  const Limits limits;
  Catalog catalog;
  Sequencer& sequencer;
  /// See JournalSpace. Other threads read these.
  std::atomic<uint64_t> usable_bytes = 0;
  std::atomic<uint64_t> max_usable_bytes = 0;
  std::atomic<uint64_t> disk_bytes = 0;
  /// Starts whatever work is due.
  Task on_maintenance;
  std::function<void(const Error&)> on_failure;

  /// Until this call, run_blocking and write_segment block, and nothing runs later on the loop.
  void finish_opening() { is_opening_ = false; }
  bool is_opening() const { return is_opening_; }
  void schedule_maintenance();
  /// Runs on_maintenance until no more is scheduled.
  void run_maintenance();

  /// Ends all writes and acknowledgements.
  void fail(const Error& error);
  bool has_failed() const { return has_failed_; }
  /// Must be called every `interval`. Counting calls keeps a paused process from seeing a stall.
  void detect_stall(Duration interval);
  /// The same for reads.
  void detect_hung_read(Duration interval);
  /// Lets detect_hung_read see a read of the device, until the result is invoked.
  Task track_read();

  /// Runs `work` on a worker thread. With `is_mutation`, the directory stays locked until it ends,
  /// even if the journal is destroyed.
  template <typename T>
  void run_blocking(bool is_mutation, std::function<Result<T>()> work, Callback<T> on_done) {
    if (is_opening_) return on_done(work());
    auto result = std::make_shared<std::optional<Result<T>>>();
    if (is_mutation) ++running_write_count_;
    const Task end_tracking = is_mutation ? [this] { record_write_completion(); } : track_read();
    loop.run_blocking([result, work = std::move(work)] { *result = work(); },
                      guard([end_tracking, result, on_done = std::move(on_done),
                             lock = is_mutation ? directory_lock_ : nullptr] {
                        end_tracking();
                        on_done(std::move(**result));
                      }));
  }
  /// Follows a failed read. Fails the journal if the device reads nothing, rather than lacking a
  /// few sectors. `on_done` receives that error.
  void check_device(Callback<void> on_done);
  /// A device that reads nothing is reported like one whose reads hang, after the same timeout.
  /// The error can be transient, so this does not fail the journal.
  void start_read_check();
  /// Writes to a segment. Runs `on_written` unless this or an earlier operation failed the journal.
  void write_segment(SegmentId segment_id, uint64_t offset, Bytes blocks, Task on_written);

  /// Thread-safe.
  template <typename Function>
  auto guard(Function function) const {
    return lifetime_.guard(std::move(function));
  }
  /// Runs `function` on the published state, under its lock. Thread-safe.
  template <typename Function>
  auto access_published(Function function) const {
    const std::lock_guard lock(published_mutex_);
    return function(published_);
  }
  void add_to_statistic(uint64_t JournalStatistics::* counter, uint64_t amount) const {
    access_published([&](PublishedState& state) { state.statistics.*counter += amount; });
  }

 private:
  void record_write_completion() {
    --running_write_count_;
    was_write_running_ = false;
    stall_duration_ = {};
  }

  void read_manifest(Callback<void> on_done);

  std::shared_ptr<const Manifest> directory_lock_;
  size_t running_write_count_ = 0;
  /// A write was running at the last detect_stall, and none has completed since.
  bool was_write_running_ = false;
  Duration stall_duration_{};
  /// The lanes' oldest write at the last detect_stall, and for how long it has been that.
  std::optional<uint64_t> oldest_sequence_;
  Duration lane_stall_duration_{};
  /// For how long detect_hung_read has seen each running read, the oldest first.
  std::list<Duration> read_durations_;
  Status read_check_status_;
  Duration read_failure_duration_{};
  bool is_read_check_running_ = false;
  bool is_opening_ = true;
  bool is_maintenance_scheduled_ = false;
  bool has_failed_ = false;
  mutable std::mutex published_mutex_;
  mutable PublishedState published_;
  Lifetime lifetime_;
};

/// A pinned segment is not recycled.
void pin_segment(Context& context, SegmentId segment_id);
void unpin_segment(Context& context, SegmentId segment_id);

}  // namespace walwitness::journal

#pragma once

#include <atomic>
#include <mutex>

#include "journal/batch.h"
#include "journal/head_table.h"
#include "journal/watermark_file.h"
#include "journal/write_queue.h"

namespace walwitness::journal {

/// Gives each batch of each lane a location and the next sequence, forms the groups for
/// GroupWriter, and passes the durable batches to the journal's loop. Lanes do not wait for that
/// loop. Thread-safe; the lock is never held during I/O or a copy of payloads.
class Sequencer {
 public:
  struct Progress {
    uint64_t durable_sequence = 0;
    /// The groups that have started.
    uint64_t group_count = 0;
    /// Set while a group is written: the time shortly before its expected end. With `is_alone`, it
    /// is the maximum while a group is about to start.
    std::optional<TimePoint> staging_deadline;
    /// The lanes that had batches in the last durable group, or after it.
    size_t active_lane_count = 0;
    /// The size of the last group that has started.
    uint64_t last_group_bytes = 0;
    /// The calling lane is the only one in `active_lane_count`.
    bool is_alone = false;
  };
  struct Group {
    std::vector<SegmentWrite> writes;
    /// Keeps the directory locked until the writes have ended.
    std::shared_ptr<void> directory_lock;
    /// The caller runs these after it has started the writes.
    std::vector<Task> lane_wakeups;
  };
  /// Asks the journal's loop to call take_batches. Called under the lock, on any thread.
  using ChangeHandler = Task;
  /// Fills a batch of at most `free_bytes`.
  using Stager = std::function<const Batch&(uint64_t free_bytes, Admission admission)>;

  Sequencer(const Limits& limits, WatermarkFile watermark_file,
            std::shared_ptr<void> directory_lock);

  // For lanes.

  /// `wake_lane` is called on any thread, possibly under the lock: after each group while the lane
  /// has a batch that is not durable, and as the next two methods say.
  void add_lane(size_t lane_index, Task wake_lane);
  /// Returns nullopt if nothing more may be acknowledged. With `has_mutations`, the lane is woken
  /// after the current group.
  std::optional<Progress> get_progress(size_t lane_index, bool has_mutations);
  /// Reserves space for a new batch, which the lane must seal and place. Returns nullopt if `stage`
  /// left it empty or was not called, and then wakes the lane once another attempt may have another
  /// result.
  std::optional<Reservation> reserve_batch(size_t lane_index, size_t head_index,
                                           const Stager& stage);
  /// Returns the sequence of the batch, and wakes the writer if it is idle. A batch gets its
  /// sequence only now, so that a lane which is preempted while it seals delays no other.
  uint64_t place_batch(size_t lane_index, const Reservation& reservation, SealedBatch sealed);

  // For GroupWriter.

  /// Unless the result has no writes, the caller must do them and then call finish_group.
  Group start_group(TimePoint now);
  /// Also starts the next group.
  Group finish_group(TimePoint now);
  void report_failure(const Error& error);

  // For the journal's loop.

  void start(const Watermark& watermark, ChangeHandler on_change, Task wake_writer);
  /// Ends all placements and acknowledgements.
  void stop();
  /// Also releases the files and the handler.
  void close();
  std::optional<Error> get_failure() const;
  /// Returns the durable batches since the previous call. Unless
  /// there is none, the caller must call again soon: only a change of heads or a failure is
  /// reported.
  std::vector<DurableBatch> take_batches();
  /// Reports the next durable batch, although the journal's loop polls.
  void expedite();
  /// Runs `function` on the heads, under the lock.
  template <typename Function>
  auto access_heads(Function function) {
    const std::lock_guard lock(mutex_);
    return function(heads_);
  }
  /// See HeadTable::update_supply. Wakes the lanes that wait.
  void update_supply(std::vector<Head> new_successors, uint64_t other_available_count,
                     uint64_t short_lived_count);
  /// Keeps lanes from writing until `resume`. Fails unless take_batches has returned every batch.
  bool try_pause();
  /// Returns true if a lane was waiting.
  bool resume();

  // For any thread.

  /// Takes no lock.
  bool is_short_of_space() const { return is_short_of_space_.load(std::memory_order_relaxed); }
  uint64_t get_last_sequence() const;
  /// Returns the oldest batch that is being written.
  std::optional<uint64_t> find_oldest_write() const;
  Watermark get_watermark() const;
  void add_statistics(JournalStatistics& statistics) const;

 private:
  struct LaneState {
    Task wake;
    uint64_t last_sequence = 0;
    bool is_waiting = false;
    /// It counts in `active_lane_count_`.
    bool is_active = false;
  };

  Group form_group(TimePoint now);
  void report_change();
  bool wake_lanes();

  mutable std::mutex mutex_;
  HeadTable heads_;
  WatermarkFile watermark_file_;
  std::shared_ptr<void> directory_lock_;
  ChangeHandler on_change_;
  /// Constant once lanes run.
  Task wake_writer_;
  bool is_writer_woken_ = false;
  Incarnation incarnation_;
  std::vector<LaneState> lanes_;
  uint64_t last_sequence_ = 0;
  uint64_t durable_sequence_ = 0;
  WriteQueue queue_;
  uint64_t group_count_ = 0;
  TimePoint group_start_time_;
  uint64_t group_bytes_ = 0;
  /// A moving average.
  Duration group_duration_{};
  size_t active_lane_count_ = 0;
  std::vector<DurableBatch> durable_batches_;
  JournalStatistics statistics_;
  std::optional<Error> failure_;
  std::atomic<bool> is_short_of_space_ = false;
  bool is_running_ = false;
  bool is_paused_ = false;
  bool is_journal_polling_ = false;
  bool is_change_reported_ = false;
};

}  // namespace walwitness::journal

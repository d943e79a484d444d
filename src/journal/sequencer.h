#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "journal/batch.h"
#include "journal/head_table.h"
#include "journal/watermark_file.h"

namespace walwitness::journal {

/// What the catalog needs to know about a durable batch.
struct DurableBatch {
  SegmentId segment_id = kNoSegment;
  BatchHeader header;
  std::vector<Entry> entries;
  /// The payloads of the metadata parts, concatenated.
  std::string metadata;
  Duration write_latency{};
  /// How long the batch's oldest bytes can have been on this host.
  Duration commit_latency{};
};

/// Gives each batch of each lane a location and the next sequence, and passes the durable batches
/// to the journal's loop in that order. Lanes write and acknowledge without waiting for each other
/// or for that loop. Thread-safe; the lock is never held during I/O or a copy of payloads.
class Sequencer {
 public:
  struct Placement {
    SegmentId segment_id = kNoSegment;
    std::shared_ptr<File> file;
    BatchHeader header;
    /// Keeps the directory locked until the write has ended.
    std::shared_ptr<void> directory_lock;
  };
  /// Asks the journal's loop to call take_batches. Called under the lock, on any thread.
  using ChangeHandler = Task;
  /// Fills a batch of at most `capacity_bytes`.
  using Stager = std::function<const Batch&(uint64_t capacity_bytes, Admission admission)>;

  Sequencer(const Limits& limits, WatermarkFile watermark_file,
            std::shared_ptr<void> directory_lock);

  // For lanes.

  /// Returns nullopt if `stage` left the batch empty or was not called. Then calls `wake_lane`,
  /// under the lock and on any thread, once another attempt may have another result.
  std::optional<Placement> place_batch(size_t lane_index, size_t head_index, const Stager& stage,
                                       const Task& wake_lane);
  /// Returns true if the batch may be acknowledged.
  bool finish_batch(size_t lane_index, DurableBatch batch);
  void report_failure(const Error& error);

  // For the journal's loop.

  void start(const Watermark& watermark, ChangeHandler on_change);
  /// Ends all placements and acknowledgements.
  void stop();
  /// Also releases the files and the handler.
  void close();
  std::optional<Error> get_failure() const;
  /// Returns the durable batches that follow those of the previous call without a gap. Unless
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
  void update_supply(std::vector<Head> new_successors, uint64_t other_available_count);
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
  /// Has incarnation 0, which matches no journal, while a write is behind an acknowledged one.
  Watermark get_watermark() const;
  void add_statistics(JournalStatistics& statistics) const;

 private:
  struct LaneState {
    /// The batch that is being written, or 0.
    uint64_t writing_sequence = 0;
    uint64_t durable_sequence = 0;
    Task wake;
  };

  /// Returns the last sequence up to which every batch is durable.
  uint64_t get_durable_sequence() const;
  void report_change();
  bool wake_lanes();

  const uint64_t max_batch_bytes_;
  mutable std::mutex mutex_;
  HeadTable heads_;
  WatermarkFile watermark_file_;
  std::shared_ptr<void> directory_lock_;
  ChangeHandler on_change_;
  Incarnation incarnation_;
  std::vector<LaneState> lanes_;
  uint64_t last_sequence_ = 0;
  uint64_t taken_sequence_ = 0;
  uint64_t writing_bytes_ = 0;
  std::map<uint64_t, DurableBatch> durable_batches_;
  JournalStatistics statistics_;
  std::optional<Error> failure_;
  std::atomic<bool> is_short_of_space_ = false;
  bool is_running_ = false;
  bool is_paused_ = false;
  bool is_journal_polling_ = false;
  bool is_change_reported_ = false;
};

}  // namespace walwitness::journal

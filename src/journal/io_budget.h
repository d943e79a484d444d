#pragma once

#include <deque>
#include <map>
#include <optional>

#include "journal/format.h"

namespace walwitness::journal {

/// One sequential user of background I/O.
struct Consumer {
  /// Readers of one log use the cursors below these two.
  static constexpr uint32_t kCompactionCursor = 100;
  static constexpr uint32_t kScrubCursor = 101;

  LogId log_id;
  uint32_t cursor = 0;
  friend auto operator<=>(const Consumer&, const Consumer&) = default;
};

/// Schedules reads and compaction around appends, round-robin among consumers.
///
/// Without recent appends only the queue depth is limited. Otherwise an operation starts when
/// either of two token buckets allows it, at the lowest queue depth that sustains their rates.
/// - The floor gets a multiple of the bytes appended to each consumer's log, and is charged what
///   consumers need, so that each gains on its log. The multiple falls, as far as
///   min_catch_up_ratio, while commits are slowed much.
/// - The surplus gets a rate that falls while commits are slowed at all, and is charged what an
///   operation costs the device.
class IoBudget {
 public:
  /// Starts the I/O, and calls its argument when that has ended.
  using Operation = std::function<void(Task on_finished)>;

  IoBudget(EventLoop& loop, double min_catch_up_ratio);

  /// `cost_bytes` is the part of `size` that consumers need. May start the operation at once.
  void submit(Consumer consumer, uint64_t size, uint64_t cost_bytes, Operation operation);
  /// Gives `consumer` its share of the floor for a while.
  void record_activity(Consumer consumer);
  /// Returns the size of the reads to submit, a power of two.
  uint64_t get_read_bytes() const;
  /// Returns true if one read per batch is too little for the floor, so the loop must be able to
  /// start reads while a batch is being written.
  bool needs_continuous_reads() const;
  uint64_t get_queued_bytes() const { return queued_bytes_; }

  /// Returns the value to pass to finish_batch.
  uint64_t begin_batch();
  void record_append(LogId log_id, uint64_t size);
  void finish_batch(uint64_t marker, Duration latency);
  /// Returns true if a batch is in flight, or ended within `duration`.
  bool has_recent_batch(Duration duration) const;

 private:
  struct QueuedOperation {
    uint64_t size;
    uint64_t cost_bytes;
    Operation start;
  };

  void start_operations();
  /// Ignores finished batches without log bytes, because a catch-up causes those by saving its
  /// slot.
  bool has_recent_append() const;
  bool has_free_depth(bool is_idle) const;
  double get_surplus_bytes_per_batch() const;
  void refill_surplus();
  void adapt_rate(TimePoint now);

  EventLoop& loop_;
  std::map<Consumer, std::deque<QueuedOperation>> queues_;
  Consumer last_consumer_;
  std::map<Consumer, TimePoint> activity_times_;
  uint64_t queued_bytes_ = 0;
  uint64_t running_count_ = 0;
  uint64_t running_bytes_ = 0;
  uint64_t finished_count_ = 0;

  const double min_catch_up_ratio_;
  double catch_up_ratio_ = min_catch_up_ratio_;
  double floor_tokens_ = 0;
  /// What the floor got since the last batch, and on average for each batch.
  double new_floor_tokens_ = 0;
  double mean_floor_tokens_ = 0;
  double surplus_tokens_ = 0;
  double bytes_per_second_;
  TimePoint refill_time_;
  uint64_t batches_in_flight_ = 0;
  TimePoint last_batch_time_;
  std::optional<TimePoint> last_append_time_;
  /// Mean latency of the batches that ran without background I/O.
  double undisturbed_latency_ns_ = 0;
  struct {
    TimePoint start_time;
    double latency_sum_ns = 0;
    uint64_t batch_count = 0;
    bool was_disturbed = false;
    bool was_throttled = false;
  } window_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness::journal

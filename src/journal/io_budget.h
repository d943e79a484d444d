#pragma once

#include <deque>
#include <map>

#include "journal/background_rate.h"
#include "journal/format.h"

namespace walwitness::journal {

/// One sequential user of background I/O.
struct Consumer {
  /// Readers of one log use the cursors below these two.
  static constexpr uint32_t kCompactionCursor = 100;
  static constexpr uint32_t kScrubCursor = 101;

  /// The log on whose appends the consumer must gain.
  LogId target_log_id;
  uint32_t cursor = 0;
  /// The log that it reads, to which `cursor` belongs.
  LogId source_log_id;
  bool is_log_reader() const { return cursor < kCompactionCursor; }
  friend auto operator<=>(const Consumer&, const Consumer&) = default;
};

/// Stands for compaction, which has one priority for all logs.
inline constexpr LogId kCompactionLogId{UINT64_MAX};

/// Schedules reads and compaction around appends, round-robin among consumers.
///
/// Without recent appends, and for ReadPriority::kForeground, only the queue depth is limited.
/// Otherwise an operation starts when the token bucket of BackgroundRate allows it, at the lowest
/// queue depth that sustains that rate. A reader with ReadPriority::kGuaranteed has a second
/// bucket, which gets min_catch_up_ratio times what its target log appends.
class IoBudget {
 public:
  /// Starts the I/O, and calls its argument when that has ended.
  using Operation = std::function<void(Task on_finished)>;

  IoBudget(EventLoop& loop, const JournalOptions& options);

  /// Identifies a submitted operation.
  struct Ticket {
    Consumer consumer;
    uint64_t number = 0;
  };

  /// `cost_bytes` is the part of `size` that consumers need. May start the operation at once.
  Ticket submit(Consumer consumer, uint64_t size, uint64_t cost_bytes, Operation operation);
  /// `waiter` needs the result of the operation of `ticket`. If that is still queued, and the
  /// waiter has a higher priority or more floor tokens, it moves to the waiter's queue, and may
  /// start at once.
  void inherit_priority(Ticket& ticket, Consumer waiter);
  /// Applies `priority` to the consumer's operations for a while, also to the queued ones.
  void record_reader(Consumer consumer, ReadPriority priority);
  /// `consumer` has received `size` bytes of its log, from the device or from a cache.
  void record_delivery(Consumer consumer, uint64_t size);
  /// Returns the size of the reads to submit, a power of two.
  uint64_t get_read_bytes(Consumer consumer) const;
  uint64_t get_queued_bytes() const { return queued_bytes_; }
  /// Returns true if the pacing keeps readers from gaining on their logs.
  bool is_starving_readers() const { return has_recent_append() && rate_.is_starving_readers(); }

  void record_append(LogId log_id, uint64_t size);
  /// Follows the batch's appends.
  void record_batch(Duration commit_latency);
  bool has_recent_batch(Duration duration) const;

 private:
  struct QueuedOperation {
    uint64_t size;
    uint64_t cost_bytes;
    Operation start;
    uint64_t number;
  };
  struct Reader {
    ReadPriority priority = ReadPriority::kBackground;
    TimePoint time;
    double floor_tokens = 0;
  };
  using Queues = std::map<Consumer, std::deque<QueuedOperation>>;

  /// Returns the priority and the floor tokens.
  std::pair<ReadPriority, double> get_rank(Consumer consumer) const;
  void start_operations();
  /// Returns the next consumer that may start an operation, and charges that operation.
  Queues::iterator admit_operation();
  /// Ignores batches without log bytes, because a catch-up causes those by saving its slot.
  bool has_recent_append() const;
  void refill_tokens();

  EventLoop& loop_;
  const double min_catch_up_ratio_;
  BackgroundRate rate_;
  Queues queues_;
  Consumer last_consumer_;
  std::map<Consumer, Reader> readers_;
  uint64_t submitted_count_ = 0;
  uint64_t queued_bytes_ = 0;
  uint64_t running_count_ = 0;
  uint64_t running_bytes_ = 0;
  /// The part of running_bytes_ that has ReadPriority::kForeground.
  uint64_t foreground_bytes_ = 0;
  double tokens_ = 0;
  TimePoint refill_time_;
  std::optional<TimePoint> last_batch_time_;
  std::optional<TimePoint> last_append_time_;
  BackgroundRate::Window window_;
  TimePoint window_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness::journal

#pragma once

#include "journal/io_budget.h"
#include "journal/journal_log.h"
#include "journal/segment_pool.h"
#include "journal/watermark_file.h"

namespace walwitness::journal {

/// Writes batches to the head segment whenever a write slot is free, and acknowledges them in
/// order.
class BatchWriter {
 public:
  BatchWriter(Context& context, BatchQueue& queue, SegmentPool& pool, IoBudget& budget,
              WatermarkFile watermark_file);

  /// Publishes the watermark of the recovered journal. Call it before the first write.
  void start();
  /// Starts as many writes as the slots, the free space and the queued mutations allow.
  void write_batches();
  /// Writes lazy mutations unless another batch does so soon.
  void schedule_lazy_write();
  SegmentId get_head_segment_id() const { return head_.segment_id; }

 private:
  struct Head {
    SegmentId segment_id = kNoSegment;
    uint64_t offset = 0;
    uint64_t index_entry_count = 0;
  };
  struct Write {
    std::unique_ptr<Batch> batch;
    SegmentId segment_id = kNoSegment;
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t sequence = 0;
    TimePoint start_time;
    uint64_t budget_marker = 0;
    /// Set on completion.
    std::optional<Duration> latency;
    bool is_last_of_segment = false;
  };

  /// Returns false if there is no segment to write to.
  bool open_batch();
  /// Returns false if no slot is free or there is nothing to write.
  bool write_open_batch();
  bool is_blocking() const;
  uint64_t get_head_room() const;
  Buffer take_buffer();
  void submit_write(std::unique_ptr<Batch> batch);
  void handle_completion(uint64_t sequence);
  /// Applies a durable batch to the catalog, and acknowledges it.
  void acknowledge(const Write& write);
  void handle_lazy_timeout();

  Context& context_;
  BatchQueue& queue_;
  SegmentPool& pool_;
  IoBudget& budget_;
  WatermarkFile watermark_file_;
  Head head_;
  bool is_batch_open_ = false;
  std::deque<Write> writes_;
  uint64_t submitted_sequence_ = 0;
  uint64_t durable_sequence_ = 0;
  std::vector<Buffer> spare_buffers_;
  std::vector<Entry> entry_table_;
  /// submitted_sequence_ when the lazy timer was started.
  uint64_t lazy_sequence_ = 0;
  std::unique_ptr<Timer> lazy_timer_;
};

}  // namespace walwitness::journal

#pragma once

#include "journal/manifest.h"
#include "journal/segment_pool.h"

namespace walwitness::journal {

/// Writes the catalog's changes to the manifest, one record at a time.
class Checkpointer {
 public:
  Checkpointer(Context& context, SegmentPool& pool, std::shared_ptr<Manifest> manifest);

  /// Starts a checkpoint if the pool or a request needs one.
  void run_maintenance();
  /// Makes the manifest cover the batches that are durable now, so that their loss is detectable
  /// without a later batch or a watermark. Then runs `on_done` if it is set.
  void request_checkpoint(Task on_done = {});
  /// Writes a checkpoint even if no batch is new, for a change to the JournalRecord.
  void force_checkpoint();
  /// Requires that none is running.
  void start_checkpoint();

 private:
  using RecordPointer = std::shared_ptr<const ManifestRecord>;

  /// Gives free segments to the manifest if it has outgrown its share of the capacity, or if
  /// `is_file_system_full`.
  void write_snapshot(const RecordPointer& snapshot, bool is_file_system_full);
  void rewrite_manifest(const RecordPointer& snapshot,
                        const std::vector<std::string>& evicted_paths, uint64_t preferred_bytes);
  void finish_checkpoint(const Status& status);

  Context& context_;
  SegmentPool& pool_;
  /// Belongs to the worker thread while a checkpoint is running.
  std::shared_ptr<Manifest> manifest_;
  uint64_t counted_bytes_ = 0;
  bool is_running_ = false;
  bool is_forced_ = false;
  /// The last batch that a started checkpoint covers, and the last that a request asked for.
  uint64_t covered_sequence_ = 0;
  uint64_t requested_sequence_ = 0;
  std::vector<Task> waiters_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace walwitness::journal

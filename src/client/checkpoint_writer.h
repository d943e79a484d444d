#pragma once

#include "client/checkpoint_directory.h"

namespace walwitness {

/// Writes one checkpoint of a running database: one chunk per loop iteration, and one write at a
/// time. After each write it leaves the device idle for as long as the write took.
class CheckpointWriter {
 public:
  /// `on_done` receives the size of the durable checkpoint, and may destroy the writer.
  CheckpointWriter(EventLoop& loop, CheckpointDirectory& directory, CheckpointEncoder encoder,
                   size_t part_bytes, Callback<uint64_t> on_done);

  /// Omits the idle time, because commits are about to wait for the log space that this frees.
  void disable_pacing() { is_paced_ = false; }
  /// Rises while the checkpoint makes progress.
  uint64_t get_part_count() const { return part_count_; }

 private:
  void write_part();
  void finish(const Status& status);

  EventLoop& loop_;
  CheckpointEncoder encoder_;
  CheckpointFile file_;
  const size_t part_bytes_;
  Callback<uint64_t> on_done_;
  bool is_paced_ = true;
  uint64_t part_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness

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

  /// After each part, the writer waits for `factor` times as long as the part took. Starts at 1.
  void set_idle_factor(int factor) { idle_factor_ = factor; }
  /// Rises while the checkpoint makes progress.
  uint64_t get_part_count() const { return part_count_; }
  uint64_t get_written_bytes() const { return file_.get_size() - file_.get_buffered_bytes(); }

 private:
  void write_part();
  void finish(const Status& status);

  EventLoop& loop_;
  CheckpointEncoder encoder_;
  CheckpointFile file_;
  const size_t part_bytes_;
  Callback<uint64_t> on_done_;
  int idle_factor_ = 1;
  uint64_t part_count_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness

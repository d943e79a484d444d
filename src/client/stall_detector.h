#pragma once

#include <optional>
#include <string>

#include "walwitness/log_writer.h"

namespace walwitness {

struct StallSample {
  Lsn write_lsn;
  Lsn flush_lsn;
  /// The log has no space for a further record.
  bool is_log_full = false;
  /// The log starts below the checkpoint, because a replica needs it.
  bool is_log_retained = false;
  /// The parts that the running checkpoint has encoded. nullopt if none runs.
  std::optional<uint64_t> checkpoint_part_count;
  /// Why the last attempt at a checkpoint that is still due failed.
  std::optional<Error> checkpoint_error;
};

/// Decides from periodic samples whether a node's own storage has stopped making progress. It
/// counts samples, so a process that was paused sees no stall. Performs no I/O.
class StallDetector {
 public:
  /// A stall is reported once this many consecutive samples show the same cause.
  static constexpr int kSampleCount = 5;

  void record_sample(StallSample sample);

  PrimaryStall get_stall() const {
    return sample_count_ == kSampleCount ? cause_ : PrimaryStall::kNone;
  }
  /// Empty unless the last sample showed a failed or hanging write, which need not block commits.
  const std::string& get_disk_problem() const { return disk_problem_; }

 private:
  StallSample previous_;
  PrimaryStall cause_ = PrimaryStall::kNone;
  int sample_count_ = 0;
  std::string disk_problem_;
};

}  // namespace walwitness

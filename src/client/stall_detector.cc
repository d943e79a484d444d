#include "client/stall_detector.h"

#include <algorithm>
#include <utility>

namespace walwitness {

void StallDetector::record_sample(StallSample sample) {
  const bool is_log_blocked = sample.write_lsn > sample.flush_lsn &&
                              previous_.write_lsn > previous_.flush_lsn &&
                              sample.flush_lsn == previous_.flush_lsn;
  const bool is_checkpoint_running = sample.checkpoint_part_count.has_value();
  const bool is_checkpoint_blocked =
      sample.checkpoint_error ||
      (is_checkpoint_running && sample.checkpoint_part_count == previous_.checkpoint_part_count);

  disk_problem_.clear();
  if (sample.checkpoint_error) {
    disk_problem_ = fmt::format("cannot write a checkpoint: {}", *sample.checkpoint_error);
  } else if (is_log_blocked) {
    disk_problem_ = fmt::format("the log is not written past flush_lsn={}", sample.flush_lsn);
  } else if (is_checkpoint_blocked) {
    disk_problem_ = "a write of the checkpoint does not complete";
  }

  PrimaryStall cause = PrimaryStall::kNone;
  if (sample.is_log_full && sample.is_log_retained) {
    cause = PrimaryStall::kRetention;
  } else if (is_checkpoint_blocked ? sample.is_log_full || is_log_blocked
                                   : is_log_blocked && !is_checkpoint_running) {
    // A checkpoint that advances is excluded, because it frees the space that the log waits for.
    cause = PrimaryStall::kDisk;
  }
  const bool is_same_cause = std::exchange(cause_, cause) == cause;
  sample_count_ = is_same_cause ? std::min(sample_count_ + 1, kSampleCount) : 1;
  previous_ = std::move(sample);
}

}  // namespace walwitness

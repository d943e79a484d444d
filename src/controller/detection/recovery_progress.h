#pragma once

#include "protocol/status_messages.h"

namespace walwitness {

/// Tells from successive statuses whether a node that does not serve yet is advancing.
class RecoveryProgress {
 public:
  /// Returns true if the node has replayed or worked since the previous status.
  bool record_status(const DatabaseStatus& status) {
    const Lsn replay_lsn = std::exchange(replay_lsn_, status.replay_lsn);
    const uint64_t work_count = std::exchange(work_count_, status.recovery_work_count);
    // A single sample can catch a waiting node between two retries.
    return replay_lsn_ > replay_lsn ||
           (work_count != 0 && work_count_ != 0 && work_count_ != work_count);
  }

 private:
  Lsn replay_lsn_;
  uint64_t work_count_ = 0;
};

}  // namespace walwitness

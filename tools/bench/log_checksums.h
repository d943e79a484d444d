#pragma once

#include <deque>
#include <mutex>
#include <string_view>

#include "walwitness/types.h"

namespace walwitness::bench {

/// The CRC-32C of a log's prefixes, with which replicas verify a log that is expensive to generate
/// again. One thread appends, and any thread verifies.
class LogChecksums {
 public:
  struct Prefix {
    uint64_t byte_count = 0;
    uint32_t checksum = 0;
  };
  /// What one replica has received.
  struct Cursor {
    Prefix prefix;
    size_t checkpoint_index = 0;
  };

  /// Call it before `data` is sent.
  void append_log(std::string_view data);
  /// Advances `cursor` over `data`. A wrong byte yields false at the next checkpoint or at the end
  /// of the log, whichever comes first.
  bool verify_log(Cursor& cursor, std::string_view data) const;

 private:
  mutable std::mutex mutex_;
  std::deque<Prefix> checkpoints_;
  Prefix whole_log_;
};

}  // namespace walwitness::bench

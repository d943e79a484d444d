#include "tools/bench/log_checksums.h"

#include "base/checksum.h"

namespace walwitness::bench {
namespace {

constexpr uint64_t kMinCheckpointDistance = 256 * kKiB;

LogChecksums::Prefix extend_prefix(LogChecksums::Prefix prefix, std::string_view data) {
  return {prefix.byte_count + data.size(), compute_checksum(data, prefix.checksum)};
}

}  // namespace

void LogChecksums::append_log(std::string_view data) {
  const Prefix whole_log = extend_prefix(whole_log_, data);
  const std::lock_guard lock(mutex_);
  whole_log_ = whole_log;
  const uint64_t previous_bytes = checkpoints_.empty() ? 0 : checkpoints_.back().byte_count;
  if (whole_log.byte_count - previous_bytes >= kMinCheckpointDistance) {
    checkpoints_.push_back(whole_log);
  }
}

bool LogChecksums::verify_log(Cursor& cursor, std::string_view data) const {
  Prefix& received = cursor.prefix;
  bool is_valid = true;
  while (!data.empty()) {
    std::unique_lock lock(mutex_);
    const bool is_checkpoint = cursor.checkpoint_index < checkpoints_.size();
    const Prefix expected = is_checkpoint ? checkpoints_[cursor.checkpoint_index] : whole_log_;
    lock.unlock();
    if (received.byte_count >= expected.byte_count) {
      received = extend_prefix(received, data);
      return false;
    }
    const std::string_view part = data.substr(0, expected.byte_count - received.byte_count);
    received = extend_prefix(received, part);
    data.remove_prefix(part.size());
    if (received.byte_count < expected.byte_count) break;
    is_valid &= received.checksum == expected.checksum;
    cursor.checkpoint_index += is_checkpoint;
  }
  return is_valid;
}

}  // namespace walwitness::bench

#include "protocol/client_limits.h"

#include <algorithm>

#include "base/units.h"

namespace walwitness {
namespace {

/// For the journal's files, the event loops and the registry, unless the limit is very low.
constexpr size_t kReservedDescriptorCount = 256;
constexpr size_t kMinConnectionCount = 4;

}  // namespace

size_t get_connection_limit(const EventLoop& loop, size_t max_count, size_t divisor) {
  const size_t limit = loop.get_descriptor_limit();
  const size_t spare_count = limit - std::min(kReservedDescriptorCount, limit / 4 * 3);
  return std::min(max_count, std::max(spare_count / divisor, kMinConnectionCount));
}

void ClientMemory::set_usage(uint64_t client_id, size_t byte_count) {
  const auto entry = usage_.find(client_id);
  total_bytes_ += byte_count - (entry == usage_.end() ? 0 : entry->second);
  if (byte_count > 0) {
    usage_[client_id] = byte_count;
  } else if (entry != usage_.end()) {
    usage_.erase(entry);
  }
}

std::optional<uint64_t> ClientMemory::find_excess_client() const {
  if (total_bytes_ <= limit_bytes_) return std::nullopt;
  const auto largest = std::ranges::max_element(
      usage_, {}, [](const auto& entry) { return std::pair(entry.second, entry.first); });
  const bool is_alone = total_bytes_ - largest->second <= limit_bytes_ / 16;
  return is_alone ? std::nullopt : std::optional(largest->first);
}

Error ClientMemory::make_limit_error() const {
  return {ErrorCode::kLimitExceeded,
          fmt::format("clients hold more than {} of memory, and this one holds the most",
                      format_size(limit_bytes_))};
}

}  // namespace walwitness

#include "io/address_cache.h"

#include <future>
#include <map>
#include <mutex>
#include <optional>

namespace walwitness {
namespace {

using Addresses = Result<std::vector<SocketAddress>>;
using Clock = std::chrono::steady_clock;

/// A lookup that takes longer ends in the background, and serves later connections.
constexpr auto kMaxWaitDuration = std::chrono::milliseconds(100);
constexpr auto kMinLookupInterval = std::chrono::seconds(1);

struct Entry {
  /// The last result of the earlier lookups.
  std::optional<Addresses> previous;
  std::shared_future<Addresses> lookup;
  Clock::time_point lookup_time;

  bool is_lookup_finished(Clock::time_point deadline = {}) const {
    return lookup.wait_until(deadline) != std::future_status::timeout;
  }
  /// Waits for `lookup`. Its failure keeps the previous addresses, unless the name no longer
  /// exists, because they may then belong to another node.
  Addresses get_result() const {
    const Addresses& result = lookup.get();
    if (result) return result;
    if (result.error().code == ErrorCode::kNotFound)
      return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
    return previous && *previous ? *previous : result;
  }
};

/// Returns a copy of the entry, after starting a lookup if one is due.
Entry refresh_entry(const std::string& address) {
  static std::mutex mutex;
  // Never destroyed, because that would make the process's exit wait for the lookups.
  static auto& entries = *new std::map<std::string, Entry>();
  const std::scoped_lock lock(mutex);
  Entry& entry = entries[address];
  if (entry.lookup.valid()) {
    if (Clock::now() - entry.lookup_time < kMinLookupInterval || !entry.is_lookup_finished())
      return entry;
    entry.previous = entry.get_result();
  }
  entry.lookup = std::async(resolve_address, address, /*may_block=*/true);
  entry.lookup_time = Clock::now();
  return entry;
}

}  // namespace

Addresses resolve_peer_address(const std::string& address) {
  if (Addresses numeric = resolve_address(address, /*may_block=*/false)) return numeric;
  const Entry entry = refresh_entry(address);
  if (entry.previous && !entry.is_lookup_finished(entry.lookup_time + kMaxWaitDuration))
    return *entry.previous;
  return entry.get_result();
}

std::vector<SocketAddress> get_cached_addresses(const std::string& address) {
  if (resolve_address(address, /*may_block=*/false)) return {};
  const Entry entry = refresh_entry(address);
  const Addresses none;
  return (entry.is_lookup_finished() ? entry.get_result() : entry.previous.value_or(none))
      .value_or(*none);
}

}  // namespace walwitness

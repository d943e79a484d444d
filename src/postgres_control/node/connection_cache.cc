#include "postgres_control/node/connection_cache.h"

#include <algorithm>

namespace walwitness::postgres {
namespace {

constexpr Duration kExpiryInterval = std::chrono::milliseconds(500);
/// Commands run in order, so the answer to this one follows the late one.
constexpr char kBarrierStatement[] = "SHOW server_version";

}  // namespace

ConnectionCache::ConnectionCache(EventLoop& loop)
    : loop_(loop), expiry_timer_(loop.create_timer([this] { close_expired_connections(); })) {}

std::unique_ptr<PqConnection> ConnectionCache::take_connection(const PqOptions& options) {
  std::list<Entry>& entries = entries_[options.address];
  const auto entry = std::ranges::find_if(entries, [&](const Entry& other) {
    return !other.is_late && other.parameters == options.parameters;
  });
  if (entry == entries.end()) return nullptr;
  std::unique_ptr<PqConnection> connection = std::move(entry->connection);
  entries.erase(entry);
  // Otherwise a failover could promote a node to which no witness can connect.
  return connection->has_revoked_server() ? nullptr : std::move(connection);
}

void ConnectionCache::store_connection(const PqOptions& options,
                                       std::unique_ptr<PqConnection> connection) {
  add_entry(options, std::move(connection), kIdleTimeout);
  for (Entry& entry : entries_[options.address]) wake_waiters(entry);
}

void ConnectionCache::store_late_connection(const PqOptions& options,
                                            std::unique_ptr<PqConnection> connection,
                                            bool may_await_lock, std::function<bool()> on_answer) {
  const auto entry = add_entry(options, std::move(connection), kLateTimeout);
  entry->is_late = true;
  entry->may_await_lock = may_await_lock;
  auto on_result = [this, entry, address = options.address,
                    on_answer = std::move(on_answer)](const Result<PqResult>& result) {
    wake_waiters(*entry);
    entry->is_late = false;
    entry->expiry_time = loop_.get_time() + kIdleTimeout;
    if (!result || !on_answer()) entries_.at(address).erase(entry);
  };
  entry->connection->execute(kBarrierStatement, std::move(on_result));
}

bool ConnectionCache::wait_for_late_answer(const PqOptions& options, bool needs_lock,
                                           Task on_ended) {
  for (Entry& entry : entries_[options.address]) {
    if (!entry.is_late || entry.parameters != options.parameters) continue;
    if (entry.may_await_lock && !needs_lock) continue;
    entry.waiters.push_back(std::move(on_ended));
    return true;
  }
  return false;
}

void ConnectionCache::close_connections(const std::string& address) {
  for (Entry& entry : entries_[address]) wake_waiters(entry);
  entries_.erase(address);
}

std::list<ConnectionCache::Entry>::iterator ConnectionCache::add_entry(
    const PqOptions& options, std::unique_ptr<PqConnection> connection, Duration timeout) {
  if (!expiry_timer_->is_started()) expiry_timer_->start(kExpiryInterval);
  std::list<Entry>& entries = entries_[options.address];
  entries.push_front({options.parameters, std::move(connection), loop_.get_time() + timeout});
  return entries.begin();
}

void ConnectionCache::wake_waiters(Entry& entry) {
  for (Task& waiter : std::exchange(entry.waiters, {})) loop_.defer(std::move(waiter));
}

void ConnectionCache::close_expired_connections() {
  const TimePoint now = loop_.get_time();
  for (auto node = entries_.begin(); node != entries_.end();) {
    for (Entry& entry : node->second) {
      if (entry.expiry_time <= now) wake_waiters(entry);
    }
    std::erase_if(node->second, [&](const Entry& entry) { return entry.expiry_time <= now; });
    node = node->second.empty() ? entries_.erase(node) : std::next(node);
  }
  if (!entries_.empty()) expiry_timer_->start(kExpiryInterval);
}

}  // namespace walwitness::postgres

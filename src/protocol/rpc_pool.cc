#include "protocol/rpc_pool.h"

namespace walwitness {
namespace {

/// Less than half of the servers' idle timeout, so that no request races with their close.
constexpr Duration kIdleTimeout = std::chrono::seconds(20);

}  // namespace

RpcPool::RpcPool(EventLoop& loop)
    : loop_(loop), idle_timer_(loop.create_timer([this] { close_idle_clients(); })) {}

RpcClient& RpcPool::get_client(const std::string& address) {
  PooledClient& pooled = clients_[address];
  if (!pooled.client) pooled.client = std::make_unique<RpcClient>(loop_, address);
  pooled.last_use_time = loop_.get_time();
  if (!idle_timer_->is_started()) idle_timer_->start(kIdleTimeout);
  return *pooled.client;
}

void RpcPool::close_idle_clients() {
  std::erase_if(clients_, [&](const auto& entry) {
    return entry.second.last_use_time + kIdleTimeout <= loop_.get_time() &&
           !entry.second.client->has_pending_calls();
  });
  if (!clients_.empty()) idle_timer_->start(kIdleTimeout);
}

}  // namespace walwitness

#pragma once

#include "protocol/rpc_client.h"

namespace walwitness {

/// Keeps one RpcClient per address, and closes those that are idle.
class RpcPool {
 public:
  explicit RpcPool(EventLoop& loop);

  RpcClient& get_client(const std::string& address);

 private:
  struct PooledClient {
    std::unique_ptr<RpcClient> client;
    TimePoint last_use_time;
  };

  void close_idle_clients();

  EventLoop& loop_;
  std::map<std::string, PooledClient> clients_;
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace walwitness

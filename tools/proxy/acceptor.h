#pragma once

#include <deque>
#include <map>

#include "tools/proxy/worker.h"

namespace walwitness::proxy {

/// Accepts connections, identifies the nodes at both ends, and distributes them over the workers.
class Acceptor {
 public:
  Acceptor(const LinkTable& table, size_t worker_count);

  /// Serves the non-blocking listening sockets until the process ends.
  [[noreturn]] void serve_listeners(const std::vector<int>& listeners);

 private:
  void accept_connection(int listener);
  void start_route(Route route);

  const LinkTable& table_;
  std::map<std::pair<uint16_t, uint16_t>, LinkShaper> shapers_;
  size_t route_count_ = 0;
  std::deque<Worker> workers_;
};

}  // namespace walwitness::proxy

#pragma once

#include <condition_variable>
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
  /// Runs on its own thread, because find_dialing_member blocks.
  void identify_etcd_connections(const std::stop_token& stop_token);
  void start_route(Route route);

  const LinkTable& table_;
  std::mutex mutex_;  // Guards shapers_, route_count_ and unidentified_routes_.
  std::map<std::pair<uint16_t, uint16_t>, LinkShaper> shapers_;
  size_t route_count_ = 0;
  std::deque<Route> unidentified_routes_;
  std::condition_variable_any has_unidentified_route_;
  std::deque<Worker> workers_;
  std::jthread identification_thread_;
};

}  // namespace walwitness::proxy

#pragma once

#include <mutex>
#include <set>
#include <thread>
#include <unordered_map>
#include <vector>

#include "tools/proxy/relay.h"

namespace walwitness::proxy {

/// A thread that runs relays. Destruction closes their connections.
class Worker {
 public:
  explicit Worker(const LinkTable& table);
  ~Worker();

  /// Thread-safe.
  void add_route(Route route);

 private:
  struct ScheduledRelay {
    std::unique_ptr<Relay> relay;
    std::optional<Clock::time_point> deadline;
  };

  void run_loop(const std::stop_token& stop_token);
  void wait_for_events();
  void start_pending_routes();
  void run_relay(uint64_t identifier);
  void set_deadline(uint64_t identifier, std::optional<Clock::time_point> deadline);

  const LinkTable& table_;
  const Descriptor epoll_;
  const Descriptor wakeup_event_;
  BlockPool pool_;
  std::unordered_map<uint64_t, ScheduledRelay> relays_;
  std::set<std::pair<Clock::time_point, uint64_t>> deadlines_;
  uint64_t last_identifier_ = 0;
  std::mutex mutex_;
  std::vector<Route> pending_routes_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace walwitness::proxy

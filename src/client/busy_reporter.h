#pragma once

#include <mutex>
#include <thread>

#include "protocol/rpc_client.h"

namespace walwitness {

/// Tells the witnesses, from a thread of its own, that the primary is alive while the database's
/// thread computes for too long to send keepalives. It sends nothing for a thread that is blocked,
/// or that has been busy for `busy_timeout`, so that a hung primary is still replaced.
class BusyReporter {
 public:
  struct Target {
    std::vector<Member> witnesses;
    ReportBusy request;
  };

  /// `background_loop` is run by this object.
  BusyReporter(EventLoop& database_loop, std::unique_ptr<SystemLoop> background_loop,
               Duration busy_timeout);
  ~BusyReporter();

  /// Call it on the database's loop. nullopt while the node has no writer.
  void set_target(std::optional<Target> target);

 private:
  struct SharedState {
    std::optional<Target> target;
    TimePoint tick_time;
    /// Measures the CPU time of the database's thread.
    clockid_t cpu_clock{};
  };

  void record_tick();
  void check_database_thread();

  const Duration busy_timeout_;
  std::unique_ptr<Timer> tick_timer_;
  std::mutex mutex_;
  SharedState shared_;

  // Used by the background thread while it runs.
  std::unique_ptr<SystemLoop> background_loop_;
  std::unique_ptr<Timer> check_timer_;
  /// By address.
  std::map<std::string, RpcClient> clients_;
  Duration cpu_time_{};
  std::jthread thread_;
};

}  // namespace walwitness

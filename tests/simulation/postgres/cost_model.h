#pragma once

#include <deque>

#include "postgres/pq_connection.h"
#include "tests/environment/world.h"

namespace walwitness::simulation {

/// The cores of one machine. Jobs start in the order of their submission.
class Processor {
 public:
  /// `slowdown` multiplies the cost of each job.
  Processor(World& world, size_t core_count, int slowdown = 1)
      : world_(world), slowdown_(slowdown), idle_core_count_(core_count) {}

  /// A job whose `owner` has expired before its start costs nothing, and does not complete.
  void submit_job(Duration cost, std::weak_ptr<void> owner, Task on_done);
  /// Counts work that has a thread of its own, and so does not wait for the jobs.
  void add_busy_time(Duration cost) { busy_time_ += cost; }
  Duration get_busy_time() const { return busy_time_; }

 private:
  struct Job {
    Duration cost;
    std::weak_ptr<void> owner;
    Task on_done;
  };

  void start_jobs();

  World& world_;
  const int slowdown_;
  size_t idle_core_count_;
  std::deque<Job> jobs_;
  Duration busy_time_{};
};

/// Gives the logins and queries of every PqConnection the round trips and the CPU time that they
/// have with TLS and a real server, while it exists. journal/control-plane.md has the measurements.
class CostModel {
 public:
  struct Site {
    std::string zone;
    /// Several simulated machines can share one, as the servers on one real machine do.
    Processor* processor = nullptr;
    uint64_t outgoing_login_count = 0;
    uint64_t incoming_login_count = 0;
    uint64_t outgoing_query_count = 0;
  };

  CostModel(World& world, Duration cross_zone_round_trip);
  ~CostModel();

  /// Returns nullptr if there is none.
  static CostModel* find_instance();

  /// Both call `on_done` on `loop` when the client may send its message, unless `owner` has
  /// expired.
  void delay_login(EventLoop& loop, const std::string& address, const std::weak_ptr<void>& owner,
                   const Task& on_done);
  void delay_query(EventLoop& loop, const std::string& address, std::string_view text,
                   const std::weak_ptr<void>& owner, const Task& on_done);

  /// By the name of a simulated machine.
  std::map<std::string, Site, std::less<>> sites;
  /// If false, logins and queries are only counted.
  bool is_charging = false;

 private:
  Site& get_client_site(EventLoop& loop);
  void run_handshake_step(Site& client, Site& server, int step_index,
                          const std::weak_ptr<void>& owner, const Task& on_done);

  World& world_;
  const Duration cross_zone_round_trip_;
};

}  // namespace walwitness::simulation

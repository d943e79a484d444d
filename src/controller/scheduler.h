#pragma once

#include <array>
#include <list>
#include <map>
#include <set>

#include "walwitness/event_loop.h"

namespace walwitness {

/// In the order of priority.
enum class WorkClass : uint8_t {
  kFailover,  ///< A new term for a stream whose commits wait.
  kRepair,    ///< Restores the witnesses of a stream that commits.
  kPlanned,
  kCheck,
};

inline constexpr size_t kWorkClassCount = static_cast<size_t>(WorkClass::kCheck) + 1;

/// Work starts while less than max_count of its own and the higher classes runs. So a class never
/// waits for a lower one. min_count of its own may always run, so that none starves.
struct WorkLimit {
  size_t min_count = 1;
  size_t max_count = 1;
};

struct ClassLimits {
  WorkLimit total;
  /// For the work that loads one machine.
  WorkLimit per_machine;
};

using SchedulerLimits = std::array<ClassLimits, kWorkClassCount>;

/// Decides when the work of a controller or a command may start: by class, and within a class in
/// the order of the requests, except that work for a busy machine delays no other.
class Scheduler {
 public:
  /// journal/control-plane.md has the reason.
  static constexpr size_t kMaxPromotionsPerMachine = 80;

  /// A request to start, and then the permission to run. Its destruction ends both. It must not
  /// outlive the scheduler.
  class Ticket {
   public:
    Ticket(Scheduler& scheduler, WorkClass work_class, std::set<std::string> machines,
           bool needs_one_machine, Task on_granted);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    WorkClass get_class() const { return class_; }
    bool is_granted() const { return !queue_entry_; }
    /// Counts the work on the machine of `address` alone. Requires is_granted().
    void assign_machine(const std::string& address);
    /// Returns true if the work counts on another machine than that of `address`, which already has
    /// a substantial share of its limit.
    bool should_avoid(const std::string& address) const;

   private:
    friend class Scheduler;

    Scheduler& scheduler_;
    const WorkClass class_;
    std::set<std::string> machines_;
    const bool needs_one_machine_;
    const std::shared_ptr<Task> on_granted_;
    std::optional<std::list<Ticket*>::iterator> queue_entry_;
    TimePoint start_time_;
  };

  Scheduler(EventLoop& loop, const SchedulerLimits& limits);

  /// `addresses` are those of the nodes that the work loads. `on_granted` runs later, and only if
  /// the ticket is not granted at once.
  std::unique_ptr<Ticket> request_ticket(WorkClass work_class,
                                         const std::vector<std::string>& addresses,
                                         Task on_granted);
  /// Like request_ticket, for work that will load only one of `addresses`. It starts once one of
  /// their machines is below half of its limit and none is at its limit, and counts on the least
  /// loaded one. Each unit of work counts more on a machine whose failovers have just taken longer
  /// than those of another of `addresses`. So a slow machine leaves the waiting work to the others.
  std::unique_ptr<Ticket> request_ticket_for_any(WorkClass work_class,
                                                 const std::vector<std::string>& addresses,
                                                 Task on_granted);
  /// Applies from the next request or release of a ticket.
  void set_max_count(WorkClass work_class, size_t max_count);
  size_t count_running(WorkClass work_class) const;
  size_t count_waiting(WorkClass work_class) const;

 private:
  using Counts = std::array<size_t, kWorkClassCount>;
  /// A machine's longest recent failover.
  struct FailoverSample {
    Duration duration{};
    TimePoint expiry_time;
  };

  static bool is_within_limit(const Counts& counts, WorkClass work_class, WorkLimit limit);
  bool has_total_capacity(WorkClass work_class) const;
  /// Returns the work of `work_class` and the higher classes.
  size_t count_machine_work(const std::string& machine, WorkClass work_class) const;
  /// Returns count_machine_work, weighted by the machine's slowness among those of `ticket`.
  double compute_machine_load(const std::string& machine, const Ticket& ticket) const;
  std::optional<Duration> find_failover_duration(const std::string& machine) const;
  void record_failover(const Ticket& ticket);
  bool has_machine_capacity(const Ticket& ticket) const;
  void start_work(Ticket& ticket);
  void schedule_grants();
  void count_ticket(const Ticket& ticket, int increment);
  void grant_waiting_tickets();

  EventLoop& loop_;
  SchedulerLimits limits_;
  Counts running_counts_{};
  std::map<std::string, Counts> machine_counts_;
  std::map<std::string, FailoverSample> failover_samples_;
  std::array<std::list<Ticket*>, kWorkClassCount> queues_;
  std::unique_ptr<Timer> grant_timer_;
};

}  // namespace walwitness

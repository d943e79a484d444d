#include "controller/scheduler.h"

#include <algorithm>
#include <numeric>

#include "protocol/colocation.h"

namespace walwitness {
namespace {

constexpr Duration kSampleValidity = std::chrono::seconds(10);
/// One long replay must not leave its machine idle.
constexpr double kMaxSlowness = 4;

size_t get_index(WorkClass work_class) {
  return static_cast<size_t>(work_class);
}

std::set<std::string> list_machines(const std::vector<std::string>& addresses) {
  std::set<std::string> machines;
  for (const std::string& address : addresses) machines.emplace(get_machine_name(address));
  machines.erase("");
  return machines;
}

}  // namespace

Scheduler::Ticket::Ticket(Scheduler& scheduler, WorkClass work_class,
                          std::set<std::string> machines, bool needs_one_machine, Task on_granted)
    : scheduler_(scheduler),
      class_(work_class),
      machines_(std::move(machines)),
      needs_one_machine_(needs_one_machine),
      on_granted_(std::make_shared<Task>(std::move(on_granted))) {
  std::list<Ticket*>& queue = scheduler_.queues_[get_index(class_)];
  // While the timer runs, the free capacity belongs to the tickets that wait.
  const bool is_next = queue.empty() || !scheduler_.grant_timer_->is_started();
  if (is_next && scheduler_.has_total_capacity(class_) && scheduler_.has_machine_capacity(*this)) {
    scheduler_.start_work(*this);
  } else {
    queue_entry_ = queue.insert(queue.end(), this);
  }
}

Scheduler::Ticket::~Ticket() {
  if (queue_entry_) {
    scheduler_.queues_[get_index(class_)].erase(*queue_entry_);
    return;
  }
  if (class_ == WorkClass::kFailover && needs_one_machine_) scheduler_.record_failover(*this);
  scheduler_.count_ticket(*this, -1);
  scheduler_.schedule_grants();
}

void Scheduler::Ticket::assign_machine(const std::string& address) {
  std::set<std::string> machines = list_machines({address});
  if (machines == machines_) return;
  scheduler_.count_ticket(*this, -1);
  machines_ = std::move(machines);
  scheduler_.count_ticket(*this, 1);
  scheduler_.schedule_grants();
}

bool Scheduler::Ticket::should_avoid(const std::string& address) const {
  const std::string machine(get_machine_name(address));
  const size_t max_count = scheduler_.limits_[get_index(class_)].per_machine.max_count;
  const size_t count = scheduler_.count_machine_work(machine, class_);
  return !machines_.contains(machine) && count > 0 && count >= max_count / 8;
}

Scheduler::Scheduler(EventLoop& loop, const SchedulerLimits& limits)
    : loop_(loop),
      limits_(limits),
      grant_timer_(loop.create_timer([this] { grant_waiting_tickets(); })) {}

std::unique_ptr<Scheduler::Ticket> Scheduler::request_ticket(
    WorkClass work_class, const std::vector<std::string>& addresses, Task on_granted) {
  return std::make_unique<Ticket>(*this, work_class, list_machines(addresses),
                                  /*needs_one_machine=*/false, std::move(on_granted));
}

std::unique_ptr<Scheduler::Ticket> Scheduler::request_ticket_for_any(
    WorkClass work_class, const std::vector<std::string>& addresses, Task on_granted) {
  return std::make_unique<Ticket>(*this, work_class, list_machines(addresses),
                                  /*needs_one_machine=*/true, std::move(on_granted));
}

void Scheduler::set_max_count(WorkClass work_class, size_t max_count) {
  limits_[get_index(work_class)].total.max_count = max_count;
}

size_t Scheduler::count_running(WorkClass work_class) const {
  return running_counts_[get_index(work_class)];
}

size_t Scheduler::count_waiting(WorkClass work_class) const {
  return queues_[get_index(work_class)].size();
}

bool Scheduler::is_within_limit(const Counts& counts, WorkClass work_class, WorkLimit limit) {
  const size_t index = get_index(work_class);
  return counts[index] < limit.min_count ||
         std::reduce(counts.begin(), counts.begin() + index + 1) < limit.max_count;
}

bool Scheduler::has_total_capacity(WorkClass work_class) const {
  return is_within_limit(running_counts_, work_class, limits_[get_index(work_class)].total);
}

size_t Scheduler::count_machine_work(const std::string& machine, WorkClass work_class) const {
  const auto counts = machine_counts_.find(machine);
  if (counts == machine_counts_.end()) return 0;
  return std::reduce(counts->second.begin(), counts->second.begin() + get_index(work_class) + 1);
}

std::optional<Duration> Scheduler::find_failover_duration(const std::string& machine) const {
  const auto sample = failover_samples_.find(machine);
  if (sample == failover_samples_.end() || sample->second.expiry_time <= loop_.get_time()) {
    return std::nullopt;
  }
  return sample->second.duration;
}

void Scheduler::record_failover(const Ticket& ticket) {
  const Duration duration = loop_.get_time() - ticket.start_time_;
  for (const std::string& machine : ticket.machines_) {
    if (duration <= find_failover_duration(machine).value_or(Duration{})) continue;
    failover_samples_[machine] = {duration, loop_.get_time() + kSampleValidity};
  }
}

double Scheduler::compute_machine_load(const std::string& machine, const Ticket& ticket) const {
  const auto count = static_cast<double>(count_machine_work(machine, ticket.class_));
  const std::optional<Duration> duration = find_failover_duration(machine);
  if (!duration) return count;
  Duration shortest_duration = *duration;
  for (const std::string& other : ticket.machines_) {
    shortest_duration =
        std::min(shortest_duration, find_failover_duration(other).value_or(*duration));
  }
  return count *
         std::min(std::chrono::duration<double>(*duration) / shortest_duration, kMaxSlowness);
}

bool Scheduler::has_machine_capacity(const Ticket& ticket) const {
  const size_t max_count = limits_[get_index(ticket.class_)].per_machine.max_count;
  const auto is_half_loaded = [&](const std::string& machine) {
    return 2 * compute_machine_load(machine, ticket) >= static_cast<double>(max_count);
  };
  if (ticket.needs_one_machine_ && ticket.machines_.size() > 1 &&
      std::ranges::all_of(ticket.machines_, is_half_loaded)) {
    return false;
  }
  return std::ranges::all_of(ticket.machines_, [&](const std::string& machine) {
    const auto counts = machine_counts_.find(machine);
    return counts == machine_counts_.end() ||
           is_within_limit(counts->second, ticket.class_,
                           limits_[get_index(ticket.class_)].per_machine);
  });
}

void Scheduler::start_work(Ticket& ticket) {
  if (ticket.needs_one_machine_ && !ticket.machines_.empty()) {
    ticket.machines_ = {std::ranges::min(ticket.machines_, {}, [&](const std::string& machine) {
      return compute_machine_load(machine, ticket);
    })};
  }
  ticket.start_time_ = loop_.get_time();
  count_ticket(ticket, 1);
}

void Scheduler::schedule_grants() {
  const bool is_awaited = !std::ranges::all_of(queues_, &std::list<Ticket*>::empty);
  if (is_awaited && !grant_timer_->is_started()) grant_timer_->start({});
}

void Scheduler::count_ticket(const Ticket& ticket, int increment) {
  running_counts_[get_index(ticket.class_)] += increment;
  for (const std::string& machine : ticket.machines_) {
    Counts& counts = machine_counts_[machine];
    counts[get_index(ticket.class_)] += increment;
    if (counts == Counts{}) machine_counts_.erase(machine);
  }
}

void Scheduler::grant_waiting_tickets() {
  std::vector<std::weak_ptr<Task>> handlers;
  for (std::list<Ticket*>& queue : queues_) {
    for (auto entry = queue.begin();
         entry != queue.end() && has_total_capacity((*entry)->class_);) {
      Ticket& ticket = **entry++;
      if (!has_machine_capacity(ticket)) continue;
      queue.erase(*std::exchange(ticket.queue_entry_, std::nullopt));
      start_work(ticket);
      handlers.push_back(ticket.on_granted_);
    }
  }
  // A handler may destroy any ticket.
  for (const std::weak_ptr<Task>& handler : handlers) {
    if (const std::shared_ptr<Task> on_granted = handler.lock()) (*on_granted)();
  }
}

}  // namespace walwitness

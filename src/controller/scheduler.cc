#include "controller/scheduler.h"

#include <algorithm>
#include <numeric>

#include "protocol/colocation.h"

namespace walwitness {
namespace {

size_t get_index(WorkClass work_class) {
  return static_cast<size_t>(work_class);
}

}  // namespace

Scheduler::Ticket::Ticket(Scheduler& scheduler, WorkClass work_class,
                          std::set<std::string> machines, Task on_granted)
    : scheduler_(scheduler),
      class_(work_class),
      machines_(std::move(machines)),
      on_granted_(std::make_shared<Task>(std::move(on_granted))) {
  std::list<Ticket*>& queue = scheduler_.queues_[get_index(class_)];
  // While the timer runs, the free capacity belongs to the tickets that wait.
  const bool is_next = queue.empty() || !scheduler_.grant_timer_->is_started();
  if (is_next && scheduler_.has_total_capacity(class_) && scheduler_.has_machine_capacity(*this)) {
    scheduler_.count_ticket(*this, 1);
  } else {
    queue_entry_ = queue.insert(queue.end(), this);
  }
}

Scheduler::Ticket::~Ticket() {
  if (queue_entry_) {
    scheduler_.queues_[get_index(class_)].erase(*queue_entry_);
    return;
  }
  scheduler_.count_ticket(*this, -1);
  const bool is_awaited = !std::ranges::all_of(scheduler_.queues_, &std::list<Ticket*>::empty);
  if (is_awaited && !scheduler_.grant_timer_->is_started()) scheduler_.grant_timer_->start({});
}

Scheduler::Scheduler(EventLoop& loop, const SchedulerLimits& limits)
    : limits_(limits), grant_timer_(loop.create_timer([this] { grant_waiting_tickets(); })) {}

std::unique_ptr<Scheduler::Ticket> Scheduler::request_ticket(
    WorkClass work_class, const std::vector<std::string>& addresses, Task on_granted) {
  std::set<std::string> machines;
  for (const std::string& address : addresses) machines.emplace(get_machine_name(address));
  machines.erase("");
  return std::make_unique<Ticket>(*this, work_class, std::move(machines), std::move(on_granted));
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

bool Scheduler::has_machine_capacity(const Ticket& ticket) const {
  return std::ranges::all_of(ticket.machines_, [&](const std::string& machine) {
    const auto counts = machine_counts_.find(machine);
    return counts == machine_counts_.end() ||
           is_within_limit(counts->second, ticket.class_,
                           limits_[get_index(ticket.class_)].per_machine);
  });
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
      count_ticket(ticket, 1);
      handlers.push_back(ticket.on_granted_);
    }
  }
  // A handler may destroy any ticket.
  for (const std::weak_ptr<Task>& handler : handlers) {
    if (const std::shared_ptr<Task> on_granted = handler.lock()) (*on_granted)();
  }
}

}  // namespace walwitness

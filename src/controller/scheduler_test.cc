#include "controller/scheduler.h"

#include <gmock/gmock.h>

#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using enum WorkClass;
using testing::ElementsAre;

class SchedulerTest : public testing::Test {
 protected:
  bool request_ticket(const std::string& name, WorkClass work_class, const std::string& address) {
    tickets_[name] = scheduler_.request_ticket(work_class, {address},
                                               [this, name] { granted_names_.push_back(name); });
    return tickets_[name]->is_granted();
  }
  void release_ticket(const std::string& name) {
    tickets_.erase(name);
    world_.run_for(1ms);
  }

  static constexpr ClassLimits kLimits{.total = {1, 3}, .per_machine = {1, 2}};
  simulation::World world_;
  Scheduler scheduler_{world_.add_machine("controller").start_process().get_loop(),
                       {kLimits, kLimits, kLimits, kLimits}};
  std::map<std::string, std::unique_ptr<Scheduler::Ticket>> tickets_;
  std::vector<std::string> granted_names_;
};

TEST_F(SchedulerTest, FailoversDoNotWaitForLowerClasses) {
  for (const char* name : {"a", "b", "c"}) ASSERT_TRUE(request_ticket(name, kCheck, ""));
  EXPECT_FALSE(request_ticket("d", kCheck, ""));
  for (const char* name : {"e", "f", "g"}) EXPECT_TRUE(request_ticket(name, kFailover, ""));
  EXPECT_FALSE(request_ticket("h", kFailover, ""));
}

TEST_F(SchedulerTest, HigherClassesReduceALowerOneToItsMinimum) {
  for (const char* name : {"a", "b", "c"}) ASSERT_TRUE(request_ticket(name, kRepair, ""));
  EXPECT_TRUE(request_ticket("d", kCheck, ""));
  EXPECT_FALSE(request_ticket("e", kCheck, ""));
  release_ticket("a");
  EXPECT_EQ(scheduler_.count_waiting(kCheck), 1);
  release_ticket("b");
  EXPECT_THAT(granted_names_, ElementsAre("e"));
}

TEST_F(SchedulerTest, ABusyMachineDelaysOnlyItsOwnWork) {
  ASSERT_TRUE(request_ticket("a", kFailover, "busy:1"));
  ASSERT_TRUE(request_ticket("b", kFailover, "busy:2"));
  EXPECT_FALSE(request_ticket("c", kFailover, "busy:3"));
  EXPECT_TRUE(request_ticket("d", kFailover, "idle:1"));
  EXPECT_FALSE(request_ticket("e", kFailover, "idle:2"));
  release_ticket("d");
  release_ticket("a");
  EXPECT_THAT(granted_names_, ElementsAre("e", "c"));
}

TEST_F(SchedulerTest, WorkForAnyMachineGoesToTheOneThatFinishesFirst) {
  const auto request_for_any = [this](const std::string& name) -> Scheduler::Ticket& {
    tickets_[name] = scheduler_.request_ticket_for_any(kFailover, {"fast:1", "slow:1"}, [] {});
    return *tickets_[name];
  };
  EXPECT_FALSE(request_for_any("a").should_avoid("slow:1"));
  EXPECT_TRUE(request_for_any("b").should_avoid("fast:1"));
  Scheduler::Ticket& ticket = request_for_any("c");
  EXPECT_FALSE(ticket.is_granted());
  release_ticket("a");
  ASSERT_TRUE(ticket.is_granted());
  EXPECT_TRUE(ticket.should_avoid("slow:1"));
  EXPECT_FALSE(ticket.should_avoid("fast:1"));

  // The other machine's node can be unusable, and then the full limit applies.
  ticket.assign_machine("slow:1");
  EXPECT_FALSE(request_for_any("d").is_granted());
}

TEST_F(SchedulerTest, MachineWithSlowFailoversGetsFewerForAWhile) {
  Scheduler scheduler(world_.add_machine("leader").start_process().get_loop(),
                      {ClassLimits{.total = {0, 100}, .per_machine = {0, 24}}});
  const auto start_failovers = [&] {
    std::vector<std::unique_ptr<Scheduler::Ticket>> tickets;
    do {
      tickets.push_back(scheduler.request_ticket_for_any(kFailover, {"fast:1", "slow:1"}, [] {}));
    } while (tickets.back()->is_granted());
    tickets.pop_back();
    return tickets;
  };
  auto tickets = start_failovers();
  ASSERT_EQ(tickets.size(), 12 + 12);
  world_.run_for(1s);
  ASSERT_EQ(std::erase_if(tickets, [](const auto& entry) { return entry->should_avoid("slow:1"); }),
            12);
  world_.run_for(2s);
  tickets.clear();
  EXPECT_EQ(start_failovers().size(), 12 + 4);
  world_.run_for(10s);
  EXPECT_EQ(start_failovers().size(), 12 + 12);
}

TEST_F(SchedulerTest, GrantsInTheOrderOfTheRequests) {
  for (const char* name : {"a", "b", "c", "canceled", "d"}) request_ticket(name, kPlanned, "");
  release_ticket("canceled");
  tickets_.erase("a");
  EXPECT_FALSE(request_ticket("e", kPlanned, "")) << "it overtook d";
  release_ticket("b");
  EXPECT_THAT(granted_names_, ElementsAre("d", "e"));
  EXPECT_EQ(scheduler_.count_running(kPlanned), 3);
}

}  // namespace
}  // namespace walwitness

#include "witness/mark_store.h"

#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness {
namespace {

TEST(MarkStoreTest, DurableMarkSurvivesAFailureInAnyDiskOperation) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    simulation::World world(seed);
    simulation::Machine& machine = world.add_machine("host");
    Term durable_term;
    for (int start_count = 0; start_count < 6; ++start_count) {
      simulation::Process& process = machine.start_process();
      MarkStore& store = process.own(std::make_unique<MarkStore>(process.get_loop(), "/data"));
      machine.get_disk().set_mutation_trigger(0, {});
      ASSERT_TRUE(store.load_marks());
      Term term = store.get_marks().empty() ? Term{} : store.get_marks().at("s").claimed_term;
      ASSERT_GE(term, durable_term) << "seed " << seed;
      machine.get_disk().set_mutation_trigger(1 + world.get_random().draw_below(12), [&] {
        world.get_random().draw_bool() ? machine.lose_power() : process.crash();
      });
      while (process.is_alive()) {
        ++term.value;
        process.get_loop().post([&, term] {
          store.raise_mark({"s", term});
          store.wait_until_durable([&, term](const Status& status) {
            if (status) durable_term = term;
          });
        });
        world.run_for(std::chrono::milliseconds(100));
      }
    }
    EXPECT_GT(durable_term, Term{}) << "seed " << seed;
  }
}

}  // namespace
}  // namespace walwitness

#include "witness/host/mark_store.h"

#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness {
namespace {

const std::vector<std::string> kDirectories = {"/data"};

TEST(MarkStoreTest, DurableMarkSurvivesAFailureInAnyDiskOperation) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    simulation::World world(seed);
    simulation::Machine& machine = world.add_machine("host");
    Term durable_term;
    for (int start_count = 0; start_count < 6; ++start_count) {
      simulation::Process& process = machine.start_process();
      MarkStore& store = process.own(std::make_unique<MarkStore>(process.get_loop(), kDirectories));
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

TEST(MarkStoreTest, SavesKnownSubjectsOnAFullFileSystem) {
  simulation::World world;
  simulation::Machine& machine = world.add_machine("host");
  simulation::Disk& disk = machine.get_disk();
  MarkStore* store = nullptr;
  const auto start_store = [&] {
    simulation::Process& process = machine.start_process();
    store = &process.own(std::make_unique<MarkStore>(process.get_loop(), kDirectories));
    ASSERT_TRUE(store->load_marks());
  };
  const auto save_mark = [&](const std::string& subject, uint64_t term) {
    std::optional<Status> result;
    store->raise_mark({subject, Term{term}});
    store->wait_until_durable([&](const Status& status) { result = status; }, subject);
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return result.value().has_value();
  };
  start_store();
  for (int index = 0; index < 1000; ++index) {
    store->raise_mark({fmt::format("{:063}", index), Term{1}});
  }
  ASSERT_TRUE(save_mark("old", 1));
  const uint64_t capacity_bytes = std::exchange(disk.options.capacity_bytes, disk.get_used_bytes());
  for (int index = 1000; index < 5000; ++index) {
    store->raise_mark({fmt::format("{:063}", index), Term{1}});
    if (index != 1900) continue;
    EXPECT_TRUE(save_mark("reserved", 1));
  }
  EXPECT_FALSE(save_mark("new", 1));
  EXPECT_TRUE(save_mark("old", 2));
  EXPECT_FALSE(save_mark("new", 1));
  EXPECT_TRUE(save_mark("reserved", 2));

  disk.options.capacity_bytes = capacity_bytes;
  world.run_for(std::chrono::seconds(2));
  machine.lose_power();
  start_store();
  EXPECT_EQ(store->get_marks().at("old").claimed_term, Term{2});
  EXPECT_TRUE(store->get_marks().contains("new"));
}

TEST(MarkStoreTest, SavesMarksWhileAnyDirectoryWorks) {
  simulation::World world;
  simulation::Machine& machine = world.add_machine("host");
  simulation::Disk& disk = machine.get_disk();
  uint64_t term = 0;
  for (const std::string failed_prefix : {"none", "/first/", "/second/", "/"}) {
    simulation::Process& process = machine.start_process();
    MarkStore& store = process.own(std::make_unique<MarkStore>(
        process.get_loop(), std::vector<std::string>{"/first", "/second"}));
    for (const std::string& path : disk.list_files()) {
      disk.find_inode(path)->is_unwritable = path.starts_with(failed_prefix);
    }
    ASSERT_TRUE(store.load_marks());
    EXPECT_EQ(term == 0 ? Term{} : store.get_marks().at("s").claimed_term, Term{term});

    std::optional<Status> result;
    store.raise_mark({"s", Term{++term}});
    store.wait_until_durable([&](const Status& status) { result = status; }, "s");
    world.run_for(std::chrono::seconds(1));
    EXPECT_EQ(result.value().has_value(), failed_prefix != "/") << failed_prefix;
    if (failed_prefix == "none") {
      EXPECT_EQ(disk.list_files().size(), 2) << "a write to another device could hang";
    }
    machine.lose_power();
  }
}

}  // namespace
}  // namespace walwitness

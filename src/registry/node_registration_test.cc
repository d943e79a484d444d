#include "registry/node_registration.h"

#include <gmock/gmock.h>

#include "base/logging.h"
#include "base/result_testing.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class NodeRegistrationTest : public testing::Test {
 protected:
  struct TestNode {
    simulation::Process* process = nullptr;
    std::optional<Error> refusal;
  };

  NodeRegistrationTest() { set_log_level(LogLevel::kOff); }

  /// Listens on port 1 of `machine`, and runs until its registration is decided.
  TestNode& start_node(simulation::Machine& machine, NodeRecord record) {
    TestNode& node = nodes_.emplace_back(&machine.start_process());
    RpcServer& server = node.process->own(std::make_unique<RpcServer>(node.process->get_loop()));
    EXPECT_TRUE(server.listen(machine.get_name() + ":1"));
    node.process->own(std::make_unique<NodeRegistration>(
        node.process->get_loop(), node.process->get_registry(), server, std::move(record),
        [&node](const Error& error) { node.refusal = error; }));
    world_.run_for(5s);
    return node;
  }
  static NodeRecord make_record(const std::string& address, const std::string& stream = "ledger") {
    return {"node", stream.empty() ? NodeKind::kWitness : NodeKind::kDatabase, "zone", address, "",
            stream};
  }
  std::string read_address() {
    const auto entries = registry_.read(kNodeKeyPrefix + "node", Registry::Match::kKey);
    return entries.empty() ? "" : get_value(decode_record<NodeRecord>(entries[0].value)).address;
  }

  std::deque<TestNode> nodes_;
  simulation::World world_;
  simulation::RegistryServer& registry_ = world_.get_registry_server();
  simulation::Machine& first_ = world_.add_machine("first");
  simulation::Machine& second_ = world_.add_machine("second");
};

TEST_F(NodeRegistrationTest, RetriesUntilTheRegistryIsAvailableAndRestoresADeletedRecord) {
  registry_.set_available(false);
  start_node(first_, make_record("first:1"));
  EXPECT_EQ(read_address(), "");
  registry_.set_available(true);
  EXPECT_TRUE(world_.run_until([&] { return read_address() == "first:1"; }));
  ASSERT_TRUE(registry_.write({kNodeKeyPrefix + "node"}));
  EXPECT_TRUE(world_.run_until([&] { return read_address() == "first:1"; }));
}

TEST_F(NodeRegistrationTest, RefusesTheNameOfARunningProcessEvenWithItsAdvertisedAddress) {
  const TestNode& holder = start_node(first_, make_record("first:1"));
  const int64_t revision = registry_.get_revision();
  for (const char* address : {"second:1", "first:1"}) {
    const TestNode& duplicate = start_node(second_, make_record(address));
    ASSERT_TRUE(duplicate.refusal) << address;
    EXPECT_THAT(duplicate.refusal->message,
                HasSubstr("node belongs to the running process at first:1"));
    duplicate.process->crash();
  }
  EXPECT_EQ(registry_.get_revision(), revision);
  EXPECT_FALSE(holder.refusal);
}

TEST_F(NodeRegistrationTest, AcceptsARestartAnotherSpellingOfTheAddressAndAnotherMachine) {
  for (const char* address : {"first:1", "first:1", "localhost:1"}) {
    const TestNode& node = start_node(first_, make_record(address));
    EXPECT_FALSE(node.refusal);
    EXPECT_EQ(read_address(), address);
    node.process->crash();
  }
  start_node(first_, make_record("first:1"));
  first_.lose_power();
  EXPECT_FALSE(start_node(second_, make_record("second:1")).refusal);
  EXPECT_EQ(read_address(), "second:1");
}

TEST_F(NodeRegistrationTest, RefusesTheNameOfAStoppedNodeOfAnotherKindOrStream) {
  StreamRecord stream{.active = {.stream = "ledger", .primary = {"node", "first:1"}}};
  ASSERT_TRUE(registry_.write({kStreamKeyPrefix + "ledger", encode_record(stream)}));
  start_node(first_, make_record("first:1")).process->crash();
  for (const char* other_stream : {"", "other"}) {
    const TestNode& node = start_node(second_, make_record("second:1", other_stream));
    EXPECT_TRUE(node.refusal) << other_stream;
    node.process->crash();
  }
  stream.is_deleted = true;
  ASSERT_TRUE(registry_.write({kStreamKeyPrefix + "ledger", encode_record(stream)}));
  start_node(second_, make_record("second:1", "")).process->crash();
  EXPECT_EQ(read_address(), "second:1");
  EXPECT_TRUE(start_node(first_, make_record("first:1")).refusal);
}

TEST_F(NodeRegistrationTest, PausedHolderRegistersAgainOnceItsReplacementIsGone) {
  const TestNode& holder = start_node(first_, make_record("first:1"));
  holder.process->pause();
  const TestNode& replacement = start_node(second_, make_record("second:1"));
  holder.process->resume();
  world_.run_for(10s);
  EXPECT_EQ(read_address(), "second:1");
  replacement.process->crash();
  EXPECT_TRUE(world_.run_until([&] { return read_address() == "first:1"; }));
  EXPECT_FALSE(holder.refusal || replacement.refusal);
}

TEST_F(NodeRegistrationTest, EarlierOfTwoProcessesThatCannotReachEachOtherKeepsTheName) {
  const TestNode& holder = start_node(first_, make_record("first:2"));
  EXPECT_TRUE(start_node(second_, make_record("second:2")).refusal);
  EXPECT_EQ(read_address(), "first:2");
  EXPECT_FALSE(holder.refusal);
}

}  // namespace
}  // namespace walwitness

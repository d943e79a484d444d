#include "protocol/offloaded_connection.h"

#include <gmock/gmock.h>

#include "base/result_testing.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// One end of a connection, with what it has received.
struct Endpoint {
  void start_receiving() {
    connection->set_handlers({.on_data = [this](const Bytes& data) { input += data.view(); },
                              .on_sent = [this] { ++sent_count; },
                              .on_closed = [this](const Error&) { ++close_count; }});
  }

  std::unique_ptr<Connection> connection;
  std::string input;
  size_t sent_count = 0;
  size_t close_count = 0;
};

class OffloadedConnectionTest : public testing::Test {
 protected:
  void SetUp() override {
    listener_ = get_value(loop_.get_network().listen(
        "host:1", [this](auto connection) { local_.connection = std::move(connection); }));
    peer_.connection = loop_.get_network().connect("host:1");
    peer_.start_receiving();
    ASSERT_TRUE(world_.run_until([&] { return local_.connection != nullptr; }));
    local_.connection = offload_connection(loop_, io_loop_, std::move(local_.connection));
  }

  simulation::World world_;
  simulation::Process& process_ = world_.add_machine("host").start_process();
  EventLoop& loop_ = process_.get_loop();
  EventLoop& io_loop_ = process_.add_loop();
  const std::string large_data_ = world_.get_random().draw_bytes(16 * kMiB);
  std::unique_ptr<Listener> listener_;
  Endpoint local_;
  Endpoint peer_;
};

TEST_F(OffloadedConnectionTest, TransfersBytesInOrderInBothDirections) {
  local_.start_receiving();
  local_.connection->send_copy("first");
  local_.connection->flush();
  local_.connection->send(Bytes(large_data_));
  peer_.connection->send(Bytes(large_data_));
  ASSERT_TRUE(world_.run_until([&] {
    return peer_.input.size() == large_data_.size() + 5 &&
           local_.input.size() == large_data_.size();
  }));
  EXPECT_TRUE(peer_.input == "first" + large_data_);
  EXPECT_TRUE(local_.input == large_data_);
}

TEST_F(OffloadedConnectionTest, CountsBytesAsQueuedUntilTheyAreSent) {
  local_.start_receiving();
  peer_.connection->set_reading_paused(true);
  local_.connection->send(Bytes(large_data_));
  EXPECT_EQ(local_.connection->get_queued_bytes(), large_data_.size());
  world_.run_for(1s);
  EXPECT_GT(local_.connection->get_queued_bytes(), large_data_.size() / 2);

  local_.sent_count = 0;
  peer_.connection->set_reading_paused(false);
  EXPECT_TRUE(world_.run_until([&] { return local_.connection->get_queued_bytes() == 0; }));
  EXPECT_GT(local_.sent_count, 0);
}

TEST_F(OffloadedConnectionTest, PauseBlocksThePeer) {
  local_.start_receiving();
  local_.connection->set_reading_paused(true);
  peer_.connection->send(Bytes(large_data_));
  world_.run_for(1s);
  EXPECT_EQ(local_.input.size(), 0);
  EXPECT_GT(peer_.connection->get_queued_bytes(), large_data_.size() / 2);

  local_.connection->set_reading_paused(false);
  ASSERT_TRUE(world_.run_until([&] { return local_.input.size() == large_data_.size(); }));
  EXPECT_TRUE(local_.input == large_data_);
}

TEST_F(OffloadedConnectionTest, DestructionBeforeTheMoveEndsSendsAndCloses) {
  local_.connection->send_copy("reason");
  local_.connection.reset();
  ASSERT_TRUE(world_.run_until([&] { return peer_.close_count > 0; }));
  EXPECT_EQ(peer_.input, "reason");
}

TEST_F(OffloadedConnectionTest, InputAndCloseWaitForHandlers) {
  peer_.connection->send_copy("last");
  world_.run_for(1s);
  peer_.connection.reset();
  world_.run_for(1s);
  local_.start_receiving();
  world_.run_for(1s);
  EXPECT_EQ(local_.input, "last");
  EXPECT_EQ(local_.close_count, 1);
}

TEST_F(OffloadedConnectionTest, HandlerMayDestroyTheConnection) {
  size_t call_count = 0;
  local_.connection->set_handlers({.on_data = [&](const Bytes&) {
    ++call_count;
    local_.connection.reset();
  }});
  peer_.connection->send(Bytes(large_data_));
  ASSERT_TRUE(world_.run_until([&] { return peer_.close_count > 0; }));
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace walwitness

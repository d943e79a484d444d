#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

struct Endpoint {
  void attach(std::unique_ptr<Connection> attached) {
    connection = std::move(attached);
    set_handlers();
  }
  void set_handlers() {
    connection->set_handlers({.on_data = [this](Bytes data) { received += data.view(); },
                              .on_closed = [this](Error) { is_closed = true; }});
  }

  std::unique_ptr<Connection> connection;
  std::string received;
  bool is_closed = false;
};

class NetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    listener = *server_process.get_loop().get_network().listen(
        "0.0.0.0:0", [this](auto connection) { server.attach(std::move(connection)); });
    client.attach(client_process.get_loop().get_network().connect(listener->get_address()));
    ASSERT_TRUE(world.run_until([&] { return server.connection != nullptr; }));
  }

  World world;
  Machine& client_machine = world.add_machine("client");
  Machine& server_machine = world.add_machine("server");
  Process& client_process = client_machine.start_process();
  Process& server_process = server_machine.start_process();
  std::unique_ptr<Listener> listener;
  Endpoint client;
  Endpoint server;
};

TEST_F(NetworkTest, PausedReaderBlocksSenderAtSocketBufferSize) {
  const std::string payload = world.get_random().draw_bytes(kMiB);
  server.connection->set_reading_paused(true);
  client.connection->send_copy(payload);
  world.run_for(1s);
  EXPECT_EQ(client.connection->get_queued_bytes(),
            kMiB - world.get_fabric().options.socket_buffer_bytes);
  server.connection->set_reading_paused(false);
  EXPECT_TRUE(world.run_until([&] { return server.received == payload; }));
}

TEST_F(NetworkTest, OneWayPartitionHoldsBytesUntilHealed) {
  world.get_fabric().block(client_machine, server_machine);
  client.connection->send_copy("request");
  server.connection->send_copy("notice");
  world.run_for(5s);
  EXPECT_EQ(server.received, "");
  EXPECT_EQ(client.received, "notice");
  world.get_fabric().heal_all();
  EXPECT_TRUE(world.run_until([&] { return server.received == "request"; }));
}

TEST_F(NetworkTest, DestructionSendsQueuedBytesButCrashDoesNot) {
  world.run_for(1ms);
  client.connection->send_copy("request");
  server.connection->send_copy("reply");
  client_process.crash();
  client.connection.reset();
  ASSERT_TRUE(world.run_until([&] { return server.is_closed; }));
  EXPECT_EQ(server.received, "");

  Endpoint other;
  other.attach(
      client_machine.start_process().get_loop().get_network().connect(listener->get_address()));
  world.run_for(1ms);
  other.connection->send_copy("request");
  other.connection.reset();
  EXPECT_TRUE(world.run_until([&] { return server.received == "request"; }));
}

TEST_F(NetworkTest, PowerLossIsSilentUntilRebootedPeerReceivesBytes) {
  world.run_for(1ms);
  server_machine.lose_power();
  client.connection->send_copy("request");
  world.run_for(5s);
  EXPECT_FALSE(client.is_closed);
  server_machine.start_process();
  EXPECT_TRUE(world.run_until([&] { return client.is_closed; }));
}

TEST_F(NetworkTest, ResetClosesBothEnds) {
  world.get_fabric().reset_connections(server_machine, client_machine);
  EXPECT_TRUE(world.run_until([&] { return client.is_closed && server.is_closed; }));
}

TEST_F(NetworkTest, MovedConnectionKeepsUnreadAndQueuedBytes) {
  client.connection->send_copy("request");
  server.connection->send_copy("reply");
  server.connection->move_to(server_process.add_loop(), [&] { server.set_handlers(); });
  EXPECT_TRUE(
      world.run_until([&] { return server.received == "request" && client.received == "reply"; }));
}

TEST_F(NetworkTest, PausedProcessHandlesEventsAfterResume) {
  server_process.pause();
  client.connection->send_copy("request");
  world.run_for(1s);
  EXPECT_EQ(server.received, "");
  server_process.resume();
  EXPECT_TRUE(world.run_until([&] { return server.received == "request"; }));
}

}  // namespace
}  // namespace walwitness::simulation

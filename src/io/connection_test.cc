#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "io/connection_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// The parameter turns TLS on.
class ConnectionTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) options_.tls = certificates_.load_context("witness:a");
    loop_ = get_value(create_system_loop(options_));
    listener_ = get_value(loop_->get_network().listen(
        "127.0.0.1:0", [this](auto connection) { accepted_.push_back(std::move(connection)); }));
  }

  /// Connects client_ and server_.
  void connect_endpoints(const std::string& address = "") {
    client_.attach(
        loop_->get_network().connect(address.empty() ? listener_->get_address() : address));
    ASSERT_TRUE(run_until(*loop_, [&] { return !accepted_.empty(); }));
    server_.attach(std::move(accepted_.back()));
    accepted_.clear();
    client_.connection->send_copy("ping");
    ASSERT_TRUE(run_until(*loop_, [&] { return server_.received == "ping"; }));
    server_.received.clear();
  }

  TestCertificates certificates_;
  LoopOptions options_;
  std::unique_ptr<SystemLoop> loop_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Connection>> accepted_;
  Endpoint client_;
  Endpoint server_;
};

std::string generate_data(size_t size) {
  std::mt19937 random(size);
  std::string data(size, 0);
  for (char& byte : data) byte = static_cast<char>(random());
  return data;
}

TEST_P(ConnectionTest, PreservesOrderOfSharedAndCopiedBytesInBothDirections) {
  connect_endpoints();
  const Bytes data(generate_data(12 * kMiB));
  std::mt19937 random(1);
  for (size_t offset = 0; offset < data.size();) {
    const Bytes part = data.slice(offset, random() % (size_t{1} << random() % 19));
    for (Endpoint* endpoint : {&client_, &server_}) {
      random() % 2 ? endpoint->connection->send(part)
                   : endpoint->connection->send_copy(part.view());
      if (random() % 50 == 0) endpoint->connection->flush();
    }
    if (random() % 100 == 0) run_for(*loop_, 1us);
    offset += part.size();
  }
  ASSERT_TRUE(run_until(*loop_, [&] {
    return client_.received.size() == data.size() && server_.received.size() == data.size();
  }));
  EXPECT_TRUE(client_.received == data.view());
  EXPECT_TRUE(server_.received == data.view());
  EXPECT_EQ(client_.connection->get_queued_bytes(), 0);
}

TEST_P(ConnectionTest, SendsMorePartsThanOneSystemCallAccepts) {
  connect_endpoints();
  for (int index = 0; index < 5000; ++index) client_.connection->send(Bytes("ab"));
  EXPECT_TRUE(run_until(*loop_, [&] { return server_.received.size() == 10000; }));
}

TEST_P(ConnectionTest, ReportsFlushedBytesOnlyAfterTheCall) {
  connect_endpoints();
  const int sent_count = client_.sent_count;
  client_.connection->send_copy("data");
  client_.connection->flush();
  EXPECT_EQ(client_.connection->get_queued_bytes(), 0);
  EXPECT_EQ(client_.sent_count, sent_count);
  EXPECT_TRUE(run_until(*loop_, [&] { return client_.sent_count > sent_count; }));
}

TEST_P(ConnectionTest, DeliversQueuedBytesBeforeCloseOfDestroyedPeer) {
  connect_endpoints();
  client_.connection->send_copy("last");
  client_.connection.reset();
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.error.has_value(); }));
  EXPECT_EQ(server_.received, "last");
  EXPECT_EQ(server_.error->code, ErrorCode::kUnavailable);
  const size_t queued_bytes = server_.connection->get_queued_bytes();
  server_.connection->send_copy("discarded");
  EXPECT_EQ(server_.connection->get_queued_bytes(), queued_bytes);
}

TEST_P(ConnectionTest, PauseStopsDeliveryAndAppliesBackpressure) {
  connect_endpoints();
  server_.connection->set_reading_paused(true);
  const Bytes data(std::string(kMiB, 'x'));
  for (int index = 0; index < 64; ++index) client_.connection->send(data);
  run_for(*loop_, 100ms);
  EXPECT_EQ(server_.received.size(), 0);
  EXPECT_GT(client_.connection->get_queued_bytes(), 0);
  server_.connection->set_reading_paused(false);
  EXPECT_TRUE(run_until(*loop_, [&] { return server_.received.size() == 64 * kMiB; }));
}

TEST_P(ConnectionTest, PauseHoldsBackEndOfStream) {
  connect_endpoints();
  server_.connection->set_reading_paused(true);
  client_.connection->send_copy("last");
  client_.connection.reset();
  run_for(*loop_, 20ms);
  EXPECT_FALSE(server_.error);
  server_.connection->set_reading_paused(false);
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.error.has_value(); }));
  EXPECT_EQ(server_.received, "last");
}

TEST_P(ConnectionTest, ReportsSendFailureWhilePaused) {
  connect_endpoints();
  server_.connection->set_reading_paused(true);
  client_.connection.reset();
  server_.connection->send(Bytes(std::string(8 * kMiB, 'x')));
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.error.has_value(); }));
  EXPECT_EQ(server_.error->code, ErrorCode::kUnavailable);
}

TEST_P(ConnectionTest, ReportsRefusedConnectionAndMalformedAddress) {
  const std::string closed_address = listener_->get_address();
  listener_.reset();
  for (const std::string& address : {closed_address, std::string("no-port")}) {
    Endpoint endpoint;
    endpoint.attach(loop_->get_network().connect(address));
    endpoint.connection->send_copy("data");
    ASSERT_TRUE(run_until(*loop_, [&] { return endpoint.error.has_value(); }));
    EXPECT_EQ(endpoint.error->code, ErrorCode::kUnavailable);
    EXPECT_THAT(endpoint.error->message, HasSubstr("cannot connect to " + address));
  }
}

TEST_P(ConnectionTest, ResolvesHostName) {
  const std::string address = listener_->get_address();
  connect_endpoints("localhost" + address.substr(address.find(':')));
  EXPECT_THAT(server_.connection->get_peer_address(), testing::StartsWith("127.0.0.1:"));
  EXPECT_EQ(server_.connection->get_peer_name(),
            options_.tls ? std::optional<std::string>("witness:a") : std::nullopt);
}

TEST_P(ConnectionTest, ListensOnPortOnlyAfterPreviousListenerIsDestroyed) {
  connect_endpoints();
  const std::string address = listener_->get_address();
  EXPECT_EQ(get_error_code(loop_->get_network().listen(address, {})), ErrorCode::kAlreadyExists);
  listener_.reset();
  EXPECT_TRUE(loop_->get_network().listen(address, {}));
}

TEST_P(ConnectionTest, HandlerMayDestroyEveryConnection) {
  std::vector<Endpoint> clients(100);
  for (Endpoint& client : clients) {
    client.attach(loop_->get_network().connect(listener_->get_address()));
    client.connection->send_copy("data");
  }
  ASSERT_TRUE(run_until(*loop_, [&] { return accepted_.size() == clients.size(); }));
  int delivery_count = 0;
  for (const auto& connection : accepted_) {
    connection->set_handlers({.on_data = [&](Bytes) {
      accepted_.clear();
      ++delivery_count;
    }});
  }
  EXPECT_TRUE(run_until(*loop_, [&] {
    return std::ranges::all_of(clients, [](Endpoint& client) { return client.error.has_value(); });
  }));
  EXPECT_EQ(delivery_count, 1);
}

TEST_P(ConnectionTest, MovesBetweenThreadsDuringTransferWithoutLosingBytes) {
  const std::unique_ptr<SystemLoop> loops[] = {get_value(create_system_loop(options_)),
                                               get_value(create_system_loop(options_))};
  const std::string data = generate_data(4 * kMiB);
  client_.attach(loop_->get_network().connect(listener_->get_address()));
  client_.connection->send_copy(data);
  ASSERT_TRUE(run_until(*loop_, [&] { return !accepted_.empty(); }));

  // The first move precedes the TLS handshake. Every delivery is echoed and causes another move.
  Connection& echo = *accepted_.front();
  size_t move_count = 0;
  Task move_connection = [&] {
    echo.move_to(*loops[move_count++ % 2], [&] {
      echo.set_handlers({.on_data = [&](Bytes part) {
        echo.send(std::move(part));
        move_connection();
      }});
    });
  };
  move_connection();
  std::jthread threads[] = {std::jthread([&] { loops[0]->run(); }),
                            std::jthread([&] { loops[1]->run(); })};
  EXPECT_TRUE(run_until(*loop_, [&] { return client_.received.size() == data.size(); }));
  for (const auto& loop : loops) loop->stop();
  for (std::jthread& thread : threads) thread.join();
  accepted_.clear();
  EXPECT_TRUE(client_.received == data);
  EXPECT_GT(move_count, 8);
}

TEST_P(ConnectionTest, RetainedSlicesOfBulkTransferMerge) {
  connect_endpoints();
  std::vector<Bytes> parts;
  size_t byte_count = 0;
  server_.connection->set_handlers({.on_data = [&](Bytes part) {
    byte_count += part.size();
    if (parts.empty() || !parts.back().try_extend(part)) parts.push_back(std::move(part));
  }});
  const std::string data = generate_data(8 * kMiB);
  client_.connection->send_copy(data);
  ASSERT_TRUE(run_until(*loop_, [&] { return byte_count == data.size(); }));
  std::string received;
  for (const Bytes& part : parts) received += part.view();
  EXPECT_TRUE(received == data);
  EXPECT_GE(std::ranges::max(parts, {}, &Bytes::size).size(), 256 * kKiB);
}

INSTANTIATE_TEST_SUITE_P(, ConnectionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "tls" : "plain"; });

}  // namespace
}  // namespace walwitness

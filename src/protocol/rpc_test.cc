#include <gtest/gtest.h>

#include <list>

#include "base/result_testing.h"
#include "protocol/rpc_client.h"
#include "protocol/rpc_server.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class RpcTest : public testing::Test {
 protected:
  void SetUp() override {
    get_value(server_->listen("server:1"));
    server_->add_request_handler<ReadLog>(
        [this](const Identity&, const ReadLog&, auto reply) { replies_.push_back(reply); });
  }

  /// Returns the index in results_.
  size_t start_call(Duration timeout = 1h) {
    const size_t index = results_.size();
    results_.emplace_back();
    client_->call(ReadLog{}, timeout, [this, index](auto result) { results_[index] = result; });
    return index;
  }
  Result<ReadLogResponse> wait_for_result(size_t index) {
    CHECK(world_.run_until([&] { return results_[index].has_value(); }), "call {} hangs", index);
    return *results_[index];
  }

  simulation::World world_;
  simulation::Machine& server_machine_ = world_.add_machine("server");
  simulation::Machine& client_machine_ = world_.add_machine("client");
  EventLoop& server_loop_ = server_machine_.start_process().get_loop();
  EventLoop& client_loop_ = client_machine_.start_process().get_loop();
  std::unique_ptr<RpcServer> server_ = std::make_unique<RpcServer>(server_loop_);
  std::unique_ptr<RpcClient> client_ = std::make_unique<RpcClient>(client_loop_, "server:1");
  std::vector<Callback<ReadLogResponse>> replies_;
  std::vector<std::optional<Result<ReadLogResponse>>> results_;
};

TEST_F(RpcTest, MatchesRepliesThatArriveOutOfOrder) {
  start_call();
  start_call();
  world_.run_for(1s);
  replies_.at(1)(make_error(ErrorCode::kStaleTerm, "second"));
  replies_.at(0)(ReadLogResponse{"first"});
  EXPECT_EQ(get_value(wait_for_result(0)).data, "first");
  EXPECT_EQ(get_error_code(wait_for_result(1)), ErrorCode::kStaleTerm);
}

TEST_F(RpcTest, TimeoutFailsOnlyItsCallWhileTheServerAnswersOthers) {
  start_call(2s);
  start_call();
  start_call();
  world_.run_for(1s);
  replies_.at(1)(ReadLogResponse{});
  EXPECT_EQ(get_error_code(wait_for_result(0)), ErrorCode::kTimeout);
  replies_.at(0)(ReadLogResponse{"late"});
  replies_.at(2)(ReadLogResponse{"third"});
  EXPECT_EQ(get_value(wait_for_result(2)).data, "third");
}

TEST_F(RpcTest, TimeoutOnSilentConnectionFailsAllCallsAndReconnects) {
  world_.get_fabric().partition(client_machine_, server_machine_);
  start_call(1s);
  EXPECT_EQ(get_error_code(wait_for_result(start_call())), ErrorCode::kTimeout);
  world_.get_fabric().heal_all();
  const size_t index = start_call();
  world_.run_for(10s);
  replies_.at(replies_.size() - 1)(ReadLogResponse{"data"});
  EXPECT_EQ(get_value(wait_for_result(index)).data, "data");
}

TEST_F(RpcTest, ReplyMayOutliveServerAndCallbackMayDestroyClient) {
  int callback_count = 0;
  for (int count = 0; count < 2; ++count) {
    client_->call(ReadLog{}, 1h, [&](const auto& result) {
      EXPECT_EQ(get_error_code(result), ErrorCode::kUnavailable);
      ++callback_count;
      client_.reset();
    });
  }
  world_.run_for(1s);
  server_.reset();
  replies_.at(0)(ReadLogResponse{});
  world_.run_for(1s);
  EXPECT_EQ(callback_count, 1);
}

TEST_F(RpcTest, ServerStopsReadingAtThePendingRequestLimit) {
  for (size_t count = 0; count < RpcServer::kMaxPendingRequestCount + 5; ++count) start_call();
  world_.run_for(1s);
  EXPECT_EQ(replies_.size(), RpcServer::kMaxPendingRequestCount);
  replies_.at(0)(ReadLogResponse{});
  world_.run_for(1s);
  EXPECT_EQ(replies_.size(), RpcServer::kMaxPendingRequestCount + 1);
}

TEST_F(RpcTest, ServerStopsReadingWhileResponsesAreQueued) {
  size_t request_count = 0;
  server_->add_request_handler<ReadLog>([&](const Identity&, const ReadLog&, auto reply) {
    ++request_count;
    reply(ReadLogResponse{std::string(kMiB, 'x')});
  });
  ASSERT_TRUE(wait_for_result(start_call()));
  world_.get_fabric().block(server_machine_, client_machine_);
  for (int count = 0; count < 24; ++count) start_call();
  world_.run_for(1s);
  EXPECT_LE(request_count, RpcServer::kMaxQueuedBytes / kMiB + 2);
  world_.get_fabric().heal_all();
  EXPECT_TRUE(wait_for_result(24));
}

TEST_F(RpcTest, ServerStopsReadingWhileLargeReadsAreUnanswered) {
  for (int count = 0; count < 100; ++count) {
    client_->call(ReadLog{.end_lsn = Lsn{kMiB}}, 1h, [](const auto&) {});
  }
  world_.run_for(1s);
  EXPECT_EQ(replies_.size(), RpcServer::kMaxQueuedBytes / kMiB);
  replies_.at(0)(ReadLogResponse{});
  world_.run_for(1s);
  EXPECT_EQ(replies_.size(), RpcServer::kMaxQueuedBytes / kMiB + 1);
}

TEST_F(RpcTest, UnknownRequestFailsOnlyItsCall) {
  start_call();
  std::optional<ErrorCode> code;
  client_->call(Seal{}, 1h, [&](const auto& result) { code = get_error_code(result); });
  world_.run_for(1s);
  EXPECT_EQ(code, ErrorCode::kProtocolError);
  replies_.at(0)(ReadLogResponse{});
  EXPECT_TRUE(wait_for_result(0));
}

TEST_F(RpcTest, OversizedRequestOrResponseFailsOnlyItsCall) {
  const std::string oversized(kMaxFrameBodyBytes, 'x');
  start_call();
  start_call();
  std::optional<ErrorCode> code;
  client_->call(ReadLog{oversized}, 1h, [&](const auto& result) { code = get_error_code(result); });
  world_.run_for(1s);
  EXPECT_EQ(code, ErrorCode::kLimitExceeded);
  replies_.at(0)(ReadLogResponse{oversized});
  EXPECT_EQ(get_error_code(wait_for_result(0)), ErrorCode::kLimitExceeded);
  replies_.at(1)(ReadLogResponse{});
  EXPECT_TRUE(wait_for_result(1));
}

TEST_F(RpcTest, TruncatesErrorMessageOfPeer) {
  start_call();
  world_.run_for(1s);
  replies_.at(0)(make_error(Error{ErrorCode::kIoError, std::string(kMiB, 'x')}));
  EXPECT_EQ(wait_for_result(0).error().message.size(), kMaxPeerMessageBytes);
}

TEST_F(RpcTest, SilentConnectionsDoNotLockOutRequests) {
  server_.reset();
  server_ = std::make_unique<RpcServer>(server_loop_, 3);
  SetUp();
  std::vector<std::unique_ptr<Connection>> silent_connections(5);
  for (auto& connection : silent_connections)
    connection = client_loop_.get_network().connect("server:1");
  world_.run_for(1s);
  start_call();
  world_.run_for(1s);
  for (auto& connection : silent_connections)
    connection = client_loop_.get_network().connect("server:1");
  world_.run_for(1s);
  ASSERT_EQ(replies_.size(), 1);
  replies_[0](ReadLogResponse{});
  EXPECT_TRUE(wait_for_result(0));
}

TEST_F(RpcTest, IdleConnectionsThatOnceSentARequestDoNotLockOutANewOne) {
  server_.reset();
  server_ = std::make_unique<RpcServer>(server_loop_, 4);
  SetUp();
  start_call();
  std::list<RpcClient> clients;
  for (size_t count = 1; count <= 10; ++count) {
    world_.run_for(1s);
    clients.emplace_back(client_loop_, "server:1").call(ReadLog{}, 1h, [](const auto&) {});
    ASSERT_TRUE(world_.run_until([&] { return replies_.size() > count; }));
    replies_.back()(ReadLogResponse{});
  }
  replies_[0](ReadLogResponse{});
  EXPECT_TRUE(wait_for_result(0));
}

TEST_F(RpcTest, PendingReadsOfAllConnectionsAreBounded) {
  std::list<RpcClient> clients;
  for (int count = 0; count < 1000; ++count) {
    RpcClient& client = clients.emplace_back(client_loop_, "server:1");
    for (int index = 0; index < 16; ++index) {
      client.call(ReadLog{.end_lsn = Lsn{kMiB}}, 1h, [](const auto&) {});
    }
  }
  world_.run_for(1s);
  EXPECT_LE(replies_.size() * kMiB, RpcServer::kMaxTotalQueuedBytes + kMiB);
  start_call();
  world_.run_for(1s);
  replies_.back()(ReadLogResponse{});
  EXPECT_TRUE(wait_for_result(0));
}

TEST_F(RpcTest, ServerClosesConnectionWithoutCompleteRequest) {
  Channel channel(client_loop_, client_loop_.get_network().connect("server:1"));
  std::optional<ErrorCode> code;
  channel.set_handlers({.on_closed = [&](const Error& error) { code = error.code; }});
  channel.get_connection().send_copy("WW");
  world_.run_for(RpcServer::kFirstRequestTimeout - 1s);
  EXPECT_EQ(code, std::nullopt);
  world_.run_for(2s);
  EXPECT_EQ(code, ErrorCode::kTimeout);
}

TEST_F(RpcTest, SilentConnectionsDoNotLockOutARequest) {
  std::vector<std::unique_ptr<Connection>> connections(RpcServer::kMaxConnectionCount);
  for (auto& connection : connections) connection = client_loop_.get_network().connect("server:1");
  world_.run_for(1s);
  start_call();
  world_.run_for(1s);
  EXPECT_EQ(replies_.size(), 1);
}

TEST_F(RpcTest, SessionReceivesTheFramesThatFollowItsRequest) {
  std::unique_ptr<Channel> session;
  std::vector<MessageType> types;
  server_->add_session_handler<OpenWriter>([&](const Identity&, OpenWriter, uint32_t,
                                               auto channel) {
    session = std::move(channel);
    session->set_handlers({.on_frame = [&](const Frame& frame) { types.push_back(frame.type); }});
  });
  Channel channel(client_loop_, client_loop_.get_network().connect("server:1"));
  channel.send(OpenWriter{}, 1);
  channel.send(Append{});
  world_.run_for(2 * RpcServer::kIdleTimeout);
  channel.send(Append{});
  world_.run_for(1s);
  EXPECT_EQ(types, std::vector(2, MessageType::kAppend));
}

}  // namespace
}  // namespace walwitness

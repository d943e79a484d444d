#include "postgres/replication_connection.h"

#include <gmock/gmock.h>

#include "io/connection_testing.h"
#include "postgres/wire.h"

namespace walwitness::postgres {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string encode_wal(uint64_t begin_lsn, const std::string& data) {
  return encode_message('d', encode_wal_header(Lsn{begin_lsn}, {}) + data);
}

/// The client logs in through libpq, to a server that the test scripts.
class ReplicationConnectionTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto listener = get_value(loop_->get_network().listen(
        "127.0.0.1:0", [this](auto connection) { server_.attach(std::move(connection)); }));
    client_.emplace(*loop_, PqOptions{listener->get_address(), {{"sslmode", "disable"}}, kTimeout});
    ASSERT_TRUE(run_until(*loop_, [&] { return !server_.received.empty(); }));
    server_.received.clear();
  }

  void accept_login() {
    send(encode_message('R', std::string(4, '\0')) + encode_parameter("in_hot_standby", "on") +
         encode_ready_for_query());
  }
  static std::string encode_parameter(std::string_view name, std::string_view value) {
    return encode_message('S', FieldWriter().write_string(name).write_string(value).take_output());
  }
  void send(const std::string& messages) const { server_.connection->send_copy(messages); }
  void expect_request(const std::string& expected) {
    ASSERT_TRUE(run_until(*loop_, [&] { return server_.received.size() >= expected.size(); }));
    EXPECT_EQ(std::exchange(server_.received, {}), expected);
  }
  void expect_query(const std::string& text) { expect_request(encode_message('Q', text + '\0')); }
  void wait_for_events(size_t event_count) {
    ASSERT_TRUE(run_until(*loop_, [&] { return events_.size() >= event_count; }));
  }

  void record_result(const Result<PqResult>& result) {
    if (result) return events_.push_back("done " + result->get_text(0, 0));
    errors_.push_back(result.error());
    events_.push_back("failed " + client_->get_sqlstate());
  }
  void execute(const std::string& text) {
    client_->execute(text, [this](const Result<PqResult>& result) { record_result(result); });
  }
  void start_streaming() {
    const auto on_wal = [this](const WalData& wal) {
      events_.emplace_back(wal.data.view());
      if (after_wal_) after_wal_();
    };
    client_->start_copy(
        "START", {.on_wal = on_wal,
                  .on_message = [this](std::string_view body) { events_.emplace_back(body); },
                  .on_done = [this](const Result<PqResult>& result) { record_result(result); }});
    accept_login();
    expect_query("START");
    send(encode_message('W', std::string(3, '\0')));
  }

  static constexpr Duration kTimeout = std::chrono::seconds(60);
  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  Endpoint server_;
  std::optional<ReplicationConnection> client_;
  Task after_wal_;
  std::vector<std::string> events_;
  std::vector<Error> errors_;
};

TEST_F(ReplicationConnectionTest, PipelinesQueuedCommandsAndTerminatesOnlyAtItsDestruction) {
  execute("A");
  execute("B");
  accept_login();
  expect_request(encode_message('Q', std::string("A\0", 2)) +
                 encode_message('Q', std::string("B\0", 2)));
  EXPECT_EQ(client_->get_server_address(), "127.0.0.1");
  EXPECT_EQ(client_->get_server_parameter("in_hot_standby"), "on");
  send(encode_error({sqlstate::kUndefinedFile, "no\nfile"}, false) + encode_ready_for_query());
  send(encode_message('N', "") + encode_row({{"name", "value"}, {"null", std::nullopt}}) +
       encode_command_complete("B") + encode_parameter("in_hot_standby", "off") +
       encode_ready_for_query());
  wait_for_events(2);
  EXPECT_THAT(events_, ElementsAre("failed 58P01", "done value"));
  EXPECT_EQ(errors_.at(0).code, ErrorCode::kNotFound);
  EXPECT_THAT(errors_.at(0).message, HasSubstr("ERROR:  no file"));
  EXPECT_EQ(client_->get_server_parameter("in_hot_standby"), "off");
  client_.reset();
  expect_request(encode_message('X', ""));
}

TEST_F(ReplicationConnectionTest, RefusedLoginFailsEveryCommandWithItsSqlstate) {
  execute("A");
  execute("B");
  send(encode_error({sqlstate::kInvalidPassword, "wrong password"}, true));
  wait_for_events(2);
  EXPECT_THAT(events_, ElementsAre("failed 28P01", "failed 28P01"));
  EXPECT_EQ(errors_.at(1).code, ErrorCode::kPermissionDenied);
}

TEST_F(ReplicationConnectionTest, AnswersCopyDoneAndIgnoresLaterKeepalives) {
  start_streaming();
  send(encode_wal(0, "wal") + encode_message('d', "before") + encode_message('c', "") +
       encode_message('d', "after"));
  expect_request(encode_message('c', ""));
  client_->send_status({});
  send(encode_row({{"next_tli", "2"}}) + encode_command_complete("") + encode_ready_for_query());
  execute("NEXT");
  expect_query("NEXT");
  EXPECT_THAT(events_, ElementsAre("wal", "before", "done 2"));
}

TEST_F(ReplicationConnectionTest, PauseHoldsBackReceivedMessagesAndTheClose) {
  after_wal_ = [&] { client_->set_reading_paused(true); };
  start_streaming();
  send(encode_wal(0, "a") + encode_wal(1, "b"));
  wait_for_events(1);
  send(encode_wal(2, "c"));
  server_.connection.reset();
  for (size_t event_count = 1; event_count < 4; ++event_count) {
    run_for(*loop_, std::chrono::milliseconds(5));
    ASSERT_EQ(events_.size(), event_count);
    client_->set_reading_paused(false);
    wait_for_events(event_count + 1);
  }
  EXPECT_THAT(events_, ElementsAre("a", "b", "c", "failed "));
  EXPECT_EQ(errors_.at(0).code, ErrorCode::kUnavailable);
}

TEST_F(ReplicationConnectionTest, FatalErrorOutranksTheCloseThatFollowsIt) {
  start_streaming();
  send(encode_error({"57P01", "terminating connection"}, true));
  server_.connection.reset();
  wait_for_events(1);
  EXPECT_THAT(events_, ElementsAre("failed 57P01"));
}

TEST_F(ReplicationConnectionTest, HandlerMayDestroyTheConnection) {
  after_wal_ = [&] { client_.reset(); };
  start_streaming();
  send(encode_wal(0, "a") + encode_wal(1, "b"));
  expect_request(encode_message('X', ""));
  EXPECT_THAT(events_, ElementsAre("a"));
}

TEST_F(ReplicationConnectionTest, WalOutsideCopyIsAProtocolError) {
  start_streaming();
  send(encode_message('c', "") + encode_wal(0, "a"));
  wait_for_events(1);
  EXPECT_EQ(errors_.at(0).code, ErrorCode::kProtocolError);
}

}  // namespace
}  // namespace walwitness::postgres

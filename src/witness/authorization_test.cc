#include <thread>

#include "io/connection_testing.h"
#include "witness/witness_testing.h"

namespace walwitness {
namespace {

/// Runs a witness with mutual TLS on real threads, sockets and files.
class AuthorizationTest : public testing::Test {
 protected:
  AuthorizationTest() {
    set_log_level(LogLevel::kOff);
    std::optional<Status> start_status;
    for (auto& loop : worker_loops_) loop = create_loop("witness:host");
    witness_ = get_value(create_witness(
        {control_loop_.get(), {worker_loops_[0].get()}, {worker_loops_[1].get()}}, nullptr,
        {.name = "host",
         .data_directories = {directory_.get_path()},
         .journal = {.capacity_bytes = 16 * kMiB, .spare_bytes = kMiB}},
        [&](const Status& status) { start_status = status; }));
    for (auto& loop : worker_loops_) threads_.emplace_back([&loop] { loop->run(); });
    CHECK(run_until(*control_loop_, [&] { return start_status.has_value(); }), "no start");
    get_value(*start_status);
    threads_.emplace_back([this] { control_loop_->run(); });

    Synchronize creation{.base = configuration_, .term = Term{1}};
    configuration_.term = Term{1};
    configuration_.history = {{Term{1}, Lsn{}}};
    configuration_.witness = {"host"};
    SynchronizeResponse response;
    while (!response.is_complete) response = get_value(call("controller:c", creation));
    configuration_.witness.incarnation = response.incarnation;
    get_value(call("operator:o", ApplyConfiguration{configuration_}));
  }

  ~AuthorizationTest() override {
    control_loop_->stop();
    for (auto& loop : worker_loops_) loop->stop();
    for (std::thread& thread : threads_) thread.join();
  }

  std::unique_ptr<SystemLoop> create_loop(const std::string& identity) {
    return get_value(create_system_loop({.tls = certificates_.load_context(identity)}));
  }

  template <typename Request>
  Result<typename Request::Response> call(const std::string& identity, const Request& request) {
    const std::unique_ptr<SystemLoop> loop = create_loop(identity);
    RpcClient client(*loop, witness_->get_address());
    return wait_for_result<typename Request::Response>(
        *loop, [&](auto on_done) { client.call(request, std::chrono::seconds(30), on_done); });
  }

  template <typename Request>
  bool is_denied(const std::string& identity, const Request& request) {
    return get_error_code(call(identity, request)) == ErrorCode::kPermissionDenied;
  }

  TestCertificates certificates_;
  TemporaryDirectory directory_;
  std::unique_ptr<SystemLoop> control_loop_ = create_loop("witness:host");
  std::array<std::unique_ptr<SystemLoop>, 2> worker_loops_;
  std::unique_ptr<Witness> witness_;
  std::vector<std::thread> threads_;
  Configuration configuration_{.stream = "ledger", .primary = {"main"}, .replicas = {{"east"}}};
};

TEST_F(AuthorizationTest, OnlyOperatorsAndControllersControlStreams) {
  for (const std::string identity : {"database:ledger:main", "witness:other"}) {
    EXPECT_TRUE(is_denied(identity, Seal{configuration_, Term{2}}));
    EXPECT_TRUE(is_denied(identity, GetConfiguration{configuration_.stream}));
    EXPECT_TRUE(is_denied(identity, Synchronize{configuration_, Term{2}}));
    EXPECT_TRUE(is_denied(identity, ApplyConfiguration{configuration_}));
    EXPECT_TRUE(is_denied(identity, PrepareRemoval{configuration_, "east"}));
    EXPECT_TRUE(is_denied(identity, GetHostStatus{}));
  }
  EXPECT_EQ(get_value(call("controller:c", GetHostStatus{})).streams.at(0).role,
            WitnessRole::kServing);
}

TEST_F(AuthorizationTest, DatabaseNodeActsOnlyAsItselfInItsOwnStream) {
  const OpenWriter open_writer{"ledger", {}, Term{1}, "main"};
  const OpenReader open_reader{"ledger", {}, Term{1}, "east"};
  const BeginResync begin_resync{"ledger", {}, Term{1}, "east"};
  const ReadLog read_log{"ledger", {}, configuration_.history};
  EXPECT_TRUE(is_denied("database:other:main", open_writer));
  EXPECT_TRUE(is_denied("database:ledger:east", open_writer));
  EXPECT_TRUE(is_denied("database:other:east", open_reader));
  EXPECT_TRUE(is_denied("database:ledger:main", begin_resync));
  EXPECT_TRUE(is_denied("database:other:east", read_log));

  EXPECT_TRUE(call("database:ledger:main", open_writer));
  EXPECT_TRUE(call("database:ledger:east", open_reader));
  EXPECT_TRUE(call("database:ledger:east", begin_resync));
  EXPECT_TRUE(call("witness:other", read_log));
}

TEST_F(AuthorizationTest, LimitsTheConnectionsOfOneDatabaseCertificate) {
  const std::unique_ptr<SystemLoop> loop = create_loop("database:other:main");
  std::deque<Channel> channels;
  std::vector<ErrorCode> close_codes;
  const auto on_closed = [&](const Error& error) { close_codes.push_back(error.code); };
  while (channels.size() < RpcServer::kMaxTenantConnectionCount + 3) {
    Channel& channel =
        channels.emplace_back(*loop, loop->get_network().connect(witness_->get_address()));
    channel.set_handlers({.on_closed = on_closed});
    channel.get_connection().send_copy("WW");
  }
  ASSERT_TRUE(run_until(*loop, [&] { return close_codes.size() >= 3; }));
  EXPECT_EQ(close_codes, std::vector(3, ErrorCode::kLimitExceeded));
  EXPECT_TRUE(call("database:ledger:east", ReadLog{"ledger", {}, configuration_.history}));
}

}  // namespace
}  // namespace walwitness

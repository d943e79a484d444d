#include "client/snapshot_messages.h"
#include "io/certificates.h"
#include "io/loop_testing.h"
#include "protocol/channel.h"
#include "protocol/status_messages.h"
#include "registry/schema.h"
#include "walwitness/database_node.h"

namespace walwitness {
namespace {

/// Accepts a node's registration, and announces nothing.
class RecordingRegistry final : public Registry {
 public:
  void read(const std::string&, Match, Callback<std::vector<RegistryEntry>>) override {}
  void write(RegistryWrite request, Callback<int64_t>) override {
    node_record = get_value(decode_record<NodeRecord>(*request.value));
  }
  std::unique_ptr<RegistryWatch> watch(const std::string&, Match, WatchHandler on_change) override {
    on_change({});
    return nullptr;
  }
  void grant_lease(Duration, Callback<int64_t>) override {}
  void renew_lease(int64_t, Callback<void>) override {}

  NodeRecord node_record;
};

class EmptyDatabase final : public StateMachine {
  class EmptySnapshot final : public Snapshot {
    std::optional<std::string> read_chunk() override { return std::nullopt; }
  };
  void apply_record(Lsn, std::string_view) override {}
  void abandon_records(Lsn) override {}
  void handle_role_change(NodeRole) override {}
  void handle_space_available() override {}
  void handle_failure(const Error&) override {}
  std::unique_ptr<Snapshot> create_snapshot() override { return std::make_unique<EmptySnapshot>(); }
  void clear_state() override {}
  Status restore_chunk(std::string_view) override { return {}; }
};

/// Runs a node with mutual TLS, on a real loop and disk.
class NodeAuthorizationTest : public testing::Test {
 protected:
  using Identities = std::vector<std::string>;

  NodeAuthorizationTest() {
    get_value(create_certificates({directory_.get_path(), identities_}));
    loop_ = create_loop("database:stream:peer");
    node_ = get_value(open_database_node(*loop_, registry_, database_,
                                         {.name = "node",
                                          .stream = "stream",
                                          .data_directory = directory_.get_path("data"),
                                          .log_capacity_bytes = 8 * kMiB}));
  }

  std::unique_ptr<SystemLoop> create_loop(const std::string& identity) {
    const TlsFiles files = get_certificate_files(directory_.get_path(), identity);
    return get_value(create_system_loop({.tls = get_value(load_tls_context(files))}));
  }

  template <typename Request>
  Identities list_permitted_identities(const Request& request) {
    Identities permitted;
    for (const std::string& identity : identities_) {
      const auto client_loop = create_loop(identity);
      // Unlike RpcClient, a channel passes on the node's answer whatever stream the request names.
      Channel channel(*client_loop,
                      client_loop->get_network().connect(registry_.node_record.address));
      std::optional<Result<typename Request::Response>> response;
      channel.set_handlers(
          {.on_frame =
               [&](const Frame& frame) {
                 response = decode_response<typename Request::Response>(frame);
               },
           .on_closed = [&](const Error& error) { response = make_error(error); }});
      channel.send(request, 1);
      while (!response) {
        run_for(*client_loop, std::chrono::microseconds(1));
        run_for(*loop_, std::chrono::microseconds(1));
      }
      if (get_error_code(*response) != ErrorCode::kPermissionDenied) permitted.push_back(identity);
    }
    return permitted;
  }

  const Identities identities_ = {"operator:a", "controller:a", "witness:a", "database:stream:peer",
                                  "database:other:peer"};
  TemporaryDirectory directory_;
  std::unique_ptr<SystemLoop> loop_;
  RecordingRegistry registry_;
  EmptyDatabase database_;
  std::unique_ptr<DatabaseNode> node_;
};

TEST_F(NodeAuthorizationTest, PermitsControlRequestsOnlyToOperatorsAndControllers) {
  const Identities expected = {"operator:a", "controller:a"};
  const Configuration base{.stream = "stream", .primary = {"node"}};
  EXPECT_EQ(list_permitted_identities(Seal{base, Term{1}}), expected);
  EXPECT_EQ(list_permitted_identities(Synchronize{base, Term{1}}), expected);
  EXPECT_EQ(list_permitted_identities(ApplyConfiguration{base}), expected);
  EXPECT_EQ(list_permitted_identities(GetConfiguration{"stream"}), expected);
  EXPECT_EQ(list_permitted_identities(RequestResync{"stream"}), expected);
}

TEST_F(NodeAuthorizationTest, HidesLogAndStatusFromOtherStreams) {
  const Identities expected = {"operator:a", "controller:a", "witness:a", "database:stream:peer"};
  for (const char* stream : {"stream", "other"}) {
    EXPECT_EQ(list_permitted_identities(ReadLog{stream}), expected);
    EXPECT_EQ(list_permitted_identities(GetDatabaseStatus{stream}), expected);
  }
}

TEST_F(NodeAuthorizationTest, GivesSnapshotOnlyToNamedNodeOfItsStream) {
  const Identities expected = {"operator:a", "database:stream:peer"};
  EXPECT_EQ(list_permitted_identities(OpenSnapshot{"stream", {}, "peer"}), expected);
  EXPECT_EQ(list_permitted_identities(ReadSnapshot{"peer"}), expected);
  EXPECT_EQ(list_permitted_identities(ReadSnapshot{"another"}), Identities{"operator:a"});
}

}  // namespace
}  // namespace walwitness

#include "registry/rollback_guard.h"

#include <gmock/gmock.h>

#include "registry/etcd_testing.h"

namespace walwitness::etcd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class RollbackGuardTest : public testing::Test {
 protected:
  RollbackGuardTest() { wait_until_readable(); }

  std::unique_ptr<Registry> connect_registry() {
    return get_value(create_etcd_registry(*loop_, {cluster_.get_urls(), std::nullopt, 30s}));
  }
  void wait_until_readable() {
    const TimePoint deadline = loop_->get_time() + 60s;
    const auto read_key = [&](auto done) { other_->read("key", Registry::Match::kKey, done); };
    while (!wait_for_result<std::vector<RegistryEntry>>(*loop_, read_key)) {
      CHECK(loop_->get_time() < deadline, "etcd did not start");
      run_for(*loop_, 20ms);
    }
  }
  Result<int64_t> write_key(Registry& registry, const RegistryWrite& write) {
    return wait_for_result<int64_t>(*loop_, [&](auto done) { registry.write(write, done); });
  }
  std::optional<ErrorCode> write_guarded(Registry& registry) {
    return get_error_code(write_key(registry, {.key = "key", .value = "", .is_guarded = true}));
  }
  std::string check_reason(Registry& registry) {
    const auto check_health = [&](auto done) { registry.check_health(done); };
    return get_value(wait_for_result<RegistryHealth>(*loop_, check_health)).rollback_reason;
  }
  Result<std::vector<RegistryEntry>> read_guarded(Registry& registry) {
    return wait_for_result<std::vector<RegistryEntry>>(
        *loop_, [&](auto done) { registry.read_guarded("key", done); });
  }
  int64_t begin_recovery() {
    return get_value(
        wait_for_result<int64_t>(*loop_, [&](auto done) { other_->begin_recovery(done); }));
  }
  void raise_revision() {
    for (int count = 0; count < 20; ++count) get_value(write_key(*other_, {"key", ""}));
  }
  void restart_empty() {
    cluster_.kill_member(0);
    cluster_.delete_member_data(0);
    cluster_.start_member(0);
    other_ = connect_registry();
    wait_until_readable();
  }

  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  TestCluster cluster_{*loop_, 1};
  std::unique_ptr<Registry> registry_ = connect_registry();
  std::unique_ptr<Registry> other_ = connect_registry();
};

TEST_F(RollbackGuardTest, MinRaftIndexIsExactIfEveryEntryRaisesTheRevision) {
  Client client(*loop_, {cluster_.get_urls(), std::nullopt, 30s});
  const auto get_status = [&] {
    return get_value(wait_for_result<Response>(
        *loop_, [&](auto done) { client.send_request(encode_status(), done); }));
  };
  raise_revision();
  const StoredPosition position{{.raft_index = get_status().raft_index},
                                get_value(write_key(*other_, {"key", ""}))};
  raise_revision();
  const Response status = get_status();
  EXPECT_EQ(get_min_raft_index(position, status.revision), status.raft_index);
}

TEST_F(RollbackGuardTest, WriteFailsIfAnotherProcessStoredAFindingSinceTheLastCheck) {
  for (const RegistryWrite& finding :
       {RegistryWrite{kRollbackKey, "malformed"},
        RegistryWrite{kShutdownKeyPrefix + "host",
                      encode_record(ShutdownRecord{.rollback_reason = "reason"})}}) {
    ASSERT_EQ(write_guarded(*registry_), std::nullopt);
    get_value(write_key(*other_, finding));
    EXPECT_EQ(write_guarded(*registry_), ErrorCode::kConflict);
    EXPECT_EQ(write_guarded(*registry_), ErrorCode::kDataLoss);
    get_value(write_key(*other_, {finding.key}));
    EXPECT_EQ(write_guarded(*registry_),
              finding.key == kRollbackKey ? std::nullopt : std::optional(ErrorCode::kDataLoss));
  }
}

TEST_F(RollbackGuardTest, FindingOutlastsItsEvidenceUntilARecoveryEnds) {
  raise_revision();
  ASSERT_EQ(write_guarded(*registry_), std::nullopt);
  restart_empty();
  EXPECT_EQ(write_guarded(*registry_), ErrorCode::kDataLoss);
  raise_revision();
  raise_revision();
  EXPECT_THAT(check_reason(*connect_registry()), HasSubstr("observed_revision"));

  const int64_t revision = begin_recovery();
  EXPECT_EQ(write_guarded(*registry_), ErrorCode::kDataLoss);
  get_value(write_key(*other_, {kRollbackKey, std::nullopt, revision}));
  EXPECT_EQ(write_guarded(*registry_), std::nullopt);
}

TEST_F(RollbackGuardTest, RevisionFromBeforeARecoveryIsNoEvidence) {
  raise_revision();
  ASSERT_EQ(check_reason(*registry_), "");
  restart_empty();
  get_value(write_key(*other_, {kRollbackKey, std::nullopt, begin_recovery()}));
  EXPECT_EQ(check_reason(*registry_), "");

  restart_empty();
  raise_revision();
  EXPECT_THAT(check_reason(*registry_), HasSubstr("recovery_id"));
}

TEST_F(RollbackGuardTest, DeniedStatusStopsNeitherWritesNorDetection) {
  FaultyProxy proxy(*loop_, cluster_.get_urls().front());
  proxy.is_status_denied = true;
  const auto registry =
      get_value(create_etcd_registry(*loop_, {{proxy.get_url()}, std::nullopt, 30s}));
  // The first write creates a position without a raft_index, and the recovery one with it.
  EXPECT_EQ(write_guarded(*registry), std::nullopt);
  EXPECT_EQ(check_reason(*other_), "");
  get_value(write_key(*other_, {kRollbackKey, std::nullopt, begin_recovery()}));
  EXPECT_EQ(write_guarded(*registry), std::nullopt);
  EXPECT_EQ(check_reason(*registry), "");

  get_value(write_key(*other_, {kPositionKey, encode_record(PositionRecord{.cluster_id = 1})}));
  EXPECT_THAT(check_reason(*registry), HasSubstr("cluster_id=1"));
  EXPECT_EQ(write_guarded(*registry), ErrorCode::kDataLoss);
}

TEST_F(RollbackGuardTest, GuardedReadFailsWhileAFindingIsStored) {
  get_value(write_key(*other_, {"key", "value"}));
  for (const RegistryWrite& finding :
       {RegistryWrite{kRollbackKey, encode_record(RollbackRecord{"reason"})},
        RegistryWrite{kShutdownKeyPrefix + "host",
                      encode_record(ShutdownRecord{.rollback_reason = "reason"})}}) {
    get_value(write_key(*other_, finding));
    EXPECT_EQ(get_error_code(read_guarded(*registry_)), ErrorCode::kDataLoss);
    get_value(write_key(*other_, {finding.key}));
    EXPECT_EQ(get_value(read_guarded(*registry_)).at(0).value, "value");
  }
}

TEST_F(RollbackGuardTest, GuardedReadFindsEvidenceAndWritesNothing) {
  const int64_t revision = get_value(write_key(*other_, {"key", "value"}));
  EXPECT_EQ(get_error_code(read_guarded(*registry_)), std::nullopt);
  const RegistryWrite position{kPositionKey, encode_record(PositionRecord{.cluster_id = 1})};
  EXPECT_EQ(get_value(write_key(*other_, position)), revision + 1);
  EXPECT_EQ(get_error_code(read_guarded(*registry_)), ErrorCode::kDataLoss);
  EXPECT_EQ(get_value(write_key(*other_, {"key", "value"})), revision + 2);

  get_value(write_key(*other_, {kRollbackKey, std::nullopt, begin_recovery()}));
  EXPECT_EQ(get_error_code(read_guarded(*registry_)), std::nullopt);
}

TEST_F(RollbackGuardTest, GuardedReadIsRepeatedIfARecoveryEndsBeforeItsSecondCheck) {
  get_value(write_key(*other_, {"key", "stale"}));
  FaultyProxy proxy(*loop_, cluster_.get_urls().front());
  const auto registry =
      get_value(create_etcd_registry(*loop_, {{proxy.get_url()}, std::nullopt, 30s}));
  const auto other_loop = get_value(create_system_loop());
  Client client(*other_loop, {cluster_.get_urls(), std::nullopt, 30s});
  const auto send_request = [&](const Request& request) {
    return get_value(wait_for_result<Response>(
        *other_loop, [&](auto done) { client.send_request(request, done); }));
  };
  const PositionRecord position{send_request(encode_status()).cluster_id, 0, /*recovery_id=*/1};
  // The first check takes two requests, and the read one.
  proxy.on_request = [&, request_count = 0]() mutable {
    if (++request_count != 4) return;
    send_request(encode_writes({{"key", "recovered"}, {kPositionKey, encode_record(position)}}));
  };
  EXPECT_EQ(get_value(read_guarded(*registry)).at(0).value, "recovered");
}

TEST_F(RollbackGuardTest, CallbackMayDestroyRegistry) {
  int callback_count = 0;
  for (int count = 0; count < 10; ++count) {
    registry_->check_health([&](const Result<RegistryHealth>&) {
      if (++callback_count == 2) registry_.reset();
    });
  }
  ASSERT_TRUE(run_until(*loop_, [&] { return registry_ == nullptr; }));
  run_for(*loop_, 50ms);
  EXPECT_EQ(callback_count, 2);
}

}  // namespace
}  // namespace walwitness::etcd

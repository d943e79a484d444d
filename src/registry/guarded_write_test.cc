#include <gtest/gtest.h>

#include "io/connection_testing.h"
#include "registry/etcd_access.h"
#include "registry/etcd_testing.h"

namespace walwitness::etcd {
namespace {

using namespace std::chrono_literals;

/// Runs one member with TLS and authentication.
class GuardedWriteTest : public testing::Test {
 protected:
  GuardedWriteTest() {
    EtcdOptions options = options_;
    options.require_authentication = false;
    AccessControl access(*loop_, options);
    wait_for_success<void>([&](auto done) { access.grant_access({credentials_}, done); });
  }

  template <typename T>
  void wait_for_success(const std::function<void(Callback<T>)>& start_request) {
    const TimePoint deadline = loop_->get_time() + 60s;
    for (; !wait_for_result<T>(*loop_, start_request); run_for(*loop_, 20ms)) {
      CHECK(loop_->get_time() < deadline, "etcd did not start");
    }
  }

  /// Also advances the Raft index beyond that of earlier tokens, so that etcd refuses them at once.
  void restore_snapshot() {
    cluster_.restore_current_snapshot(files_, credentials_);
    const auto registry = get_value(create_etcd_registry(*loop_, options_));
    for (int count = 0; count < 50; ++count) {
      wait_for_success<int64_t>([&](auto done) { registry->write({"other", ""}, done); });
    }
  }

  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  TestCertificates certificates_;
  TestCluster cluster_{*loop_, 1, certificates_.create_files("etcd:member")};
  const TlsFiles files_ = certificates_.create_files("operator:test");
  const Credentials credentials_ = get_value(load_credentials(files_));
  const EtcdOptions options_{cluster_.get_urls(), files_, 60s};
};

TEST_F(GuardedWriteTest, FailsIfEtcdIsRestoredBetweenItsCheckAndItsTransaction) {
  // The writer has its own loop, and is suspended while that loop does not run.
  const auto writer_loop = get_value(create_system_loop());
  const auto writer = get_value(create_etcd_registry(*writer_loop, options_));
  const auto read_key = [&](auto done) { writer->read("key", Registry::Match::kKey, done); };
  const auto write_key = [&](auto done) {
    writer->write({.key = "key", .value = "activation", .is_guarded = true}, done);
  };
  get_value(wait_for_result<std::vector<RegistryEntry>>(*writer_loop, read_key));

  // The three calls after the first share one check, and continue in order in one event. The reads
  // occupy the client's request slots, so the authorized transaction is queued during the restore.
  const Result<int64_t> revision = wait_for_result<int64_t>(*writer_loop, [&](auto done) {
    writer->check_health([](const auto&) {});
    writer->check_health([&](const auto&) {
      for (size_t count = 0; count < Client::kMaxConcurrentRequests; ++count) {
        read_key([](const auto&) {});
      }
    });
    write_key(done);
    writer->check_health([&](const auto&) { restore_snapshot(); });
  });

  EXPECT_EQ(get_error_code(revision), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(wait_for_result<int64_t>(*writer_loop, write_key)),
            ErrorCode::kDataLoss);
  EXPECT_TRUE(
      get_value(wait_for_result<std::vector<RegistryEntry>>(*writer_loop, read_key)).empty());
}

TEST_F(GuardedWriteTest, SucceedsWithoutAnEarlierLogin) {
  const auto writer = get_value(create_etcd_registry(*loop_, options_));
  EXPECT_TRUE(wait_for_result<int64_t>(*loop_, [&](auto done) {
    writer->write({.key = "key", .value = "", .is_guarded = true}, done);
  }));
}

}  // namespace
}  // namespace walwitness::etcd

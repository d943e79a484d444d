#include "registry/space_monitor.h"

#include <gmock/gmock.h>

#include "registry/etcd_testing.h"

namespace walwitness::etcd {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kQuotaBytes = 96 * kMiB;
constexpr uint64_t kRoundBytes = SpaceMonitor::kCompactionGrowthBytes + 4 * kMiB;

class SpaceMonitorTest : public testing::Test {
 protected:
  SpaceMonitorTest() {
    ::setenv("ETCD_QUOTA_BACKEND_BYTES", std::to_string(kQuotaBytes).c_str(), 1);
    cluster_.emplace(*loop_, 1);
    ::unsetenv("ETCD_QUOTA_BACKEND_BYTES");
    const EtcdOptions options{cluster_->get_urls(), std::nullopt, 30s};
    registry_ = get_value(create_etcd_registry(*loop_, options));
    client_.emplace(*loop_, options);
    wait_for_condition([&] { return send_request(encode_range({{"key"}})).has_value(); });
  }

  void wait_for_condition(const std::function<bool()>& is_met) {
    for (const TimePoint deadline = loop_->get_time() + 60s; !is_met(); run_for(*loop_, 20ms)) {
      CHECK(loop_->get_time() < deadline, "timeout");
    }
  }
  Result<Response> send_request(const Request& request) {
    return wait_for_result<Response>(*loop_,
                                     [&](auto done) { client_->send_request(request, done); });
  }
  Result<Response> rewrite_key() {
    return send_request(encode_write({"key", std::string(kMiB, 'x')}));
  }

  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  std::optional<TestCluster> cluster_;
  std::unique_ptr<Registry> registry_;
  std::optional<Client> client_;
};

TEST_F(SpaceMonitorTest, RewritesOfOneKeyDoNotFillTheQuota) {
  registry_->start_monitoring();
  for (uint64_t total_bytes = 0; total_bytes < kQuotaBytes; total_bytes += kRoundBytes) {
    const int64_t revision = get_value(rewrite_key()).revision;
    for (uint64_t bytes = 0; bytes < kRoundBytes; bytes += kMiB) ASSERT_TRUE(rewrite_key());
    // The writes continue at a low rate, because only growth triggers a compaction.
    wait_for_condition([&] {
      get_value(send_request(encode_write({"other", std::string(16 * kKiB, 'x')})));
      const Result<Response> old_value = send_request(encode_range({{"other"}, 0, revision}));
      return !old_value && is_already_compacted(old_value.error());
    });
  }
  EXPECT_FALSE(registry_->get_health().is_full);
}

TEST_F(SpaceMonitorTest, ReportsQuotaThatWasFilledWithoutAController) {
  Result<Response> response;
  for (uint64_t bytes = 0; response && bytes < 2 * kQuotaBytes; bytes += kMiB) {
    response = rewrite_key();
  }
  ASSERT_EQ(get_error_code(response), ErrorCode::kNoSpace);
  const auto check_health = [&](auto done) { registry_->check_health(done); };
  EXPECT_TRUE(get_value(wait_for_result<RegistryHealth>(*loop_, check_health)).is_full);

  registry_->start_monitoring();
  ASSERT_TRUE(run_until(*loop_, [&] { return registry_->get_health().database_bytes > 0; }));
  EXPECT_TRUE(registry_->get_health().is_full);
  EXPECT_GT(registry_->get_health().database_bytes, kQuotaBytes / 2);
}

}  // namespace
}  // namespace walwitness::etcd

#include "client/busy_reporter.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/result_testing.h"
#include "protocol/rpc_server.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// The test's thread is the database's. Its loop never runs, so it never ticks.
class BusyReporterTest : public testing::Test {
 protected:
  BusyReporterTest() {
    get_value(server_.listen("127.0.0.1:0"));
    server_.add_request_handler<ReportBusy>([this](const Identity&, const ReportBusy&, auto reply) {
      ++report_count_;
      reply(EmptyResponse{});
    });
    address_ = server_.get_address();
    server_thread_ = std::jthread([this] { server_loop_->run(); });
  }
  ~BusyReporterTest() override {
    server_loop_->post([this] { server_loop_->stop(); });
  }

  void start_reporter(Duration busy_timeout) {
    reporter_.emplace(*loop_, get_value(loop_->create_background_loop()), busy_timeout);
    reporter_->set_target(BusyReporter::Target{{{"witness", address_}}, {}});
  }
  void compute_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = loop_->get_time() + 60s;
    while (!is_done()) ASSERT_LT(loop_->get_time(), deadline);
  }

  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  std::unique_ptr<SystemLoop> server_loop_ = get_value(create_system_loop());
  RpcServer server_{*server_loop_};
  std::string address_;
  std::atomic<int> report_count_ = 0;
  std::optional<BusyReporter> reporter_;
  std::jthread server_thread_;
};

TEST_F(BusyReporterTest, ReportsAThreadThatComputesButNotOneThatIsBlocked) {
  start_reporter(1h);
  compute_until([&] { return report_count_ >= 3; });
  const int report_count = report_count_;
  std::this_thread::sleep_for(2s);
  // Reports for the time before the sleep can arrive late.
  EXPECT_LT(report_count_, report_count + 10);
  compute_until([&] { return report_count_ >= report_count + 10; });
}

TEST_F(BusyReporterTest, StopsAtTheBusyTimeout) {
  start_reporter(500ms);
  compute_until([&, end_time = loop_->get_time() + 2s] { return loop_->get_time() > end_time; });
  EXPECT_LE(report_count_, 5);
}

}  // namespace
}  // namespace walwitness

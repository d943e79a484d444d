#include <gmock/gmock.h>

#include "base/result_testing.h"
#include "metrics/monitoring_server.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::StartsWith;

TEST(MetricWriterTest, GroupsFamiliesAndEscapesLabels) {
  MetricWriter writer;
  writer.add_gauge("a", "First.", 1, {{"path", "x\"\\\ny"}});
  writer.add_counter("b_total", "Second.", 1234567890123);
  writer.add_gauge("a", "First.", 0.5, {{"path", "z"}, {"kind", "k"}});
  EXPECT_EQ(writer.get_text(), R"(# HELP walwitness_a First.
# TYPE walwitness_a gauge
walwitness_a{path="x\"\\\ny"} 1
walwitness_a{path="z",kind="k"} 0.5
# HELP walwitness_b_total Second.
# TYPE walwitness_b_total counter
walwitness_b_total 1234567890123
)");
}

TEST(MetricWriterTest, ScalesHistogramAndAccumulatesBuckets) {
  Histogram milliseconds;
  for (const uint64_t value : {100, 500, 900, 3000}) milliseconds.record(value);
  MetricWriter writer;
  writer.add_histogram("h", "Help.", milliseconds, 1000, std::array{0.5, 1.0});
  EXPECT_THAT(writer.get_text(), EndsWith(R"(walwitness_h_sum 4.5
walwitness_h_count 4
walwitness_h_bucket{le="0.5"} 2
walwitness_h_bucket{le="1"} 3
walwitness_h_bucket{le="+Inf"} 4
)"));
}

class MonitoringServerTest : public testing::Test {
 protected:
  struct Exchange {
    std::unique_ptr<Connection> connection;
    std::string response;
    bool is_closed = false;
  };

  void SetUp() override { get_value(server_.listen("host:9100")); }

  Exchange& start_exchange(std::string_view request) {
    Exchange& exchange = exchanges_.emplace_back(loop_.get_network().connect("host:9100"));
    exchange.connection->set_handlers(
        {.on_data = [&exchange](const Bytes& data) { exchange.response += data.view(); },
         .on_closed = [&exchange](const Error&) { exchange.is_closed = true; }});
    exchange.connection->send_copy(request);
    return exchange;
  }
  std::string send_request(std::string_view request) {
    const Exchange& exchange = start_exchange(request);
    world_.run_for(1s);
    EXPECT_TRUE(exchange.is_closed);
    return exchange.response;
  }

  simulation::World world_{1};
  EventLoop& loop_ = world_.add_machine("host").start_process().get_loop(0);
  Status readiness_;
  MonitoringServer server_{loop_,
                           {[](const auto& on_done) { on_done(MetricWriter()); },
                            [this](const auto& on_done) { on_done(readiness_); }}};
  std::deque<Exchange> exchanges_;
};

TEST_F(MonitoringServerTest, ReportsHealthAndReadinessSeparately) {
  EXPECT_THAT(send_request("GET /readyz?verbose HTTP/1.1\r\nHost: a\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
  readiness_ = make_error(ErrorCode::kUnavailable, "starting");
  EXPECT_THAT(send_request("GET /readyz HTTP/1.1\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 503"), EndsWith("starting\n")));
  EXPECT_THAT(send_request("GET /healthz HTTP/1.0\n\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(MonitoringServerTest, RejectsMalformedAndOversizedRequests) {
  EXPECT_THAT(send_request("HEAD /healthz HTTP/1.0\n\n"), testing::EndsWith("close\r\n\r\n"));
  EXPECT_THAT(send_request("GET /other HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("PUT /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_request("GET /metrics\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_request(std::string(HttpServer::kMaxRequestBytes + 1, 'x')),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(MonitoringServerTest, IdleConnectionsTimeOutAndBlockNoRequest) {
  for (size_t count = 0; count < HttpServer::kMaxConnectionCount; ++count) {
    start_exchange("GET /he");
  }
  world_.run_for(1s);
  EXPECT_THAT(send_request("GET /healthz HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(std::ranges::count(exchanges_, true, &Exchange::is_closed), 2);
  world_.run_for(HttpServer::kConnectionTimeout);
  EXPECT_TRUE(std::ranges::all_of(exchanges_, &Exchange::is_closed));
}

}  // namespace
}  // namespace walwitness

#include "controller/reconfiguration/log_copy.h"

#include <gtest/gtest.h>

#include "protocol/rpc_server.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Returns the result after 10 s of a copy whose node reports `get_flush_lsn(request_index)`.
/// It reaches no source during the first `outage`.
std::optional<Result<Incarnation>> run_copy(uint64_t (*get_flush_lsn)(uint64_t),
                                            Duration outage = {}, bool should_retry = false) {
  simulation::World world;
  simulation::Process& process = world.add_machine("host").start_process();
  EventLoop& loop = process.get_loop();
  RpcServer server(loop);
  uint64_t request_count = 0;
  const TimePoint outage_end = loop.get_time() + outage;
  server.add_request_handler<Synchronize>([&](const Identity&, const auto&, const auto& reply) {
    if (loop.get_time() < outage_end)
      return reply(make_error(ErrorCode::kUnavailable, "no source"));
    reply(SynchronizeResponse{Incarnation{1}, false, Lsn{get_flush_lsn(request_count++)}});
  });
  EXPECT_TRUE(server.listen("host:1"));

  NodeClient nodes(loop, {});
  const ReconfigurationOptions options;
  const ControlContext context{loop, process.get_registry(), nodes, options};
  std::optional<Result<Incarnation>> result;
  const LogCopy copy(
      context, DatabaseKind::kNative, {"host", "host:1"}, {.end_lsn = Lsn{kGiB}}, 3s,
      [](const auto&) {}, [&](const Result<Incarnation>& outcome) { result = outcome; },
      should_retry);
  world.run_for(10s);
  return result;
}

TEST(LogCopyTest, ContinuesWhileTheLogAdvances) {
  EXPECT_FALSE(run_copy([](uint64_t index) { return index; }).has_value());
}

TEST(LogCopyTest, RetriesAnUnavailableSourceUntilTheStallTimeout) {
  const auto get_flush_lsn = [](uint64_t index) { return index; };
  EXPECT_FALSE(run_copy(get_flush_lsn, 2s, /*should_retry=*/true).has_value());
  EXPECT_TRUE(run_copy(get_flush_lsn, 4s, /*should_retry=*/true).has_value());
  EXPECT_TRUE(run_copy(get_flush_lsn, 2s, /*should_retry=*/false).has_value());
}

TEST(LogCopyTest, TimesOutIfTheNodeRepeatsTheSameRange) {
  const Result<Incarnation> result =
      run_copy([](uint64_t index) { return 100 + index % 2; }).value_or(Incarnation{});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kTimeout);
}

}  // namespace
}  // namespace walwitness

#include "postgres/pq_connection.h"

#include <future>

#include "io/loop_testing.h"

namespace walwitness::postgres {
namespace {

TEST(PqConnectionTest, SkipsQueuedHandshakesOfDestroyedConnections) {
  const std::unique_ptr<SystemLoop> loop = get_value(create_system_loop());
  int accepted_count = 0;
  const auto listener =
      get_value(loop->get_network().listen("127.0.0.1:0", [&](auto) { ++accepted_count; }));
  const PqOptions options{listener->get_address(), {{"sslmode", "disable"}}};
  // These jobs occupy every worker, as lookups at a silent name server would.
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (int count = 0; count < 100; ++count) {
    loop->run_blocking([released] { released.wait(); }, [] {});
  }
  for (int count = 0; count < 50; ++count) const PqConnection abandoned(*loop, options);
  PqConnection last(*loop, options);
  last.execute("SELECT", [](const Result<PqResult>&) {});

  release.set_value();

  ASSERT_TRUE(run_until(*loop, [&] { return last.has_failed(); }));
  EXPECT_EQ(accepted_count, 1);
}

}  // namespace
}  // namespace walwitness::postgres

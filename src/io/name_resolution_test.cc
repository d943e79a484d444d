#include <dlfcn.h>
#include <netdb.h>

#include <atomic>

#include "io/connection_testing.h"

namespace {

constexpr std::string_view kSlowHost = "slow.invalid";
std::atomic<int> slow_lookup_count = 0;
std::atomic<bool> may_finish_lookup = false;

}  // namespace

/// Replaces the C library's function. A lookup of kSlowHost blocks until may_finish_lookup is set.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** result) {
  if (host == nullptr || host != kSlowHost) {
    static auto* const original =
        reinterpret_cast<decltype(getaddrinfo)*>(::dlsym(RTLD_NEXT, "getaddrinfo"));
    return original(host, port, hints, result);
  }
  if ((hints->ai_flags & AI_NUMERICHOST) == 0) {
    ++slow_lookup_count;
    may_finish_lookup.wait(false);
  }
  return EAI_NONAME;
}

namespace walwitness {
namespace {

TEST(NameResolutionTest, SkipsQueuedLookupsOfDestroyedConnections) {
  constexpr int kAbandonedCount = 50;
  slow_lookup_count = 0;
  may_finish_lookup = false;
  const std::unique_ptr<SystemLoop> loop = get_value(create_system_loop());
  const std::string address = fmt::format("{}:1", kSlowHost);
  std::vector<Endpoint> abandoned(kAbandonedCount);
  for (Endpoint& endpoint : abandoned) endpoint.attach(loop->get_network().connect(address));
  Endpoint last;
  last.attach(loop->get_network().connect(address));
  EXPECT_TRUE(run_until(*loop, [] { return slow_lookup_count > 0; }));

  abandoned.clear();
  may_finish_lookup = true;
  may_finish_lookup.notify_all();

  ASSERT_TRUE(run_until(*loop, [&] { return last.error.has_value(); }));
  EXPECT_LT(slow_lookup_count, kAbandonedCount / 2);
}

}  // namespace
}  // namespace walwitness

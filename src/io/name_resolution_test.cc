#include <dlfcn.h>
#include <netdb.h>

#include <atomic>

#include "io/address_cache.h"
#include "io/connection_testing.h"

namespace {

constexpr std::string_view kSlowHost = "slow.invalid";
std::atomic<const char*> slow_host_address = nullptr;
std::atomic<int> slow_host_error = EAI_NONAME;
std::atomic<int> slow_lookup_count = 0;
std::atomic<bool> may_finish_lookup = false;

}  // namespace

/// Replaces the C library's function. A lookup of kSlowHost blocks until may_finish_lookup is set,
/// and then finds slow_host_address, or returns slow_host_error if that is null.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** result) {
  static auto* const original =
      reinterpret_cast<decltype(getaddrinfo)*>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || host != kSlowHost) return original(host, port, hints, result);
  if ((hints->ai_flags & AI_NUMERICHOST) != 0) return EAI_NONAME;
  ++slow_lookup_count;
  may_finish_lookup.wait(false);
  const char* address = slow_host_address;
  return address == nullptr ? slow_host_error.load() : original(address, port, hints, result);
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

TEST(NameResolutionTest, UsesTheLastAddressWhileALookupHangs) {
  const std::string address = fmt::format("{}:2", kSlowHost);
  const auto resolve_text = [&] { return format_address(resolve_peer_address(address)->front()); };
  slow_host_address = "127.0.0.1";
  may_finish_lookup = true;
  EXPECT_EQ(resolve_text(), "127.0.0.1:2");

  may_finish_lookup = false;
  slow_host_address = "127.0.0.2";
  slow_lookup_count = 0;
  const std::unique_ptr<SystemLoop> loop = get_value(create_system_loop());
  EXPECT_TRUE(
      run_until(*loop, [&] { return resolve_text() == "127.0.0.1:2" && slow_lookup_count > 0; }));
  EXPECT_EQ(format_address(get_cached_addresses(address).at(0)), "127.0.0.1:2");

  may_finish_lookup = true;
  may_finish_lookup.notify_all();
  EXPECT_TRUE(run_until(*loop, [&] { return resolve_text() == "127.0.0.2:2"; }));
  slow_host_address = nullptr;
}

TEST(NameResolutionTest, DiscardsAnAddressOnlyIfItsNameNoLongerExists) {
  const std::string address = fmt::format("{}:3", kSlowHost);
  slow_host_address = "127.0.0.1";
  may_finish_lookup = true;
  ASSERT_TRUE(resolve_peer_address(address));

  slow_host_error = EAI_AGAIN;
  slow_host_address = nullptr;
  slow_lookup_count = 0;
  const std::unique_ptr<SystemLoop> loop = get_value(create_system_loop());
  EXPECT_TRUE(run_until(*loop, [&] {
    EXPECT_TRUE(resolve_peer_address(address));
    return slow_lookup_count > 1;
  }));

  slow_host_error = EAI_NONAME;
  ASSERT_TRUE(run_until(*loop, [&] {
    const auto addresses = resolve_peer_address(address);
    return !addresses && addresses.error().code == ErrorCode::kUnavailable;
  }));
}

}  // namespace
}  // namespace walwitness

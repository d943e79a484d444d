#include "registry/etcd_http.h"

#include <dlfcn.h>
#include <netdb.h>

#include "io/address_cache.h"
#include "io/connection_testing.h"

namespace {

constexpr std::string_view kDualStackHost = "dual-stack.invalid";

}  // namespace

/// Replaces the C library's function. kDualStackHost has a loopback address and a link-local one
/// with a zone index, as a machine's own name has with nss-myhostname.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** result) {
  static auto* const original =
      reinterpret_cast<decltype(getaddrinfo)*>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || host != kDualStackHost || (hints->ai_flags & AI_NUMERICHOST) != 0)
    return original(host, port, hints, result);
  const int status = original("127.0.0.1", port, hints, result);
  return status != 0 ? status : original("fe80::1%1", port, hints, &(*result)->ai_next);
}

namespace walwitness::etcd {
namespace {

TEST(HttpClientTest, ConnectsToANameThatAlsoHasALinkLocalAddress) {
  const std::unique_ptr<SystemLoop> loop = get_value(create_system_loop());
  Endpoint server;
  const auto listener = get_value(loop->get_plain_network().listen(
      "127.0.0.1:0", [&](std::unique_ptr<Connection> peer) { server.attach(std::move(peer)); }));
  const std::string authority =
      fmt::format("{}:{}", kDualStackHost, get_value(parse_address(listener->get_address())).port);
  ASSERT_EQ(get_value(resolve_peer_address(authority)).size(), 2);

  HttpClient client(*loop, std::nullopt);
  std::optional<Error> error;
  client.start_request({.url = "http://" + authority + "/"},
                       {.on_done = [&](const HttpResponse& response) { error = response.error; }});
  ASSERT_TRUE(run_until(*loop, [&] { return error || !server.received.empty(); }));
  EXPECT_FALSE(error) << error->message;
}

}  // namespace
}  // namespace walwitness::etcd

#include "io/socket_address.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"

namespace walwitness {
namespace {

TEST(SocketAddressTest, RoundTripsNumericAddresses) {
  for (const char* address : {"127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_address(get_value(resolve_address(address, false)).at(0)), address);
  }
}

TEST(SocketAddressTest, RejectsMalformedAddresses) {
  for (const char* address : {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1x",
                              "::1:2", "[::1]", "[]:1", "[:1"}) {
    EXPECT_EQ(get_error_code(parse_address(address)), ErrorCode::kInvalidArgument) << address;
  }
}

}  // namespace
}  // namespace walwitness

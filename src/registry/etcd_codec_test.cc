#include "registry/etcd_codec.h"

#include <gtest/gtest.h>

namespace walwitness::etcd {
namespace {

TEST(EtcdCodecTest, DecodesTheErrorsOfEveryGatewayVersion) {
  const std::string message = R"("message":"etcdserver: invalid auth token")";
  for (const std::string& body :
       {R"({"error":"text","code":16,)" + message + "}",
        R"({"error":{"grpc_code":16,)" + message + "}}", R"({"code":16,)" + message + "}",
        R"({"error":{"code":16,)" + message + "}}"}) {
    const Result<Response> response = decode_response(body);
    ASSERT_FALSE(response) << body;
    EXPECT_EQ(response.error().code, ErrorCode::kPermissionDenied) << body;
    EXPECT_TRUE(is_token_refused(response.error())) << body;
  }
}

}  // namespace
}  // namespace walwitness::etcd

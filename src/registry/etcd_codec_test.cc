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

TEST(EtcdCodecTest, DecodesTheConnectedMembersInTheMetrics) {
  const Response response = decode_metrics(R"(
etcd_mvcc_db_total_size_in_bytes 1
etcd_mvcc_db_total_size_in_use_in_bytes 1
etcd_network_active_peers{Local="a1",Remote="b2"} 0
etcd_network_active_peers{Local="a1",Remote="fedcba9876543210"} 1
process_start_time_seconds 1.5e+09
)")
                                .value();
  EXPECT_EQ(response.connected_member_ids, (std::set<uint64_t>{0xa1, 0xfedcba9876543210}));
  EXPECT_EQ(response.process_id, 1'500'000'000'000);
}

}  // namespace
}  // namespace walwitness::etcd

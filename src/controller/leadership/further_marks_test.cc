#include "controller/cluster_testing.h"
#include "controller/database/node_client.h"

namespace walwitness {
namespace {

class FurtherMarksTest : public ClusterTest {
 protected:
  Result<CheckMarkResponse> call_host(const CheckMark& request) {
    std::optional<Result<CheckMarkResponse>> response;
    NodeClient nodes(loop_, {});
    nodes.call({"host-home-0", "host-home-0:1"}, request, 3s,
               [&](Result<CheckMarkResponse> result) { response = std::move(result); });
    EXPECT_TRUE(world_.run_until([&] { return response.has_value(); }));
    return response.value();
  }

  EventLoop& loop_ = start_process("client-home").get_loop();
};

TEST_F(FurtherMarksTest, LogHostStoresAllOrNone) {
  world_.run_for(1s);
  EXPECT_EQ(call_host({{"a", Term{2}}, true, {{"b", Term{2}}}}).value().further_mark_count, 1);
  get_machine("host-home-0").lose_power();
  start_host("host-home-0");
  world_.run_for(1s);
  const CheckMark request{{"c", Term{2}}, true, {{"b", Term{1}}}};
  EXPECT_EQ(call_host(request).value().conflict.value().subject, "b");
  EXPECT_EQ(call_host({{"c", Term{1}}}).value().conflict, std::nullopt);
}

TEST_F(FurtherMarksTest, LogHostRefusesTooMany) {
  world_.run_for(1s);
  const std::vector<RegistryMark> marks(CheckMark::kMaxFurtherMarkCount + 1, {"b"});
  EXPECT_EQ(call_host({{"a"}, false, marks}).error().code, ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace walwitness

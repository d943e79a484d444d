#include "controller/readiness/readiness.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/frame.h"

namespace walwitness {
namespace {

TEST(ReadinessTest, TypedFindingsSurviveTheEncodingOfAStatus) {
  StreamStatus status{.readiness = StreamReadiness{}, .primary_restart = {"primary", true}};
  status.readiness->replicas = {{.needs_slot_copies = true, .restart = {"replica", true}}};
  const Result<StreamStatus> decoded = decode_struct<StreamStatus>(encode_struct(status));

  ASSERT_TRUE(decoded);
  EXPECT_TRUE(decoded->primary_restart.resolves_problems);
  EXPECT_TRUE(decoded->readiness->replicas.at(0).needs_slot_copies);
  EXPECT_EQ(decoded->readiness->replicas.at(0).restart.reason, "replica");
}

TEST(ReadinessTest, StatusOfManyFailedReplicasFitsInOneFrame) {
  const std::string name(kMaxNameBytes, 'n');
  StreamReadiness stream{name};
  stream.replicas.assign(kMaxReplicaCount, {name, std::string(kKiB, 'p')});
  ReportReadiness report;
  report.streams.assign(300, stream);
  limit_problem_texts(report);

  HostStatus host;
  for (const StreamReadiness& readiness : report.streams) {
    StreamStatus& status = host.streams.emplace_back(StreamStatus{.stream = name});
    status.readiness = readiness;
    for (const ReplicaReadiness& replica : readiness.replicas) {
      ASSERT_FALSE(replica.problem.empty());
      status.slots.push_back({.slot = {name}});
      status.unprotected_reason += name + replica.problem;
    }
  }
  EXPECT_LT(encode_struct(host).size(), kMaxFrameBodyBytes);
}

}  // namespace
}  // namespace walwitness

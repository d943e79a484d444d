#include "controller/readiness/readiness.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/frame.h"

namespace walwitness {
namespace {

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

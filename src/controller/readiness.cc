#include "controller/readiness.h"

#include <fmt/ranges.h>

namespace walwitness {

CandidateCheck::CandidateCheck(const ControlContext& context, const ClusterState&,
                               const Configuration& active, const Member& node, const std::string&,
                               Duration timeout, std::function<void(CandidateReadiness)> on_done)
    : on_done_(std::move(on_done)) {
  auto on_checked = [this](const Result<NodeReadiness>& readiness) {
    result_.node_problem = readiness ? fmt::format("{}", fmt::join(readiness->problems, "; "))
                                     : readiness.error().message;
    if (readiness) result_.replay_lsn = readiness->replay_lsn;
    std::exchange(on_done_, {})(result_);
  };
  context.nodes.get_driver(active.database)
      .check_readiness(active, node, {}, timeout, lifetime_.guard(on_checked));
}

}  // namespace walwitness

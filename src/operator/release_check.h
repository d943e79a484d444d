#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// Finds processes of release 0.1.0 among those that read a stream's record: the leading
/// controller, the log hosts and the stream's native database nodes. They would refuse a record of
/// a later version. A node that does not answer passes, and so does a standby controller.
class ReleaseCheck {
 public:
  /// `on_done` receives an error that names each such process, and may destroy the check.
  ReleaseCheck(const ControlContext& context, const ClusterState& cluster, Configuration active,
               Callback<void> on_done);

 private:
  void count_answer();

  Callback<void> on_done_;
  std::set<std::string> old_processes_;
  size_t outstanding_count_ = 1;
  Lifetime lifetime_;
};

}  // namespace walwitness

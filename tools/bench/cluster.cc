#include "tools/bench/cluster.h"

#include "base/check.h"
#include "tools/bench/final_state.h"

namespace walwitness::bench {

Status Cluster::run_operator_command(Arguments arguments) const {
  arguments.insert(arguments.begin(), get_sibling_program("walwitness"));
  arguments.insert(arguments.end(), operator_flags.begin(), operator_flags.end());
  RETURN_IF_ERROR(run_command(arguments));
  return {};
}

Status Cluster::wait_until_serving() const {
  for (const std::string& stream : streams) {
    const StreamInspector inspector{loop, topology, stream};
    RETURN_IF_ERROR(wait_until(recovery_timeout, [&] { return inspector.check_serving(); }));
  }
  return {};
}

}  // namespace walwitness::bench

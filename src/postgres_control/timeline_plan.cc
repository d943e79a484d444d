#include "postgres_control/timeline_plan.h"

#include "controller/timeline_reservation.h"
#include "io/base64.h"
#include "postgres_control/server_program.h"

namespace walwitness::postgres {

Statements plan_timeline_skip(const Configuration& configuration, const NodeState& state) {
  const ClusterMetadata& metadata = state.metadata;
  const TimelineId reserved_timeline = get_reserved_timeline(configuration);
  if (!state.is_in_recovery || reserved_timeline <= metadata.timeline + 1) return {};
  std::string content;
  for (const TimelineEnd& ancestor : get_ancestors(metadata)) {
    content += fmt::format("{}\t{}\n", ancestor.timeline, format_lsn(ancestor.end_lsn));
  }
  content += fmt::format("{}\t{}\treserved by an unfinished promotion\n", metadata.timeline,
                         format_lsn(configuration.history.back().start_lsn));
  std::vector<std::string> commands;
  for (TimelineId id = metadata.timeline + 1; id < reserved_timeline; ++id) {
    commands.push_back(
        fmt::format("test -e {0} || {{ echo {1} | base64 -d > {2}; sync {2}; mv {2} {0}; }}",
                    get_history_file_name(id), encode_base64(content), "xlogtemp.walwitness"));
  }
  return {make_program_statement("cd pg_wal && sh -e", commands)};
}

}  // namespace walwitness::postgres

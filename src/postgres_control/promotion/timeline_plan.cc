#include "postgres_control/promotion/timeline_plan.h"

#include "io/base64.h"
#include "postgres_control/archive/archive_barrier.h"
#include "postgres_control/archive/archive_plan.h"
#include "postgres_control/node/server_program.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/timeline_reservation.h"

namespace walwitness::postgres {

Statements plan_timeline_skip(const Configuration& configuration, const NodeState& state) {
  const ClusterMetadata& metadata = state.metadata;
  const TimelineId reserved_timeline = get_reserved_timeline(configuration);
  if (!state.is_in_recovery || reserved_timeline <= metadata.timeline + 1) return {};
  const std::string content = make_skipped_history_file(
      metadata, std::max(configuration.history.back().start_lsn, state.end_lsn));
  std::vector<std::string> commands;
  for (TimelineId id = metadata.timeline + 1; id < reserved_timeline; ++id) {
    commands.push_back(make_history_file_command(id, content));
    // plan_archiving queues the first skipped ID after all others.
    if (!state.has_archive || id == metadata.timeline + 1) continue;
    const std::string name = get_history_file_name(id);
    commands.back() += fmt::format("; test -e {0}.ready || test -e {0}.done || {{ {1}; }}", name,
                                   make_queue_command(name, reserved_timeline));
  }
  Statements statements{make_set_statement("recovery_end_command", kRecoveryEndCommand),
                        std::string(kReloadStatement),
                        make_program_statement("cd pg_wal/archive_status && sh -e", commands)};
  if (state.has_archive) statements.push_back(make_create_barrier_statement(reserved_timeline));
  return statements;
}

Statements plan_history_copy(const ClusterMetadata& stream, const NodeState& state) {
  const TimelineId newest_timeline = state.newest_metadata.timeline;
  bool has_skipped_timeline = false;
  std::vector<std::string> commands;
  for (TimelineId id = newest_timeline + 1; id <= stream.timeline; ++id) {
    has_skipped_timeline |= is_skipped_timeline(stream, id - 1);
    commands.push_back(make_history_file_command(id, make_gapless_history_file(stream, id)));
  }
  if (!state.is_in_recovery || !has_skipped_timeline) return {};
  return {make_program_statement("cd pg_wal/archive_status && sh -e", commands)};
}

std::string make_history_file_command(TimelineId timeline, const std::string& content) {
  return fmt::format("test -e ../{0} || {{ echo {1} | base64 -d > {2}; sync {2}; mv {2} ../{0}; }}",
                     get_history_file_name(timeline), encode_base64(content),
                     "../xlogtemp.walwitness.$$");
}

}  // namespace walwitness::postgres

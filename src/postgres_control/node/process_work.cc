#include "postgres_control/node/process_work.h"

#include <fmt/ranges.h>

#include "postgres/process_sample.h"

namespace walwitness::postgres {
namespace {

constexpr std::string_view kIsWorking = "coalesce(wait_event_type, 'IO') = 'IO'";

/// `pid_query` selects the process. That can end during the reads, and a security module can forbid
/// them.
std::string make_sample_statement(std::string_view pid_query) {
  return fmt::format(
      R"(DO $$ BEGIN PERFORM set_config('walwitness_node.process_sample', (
          SELECT string_agg(pg_read_file('/proc/' || pid || '/' || name), '' ORDER BY index)
          FROM ({}) AS process (pid),
            unnest('{{{}}}'::text[]) WITH ORDINALITY AS files (name, index)), true);
        EXCEPTION WHEN OTHERS THEN NULL; END $$; )",
      pid_query, fmt::join(kProcessSampleFiles, ","));
}

/// `condition` selects a row of pg_stat_activity.
std::string make_work_query(std::string_view condition) {
  return fmt::format("{}SELECT {}",
                     make_sample_statement(fmt::format(
                         "SELECT pid FROM pg_stat_activity WHERE {} LIMIT 1", condition)),
                     kSampleExpression);
}

}  // namespace

std::string make_postmaster_sample_statement() {
  return make_sample_statement("SELECT split_part(pg_read_file('postmaster.pid'), chr(10), 1)");
}

std::string make_recovery_work_query(const Configuration& configuration, const NodeState& state) {
  // The term's slot is created with the request to promote. Before it, a standby that lacks log
  // runs restore_command endlessly. Afterwards, each run belongs to the search for a timeline ID.
  const bool is_promoting = !list_term_slots(state, configuration.term).empty();
  return make_work_query(
      fmt::format("backend_type = 'startup' AND ({} OR ({} AND wait_event = 'RestoreCommand'))",
                  kIsWorking, is_promoting));
}

std::string make_checkpoint_work_query() {
  return make_work_query(fmt::format("backend_type = 'checkpointer' AND {}", kIsWorking));
}

std::string make_backup_work_query() {
  return make_work_query(fmt::format(
      R"({} AND EXISTS (SELECT FROM pg_stat_progress_basebackup AS backup WHERE CASE phase
          WHEN 'waiting for checkpoint to finish' THEN backend_type = 'checkpointer'
          WHEN 'estimating backup size' THEN backup.pid = pg_stat_activity.pid END))",
      kIsWorking));
}

uint64_t parse_work_count(const PqResult& result) {
  return parse_process_sample(result.get_text(0, 0).c_str()).work_count;
}

}  // namespace walwitness::postgres

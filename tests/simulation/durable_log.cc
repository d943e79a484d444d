#include "tests/simulation/durable_log.h"

#include <algorithm>

#include "witness/storage/stream_metadata.h"

namespace walwitness::simulation {
namespace {

/// The first of `runs` ends the log.
DurableLog read_runs(EventLoop& loop, Journal& journal, const std::vector<LogId>& runs) {
  DurableLog log;
  for (const LogId log_id : runs) {
    const LogPositions positions = journal.open_log(loop, log_id)->get_positions();
    log.ranges.emplace(positions.start_lsn, positions.flush_lsn);
    if (log_id == runs.front()) log.end_lsn = positions.record_end_lsn;
  }
  return log;
}

/// A stream that has returned to a device has several copies in its journal. A witness would use
/// the one with the highest rank.
DurableLog read_witness_log(EventLoop& loop, Journal& journal, const std::string& stream_name) {
  std::map<CopyRank, DurableLog> copies;
  for (const LogId log_id : journal.list_recovered_logs()) {
    if (get_run_id(log_id) != kMetadataRunId) continue;
    const Result<StreamMetadata> metadata =
        decode_stream_metadata(journal.open_log(loop, log_id)->get_metadata());
    if (!metadata || metadata->configuration.stream != stream_name || !metadata->runs.head)
      continue;
    std::vector<LogId> runs{make_log_id(get_stream_id(log_id), *metadata->runs.head)};
    for (const RunId run_id : metadata->runs.archives) {
      runs.push_back(make_log_id(get_stream_id(log_id), run_id));
    }
    DurableLog log = read_runs(loop, journal, runs);
    // The OffloadOracle checks that their objects exist.
    for (const OffloadedRun& run : metadata->offload.runs)
      log.ranges.emplace(run.begin_lsn, run.end_lsn);
    copies.emplace(CopyRank(*metadata, log.end_lsn), log);
  }
  return copies.empty() ? DurableLog{} : copies.rbegin()->second;
}

}  // namespace

DurableLog recover_durable_log(const Scenario& scenario, const Node& node,
                               const std::string& stream_name) {
  World world;
  Machine& machine = world.add_machine("copy");
  machine.get_disk().restore_image(node.machine.get_disk().copy_durable_image());
  EventLoop& loop = machine.start_process().get_loop();

  const bool is_witness = node.type == NodeType::kWitness;
  JournalOptions options = scenario.witness.journal;
  std::vector<std::string> directories = scenario.witness.data_directories;
  if (!is_witness) {
    const DatabaseNodeOptions& database = scenario.database.node;
    options = {.capacity_bytes = database.log_capacity_bytes,
               .spare_bytes = database.log_spare_bytes};
    directories = {database.data_directory + "/log"};
  }
  DurableLog log;
  for (const std::string& directory : directories) {
    options.directory = directory;
    const Result<std::unique_ptr<Journal>> opened = open_journal(loop, options);
    if (!opened || (*opened)->list_recovered_logs().empty()) continue;
    Journal& journal = **opened;
    log.merge(is_witness ? read_witness_log(loop, journal, stream_name)
                         : read_runs(loop, journal, {journal.list_recovered_logs().front()}));
  }
  return log;
}

Lsn DurableLog::find_reachable_end(Lsn begin_lsn) const {
  for (const auto& [start_lsn, flush_lsn] : ranges) {
    if (start_lsn <= begin_lsn) begin_lsn = std::max(begin_lsn, flush_lsn);
  }
  return begin_lsn;
}

void DurableLog::merge(DurableLog other) {
  end_lsn = std::max(end_lsn, other.end_lsn);
  ranges.merge(other.ranges);
}

}  // namespace walwitness::simulation

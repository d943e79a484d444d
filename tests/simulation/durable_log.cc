#include "tests/simulation/durable_log.h"

#include <algorithm>

#include "witness/stream_metadata.h"

namespace walwitness::simulation {
namespace {

/// Returns the log that ends the stream's log in a witness's journal.
std::optional<LogId> find_head_log(EventLoop& loop, Journal& journal,
                                   const std::string& stream_name) {
  for (const LogId log_id : journal.list_recovered_logs()) {
    if (get_run_id(log_id) != kMetadataRunId) continue;
    const Result<StreamMetadata> metadata =
        decode_stream_metadata(journal.open_log(loop, log_id)->get_metadata());
    if (metadata && metadata->configuration.stream == stream_name && metadata->runs.head) {
      return make_log_id(get_stream_id(log_id), *metadata->runs.head);
    }
  }
  return std::nullopt;
}

}  // namespace

Lsn find_durable_end(const Scenario& scenario, const Node& node, const std::string& stream_name) {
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
  Lsn end_lsn;
  for (const std::string& directory : directories) {
    options.directory = directory;
    const Result<std::unique_ptr<Journal>> opened = open_journal(loop, options);
    if (!opened || (*opened)->list_recovered_logs().empty()) continue;
    Journal& journal = **opened;
    const std::optional<LogId> log_id = is_witness ? find_head_log(loop, journal, stream_name)
                                                   : journal.list_recovered_logs().front();
    if (!log_id) continue;
    end_lsn = std::max(end_lsn, journal.open_log(loop, *log_id)->get_positions().record_end_lsn);
  }
  return end_lsn;
}

}  // namespace walwitness::simulation

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "cli/commands.h"
#include "cli/node_options.h"
#include "cli/operator_runner.h"
#include "operator/status_format.h"

namespace walwitness {
namespace {

using postgres::ClusterClient;

/// Adds the options of the agent, so that its configuration file can supply them.
void add_local_node_options(CLI::App& command, postgres::RejoinRequest& request) {
  add_config_option(command);
  command.get_option("--config")
      ->description("The agent's TOML file; arguments and flags override it");
  command.add_option("STREAM,--stream", request.stream, "Name of the stream")->required();
  command.add_option("NODE,--name", request.node, "Name of the node")->required();
  command.add_option("--http-listen", "Ignored")->expected(1)->group("");
  add_node_options(command, request);
}

void add_rejoin_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "rejoin", "Turn a former primary or a broken standby on this machine into a standby");
  auto request = std::make_shared<postgres::RejoinRequest>();
  add_local_node_options(command, *request);
  command.add_flag("--base-backup", request->needs_base_backup,
                   "Replace the data even if it could be reused");
  command.add_flag("--discard-lost-commits", request->may_discard_commits,
                   "Proceed although the node may hold commits that --allow-data-loss dropped");
  command.add_flag("!--no-start", request->should_start, "Leave the start to a service manager");
  set_blocking_action(command, [request](ClusterClient& client) -> Status {
    RETURN_IF_ERROR(postgres::rejoin_node(client, *request));
    if (const auto record = client.read_stream(request->stream); record && request->should_start) {
      std::ignore = client.wait_for_readiness(record->active);
    }
    fmt::print("{} is a standby of stream {}{}\n", request->node, request->stream,
               request->should_start ? "" : "; start its server");
    return {};
  });
}

/// RFC 3339, in UTC.
std::string format_commit_time(std::chrono::microseconds time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z", fmt::gmtime(seconds.count()),
                     (time - seconds).count());
}

std::string format_dropped_json(const postgres::DroppedWal& wal) {
  using Json = nlohmann::ordered_json;
  Json records = Json::array();
  for (const auto& [end_lsn, record] : wal.records) {
    records.push_back(
        {{"transaction_id", record.transaction_id == 0 ? Json() : Json(record.transaction_id)},
         {"kind", postgres::get_kind_name(record.kind)},
         {"time", record.time ? Json(format_commit_time(*record.time)) : Json()},
         {"end_lsn", postgres::format_lsn(end_lsn)}});
  }
  const Json json = {
      {"fork_lsn", wal.start_lsn == kMaxLsn ? Json() : Json(postgres::format_lsn(wal.start_lsn))},
      {"is_complete", wal.problem.empty()},
      {"records", std::move(records)}};
  return json.dump() + "\n";
}

std::string format_dropped_table(const postgres::DroppedWal& wal) {
  std::vector<std::vector<std::string>> rows = {{"TRANSACTION_ID", "KIND", "TIME", "END_LSN"}};
  for (const auto& [end_lsn, record] : wal.records) {
    rows.push_back({record.transaction_id == 0 ? "-" : std::to_string(record.transaction_id),
                    std::string(postgres::get_kind_name(record.kind)),
                    record.time ? format_commit_time(*record.time) : "-",
                    postgres::format_lsn(end_lsn)});
  }
  return format_table(rows);
}

void add_dropped_transactions_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "dropped-transactions",
      "List the transactions that a rejoin of the node on this machine would discard");
  auto request = std::make_shared<postgres::RejoinRequest>();
  add_local_node_options(command, *request);
  const CLI::Option* json = command.add_flag("--json")->description("Print one line of JSON");
  set_blocking_action(command, [request, json](ClusterClient& client) -> Status {
    ASSIGN_OR_RETURN(const postgres::DroppedWal wal,
                     postgres::list_dropped_transactions(client, *request));
    fmt::print("{}", json->as<bool>() ? format_dropped_json(wal) : format_dropped_table(wal));
    if (!wal.problem.empty())
      return make_error(ErrorCode::kDataLoss, "the list may be incomplete: {}", wal.problem);
    client.report_progress(wal.start_lsn == kMaxLsn
                               ? request->node + " is on the stream's history"
                               : fmt::format("{} has {} such records after {}", request->node,
                                             wal.records.size(),
                                             postgres::format_lsn(wal.start_lsn)));
    return {};
  });
}

}  // namespace

void add_rejoin_commands(CLI::App& group) {
  add_rejoin_command(group);
  add_dropped_transactions_command(group);
}

}  // namespace walwitness

#include "tests/simulation/postgres/agent.h"

#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "tests/simulation/postgres/recovery.h"

namespace walwitness::simulation {

using namespace std::chrono_literals;

Agent::Agent(Deployment& deployment, PostgresNode& node)
    : deployment_(deployment),
      node_(node),
      interval_(deployment.world.get_random().draw_element({200ms, 1500ms})) {
  schedule_check();
}

void Agent::schedule_check() {
  deployment_.world.schedule(interval_, [this] {
    check_node();
    schedule_check();
  });
}

std::string Agent::find_defect() const {
  if (!node_.files) return "it has no data";
  if (!node_.files->is_standby) return "it is a former primary";
  if (node_.files->settings["primary_slot_name"] == postgres::kDivergedSlotName) {
    return "a controller has stopped it";
  }
  const Server* server = node_.find_server();
  const std::string sqlstate = server && server->recovery ? server->recovery->get_sqlstate() : "";
  if (sqlstate == "55000" || sqlstate == "58P01") return "the witness lacks its log";
  return sqlstate == kStartFailure ? "it cannot start" : "";
}

void Agent::check_node() {
  const Configuration& active = deployment_.record.active;
  if (!find_member(active.replicas, node_.get_name()) || (!copy_ && find_defect().empty())) return;
  report_log(active, {active.term, active.history.back().start_lsn});
  deployment_.witnesses->get_host_status(active.witness, active.stream, interval_ / 2,
                                         [this](const Result<HostStatus>& host) {
                                           if (host && !host->streams.empty())
                                             handle_status(host->streams.front());
                                         });
}

/// Asks the next witness. Models only the report of a node that has no log of the current timeline.
void Agent::report_log(const Configuration& active, LogReport report) {
  if (node_.files) {
    const auto& histories = node_.files->wal.history_files;
    const postgres::TimelineId timeline = histories.empty() ? 1 : histories.rbegin()->first;
    if (timeline >= get_reserved_timeline(active)) return;
  }
  const std::vector<Member> witnesses = list_witnesses(active);
  const size_t index = report.witness_incarnations.size();
  if (index < witnesses.size()) {
    auto on_status = [=, this](const Result<HostStatus>& host) mutable {
      if (!host) return;
      report.witness_incarnations.push_back(
          host->streams.empty() ? 0 : host->streams.front().incarnation.value);
      report_log(active, report);
    };
    return deployment_.witnesses->get_host_status(witnesses[index], active.stream, interval_ / 2,
                                                  on_status);
  }
  RegistryServer& registry = deployment_.world.get_registry_server();
  const std::string key = kNodeKeyPrefix + node_.get_name();
  NodeRecord record =
      decode_record<NodeRecord>(registry.read(key, Registry::Match::kKey).at(0).value).value();
  if (std::exchange(record.log_report, report) != report) {
    registry.write({key, encode_record(record)}).value();
  }
}

void Agent::handle_status(const StreamStatus& witness) {
  const Configuration& active = deployment_.record.active;
  const Server* primary = deployment_.find_primary();
  if (!primary || primary->incarnation != active.primary.incarnation ||
      !find_member(active.replicas, node_.get_name()) || deployment_.record.pending ||
      witness.term != active.term || !witness.is_primary_connected) {
    return;
  }
  for (const SlotStatus& slot : witness.slots) {
    if (slot.slot.replica != node_.get_name() || slot.slot.state != SlotState::kBroken) continue;
    copy_.reset();
    return deployment_.witnesses->call(
        active.witness, BeginResync{active.stream, active.system_id, active.term, node_.get_name()},
        interval_, [](const Result<BeginResyncResponse>&) {});
  }
  if (!copy_ || copy_term_ != active.term) return copy_primary(*primary);
  if (witness.commit_lsn < copy_->checkpoint.lsn) return;
  deployment_.report.add_trace("{} rejoins: {}", node_.get_name(), find_defect());
  deployment_.report.add_count("rejoin: " + find_defect());
  if (node_.is_running()) node_.process->crash();
  copy_->settings = make_standby_settings(deployment_.record.active, node_.get_name());
  node_.files = std::exchange(copy_, std::nullopt);
}

void Agent::copy_primary(const Server& primary) {
  const WalPosition& position = primary.position;
  copy_term_ = deployment_.record.active.term;
  copy_ = {.checkpoint = position, .is_standby = true};
  copy_->wal.history_files = primary.files.wal.get_history(position.timeline).history_files;
  const auto& segments = primary.files.wal.segments;
  for (const auto& [key, content] : segments) {
    if (key.second != position.timeline) continue;
    if (key.first >= get_segment_lsn(position.previous_record_lsn))
      copy_->wal.segments[key] = content;
  }
}

}  // namespace walwitness::simulation

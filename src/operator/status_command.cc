#include <algorithm>

#include "operator/commands.h"
#include "registry/feature_level.h"

namespace walwitness {
namespace {

/// Bounds the connections and the duration of a status query while many hosts are down.
constexpr size_t kMaxProbedNodeCount = 600;

/// Asks every log host at once, and then the database nodes of the streams that none reported.
class StatusCommand final : public Command {
 public:
  StatusCommand(const ControlContext& context, const OperatorOptions& options,
                Callback<ClusterStatus> on_done)
      : Command(context, options), on_done_(std::move(on_done)) {}

  void run() override {
    auto on_read = [this](const Result<std::vector<RegistryEntry>>& entries) {
      if (!entries) {
        return std::exchange(on_done_, {})(make_error(
            entries.error().code, "cannot read the registry: {}", entries.error().message));
      }
      for (const RegistryEntry& entry : *entries) {
        const Status status = cluster_.apply_entry(entry);
        if (!status) report_progress("ignoring " + status.error().message);
        if (entry.key != kLeaderKey) continue;
        leader_ = decode_record<LeaderRecord>(entry.value).value_or(LeaderRecord{}).controller;
      }
      cluster_.set_store_id(context_.registry.get_store_id());
      check_registry();
      poll_hosts();
    };
    context_.registry.read(kRootKeyPrefix, Registry::Match::kPrefix, lifetime_.guard(on_read));
  }

 private:
  void check_registry() {
    // The second count is released by poll_hosts.
    outstanding_count_ = 2;
    context_.registry.check_health(lifetime_.guard([this](const Result<RegistryHealth>& health) {
      if (!health) report_progress("cannot check etcd's quota: " + health.error().message);
      registry_health_ = health.value_or(RegistryHealth{});
      count_answer();
    }));
  }

  void poll_hosts() {
    for (const auto& [name, host] : cluster_.get_hosts()) {
      if (!host.node) continue;
      ++outstanding_count_;
      auto on_status = [this, name = name](Result<HostStatus> status) {
        hosts_.emplace(name, std::move(status));
        probe_databases(name);
        count_answer();
      };
      context_.nodes.get_host_status({name, host.node->address}, "", options_.status_timeout,
                                     lifetime_.guard(on_status));
    }
    count_answer();
  }

  void probe_databases(const std::string& host) {
    for (const std::string& name : cluster_.get_host(host).streams) {
      Configuration active = cluster_.find_stream(name)->record.active;
      const StreamStatus* report = find_stream_report(active, &hosts_.at(host));
      if (active.witness.name != host || !context_.nodes.has_driver(active.database)) continue;
      cluster_.refresh_addresses(active);
      if (report && report->role != WitnessRole::kStale) continue;
      for (const Member& node : list_database_nodes(active)) {
        if (++probed_node_count_ > kMaxProbedNodeCount) return;
        const NodeRecord* record = cluster_.find_node(node.name);
        if (record && record->log_report)
          snapshots_[name].log_reports[node.name] = *record->log_report;
        ++outstanding_count_;
        auto on_status = [this, name, node](Result<DatabaseStatus> status) {
          snapshots_[name].databases.emplace(node.name, std::move(status));
          count_answer();
        };
        context_.nodes.get_database_status(active, node, options_.status_timeout,
                                           lifetime_.guard(on_status));
      }
    }
  }

  /// A host that is ahead of a record shows a rollback only if a later read finds that record.
  void count_answer() {
    if (--outstanding_count_ > 0) return;
    const bool is_host_ahead = std::ranges::any_of(hosts_, [this](const auto& host) {
      return host.second && std::ranges::any_of(host.second->streams, [this](const auto& report) {
               const StoredStream* stream = cluster_.find_stream(report.stream);
               return stream && report.term > stream->record.claimed_term;
             });
    });
    if (!is_host_ahead) return report_status();
    auto on_read = [this](const Result<std::vector<RegistryEntry>>& entries) {
      for (const RegistryEntry& entry : entries.value_or(std::vector<RegistryEntry>{})) {
        std::ignore = cluster_.apply_entry(entry);
      }
      report_status();
    };
    context_.registry.read(kStreamKeyPrefix, Registry::Match::kPrefix, lifetime_.guard(on_read));
  }

  /// A witness knows only that its offload record is missing, and not why no controller writes it.
  void add_offload_blocker(StreamSummary& summary) const {
    const Configuration& active = summary.record.active;
    std::string& error = summary.status.offload_error;
    if (error.empty() || cluster_.find_offload_record(active.stream)) return;
    const Status level = cluster_.check_feature_level(active, kFeatureLevelOf040);
    if (!level) error += "; " + level.error().message;
  }

  void report_status() {
    ClusterStatus status{.leader = leader_,
                         .registry = {registry_health_, cluster_.get_rollback_reason()}};
    for (const auto& [name, stream] : cluster_.get_streams()) {
      if (stream.record.is_deleted) continue;
      status.streams.push_back(summarize_stream(stream.record, hosts_, snapshots_[name]));
      add_offload_blocker(status.streams.back());
      if (const NodeRecord* primary = cluster_.find_node(stream.record.active.primary.name)) {
        status.streams.back().primary_address = primary->client_address;
      }
      for (const Member& member : list_database_nodes(stream.record.active)) {
        const NodeRecord* node = cluster_.find_node(member.name);
        if (!node || node->agent_progress.empty()) continue;
        status.streams.back().agent_progress[member.name] = node->agent_progress;
      }
    }
    for (const auto& [name, host] : hosts_) {
      status.hosts.push_back(summarize_host(cluster_.get_host(name), host));
    }
    std::exchange(on_done_, {})(std::move(status));
  }

  Callback<ClusterStatus> on_done_;
  ClusterState cluster_;
  std::string leader_;
  RegistryHealth registry_health_;
  HostAnswers hosts_;
  std::map<std::string, StatusSnapshot> snapshots_;
  size_t outstanding_count_ = 0;
  size_t probed_node_count_ = 0;
};

}  // namespace

CommandPointer start_status(const ControlContext& context, const OperatorOptions& options,
                            Callback<ClusterStatus> on_done) {
  return std::make_unique<StatusCommand>(context, options, std::move(on_done));
}

}  // namespace walwitness

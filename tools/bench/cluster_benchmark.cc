#include "tools/bench/cluster_benchmark.h"

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/logging.h"
#include "tools/bench/fault_report.h"
#include "tools/bench/final_state.h"
#include "tools/bench/stream_client.h"
#include "tools/bench/term_monitor.h"
#include "tools/bench/verification.h"
#include "tools/checker/history_file.h"

namespace walwitness::bench {
namespace {

/// Leaves time to connect.
constexpr Duration kStartDelay = std::chrono::milliseconds(300);
constexpr size_t kConcurrentInspectionCount = 64;

class ClusterBenchmark {
 public:
  ClusterBenchmark(Harness& harness, const Cluster& cluster, const Workload& workload,
                   const std::string& output_directory)
      : harness_(harness),
        cluster_(cluster),
        workload_(workload),
        output_directory_(output_directory),
        payloads_(create_payload_pools(workload)) {
    for (const Group& group : workload.groups) {
      keys_.push_back(WeightedChoice::create_zipf(group.key_count, group.key_skew));
    }
    // Earlier runs on the same cluster must not share keys with this one.
    const std::string key_prefix = fmt::format("bench:{:08x}:", std::random_device()());
    for (const std::string& stream : cluster.streams) recorders_.emplace_back(stream, key_prefix);
  }

  Result<Json> run() {
    RETURN_IF_ERROR(apply_caps());
    RETURN_IF_ERROR(cluster_.wait_until_serving());
    if (const Status status = run_load(); !status) {
      delete_keys_after_failure();
      return make_error(status.error());
    }
    log_info("reading the final state of every node");
    run_in_parallel(recorders_.size(), kConcurrentInspectionCount,
                    [&](size_t index) { verify_stream(index); });
    RETURN_IF_ERROR(sleep_until({}));
    for (const FaultRecord& record : faults_) {
      if (record.status) continue;
      facts_.errors.push_back(
          fmt::format("fault {} of role={}: {}", get_name(kFaultActionNames, record.fault.action),
                      get_name(kRoleNames, record.fault.role), record.status.error().message));
    }
    const std::vector<std::string>& messages = verification_.get_messages();
    facts_.errors.insert(facts_.errors.begin(), messages.begin(), messages.end());
    facts_.verification_error_count = verification_.get_violation_count();
    facts_.labels = list_labels();
    Json report = build_report(*measurement_, facts_);
    verification_.add_figures(report);
    report["faults"] = build_fault_report(cluster_, *measurement_, faults_);
    return report;
  }

 private:
  Status apply_caps() const {
    const std::vector<StreamLoad> loads = list_streams(workload_);
    for (size_t index = 0; index < loads.size(); ++index) {
      if (loads[index].group->cap_bytes == 0) continue;
      RETURN_IF_ERROR(
          cluster_.run_operator_command({"stream", "set", cluster_.streams[index], "--cap",
                                         std::to_string(loads[index].group->cap_bytes)}));
    }
    return {};
  }

  Status run_load() {
    const bool has_faults = !workload_.faults.empty() || !workload_.random_faults.actions.empty();
    const Measurement& measurement = measurement_.emplace(workload_, get_time() + kStartDelay,
                                                          harness_.worker_loops.size(), has_faults);
    const LoopObjects<StreamClient> clients(
        harness_.worker_loops, recorders_.size(), [&](EventLoop& loop, size_t index) {
          const StreamLoad& load = measurement.get_streams()[index];
          return std::make_unique<StreamClient>(
              loop,
              StreamClient::Context{load, payloads_[load.group_index], keys_[load.group_index],
                                    measurement.get_meter(index), recorders_[index]});
        });
    cluster_.topology.set_subscriber([&](const StreamView& view) {
      const size_t index =
          std::ranges::find(cluster_.streams, view.stream) - cluster_.streams.begin();
      if (index == cluster_.streams.size()) return;
      clients.post(index, [view](StreamClient& client) { client.apply_view(view); });
    });
    const Status status = observe_load(clients);
    term_monitor_.stop();
    cluster_.topology.set_subscriber({});
    RETURN_IF_ERROR(status);
    clients.visit(&StreamClient::finish);
    return {};
  }

  Status observe_load(const LoopObjects<StreamClient>& clients) {
    FaultInjector injector(cluster_, *measurement_);
    if (cluster_.lab == nullptr && !output_directory_.empty())
      term_monitor_.start(cluster_.topology);
    std::map<pid_t, ProcessUsage> start_usages;
    const auto on_start = [&] {
      for (const LabNode& node : cluster_.lab_nodes) {
        if (node.kind == "witness") start_usages[node.pid] = read_process_usage(node.pid);
      }
      return Status();
    };
    RETURN_IF_ERROR(observe_interval(measurement_->get_schedule(), facts_, on_start,
                                     [&] { return record_witness_usage(start_usages); }));
    faults_ = injector.finish();
    RETURN_IF_ERROR(poll_until(get_time() + workload_.timing.commit_timeout, [&] {
      return clients.is_true_for_all(&StreamClient::is_finished);
    }));
    return report_dead_nodes();
  }

  Status record_witness_usage(std::map<pid_t, ProcessUsage>& start_usages) {
    if (cluster_.lab == nullptr) return {};
    ASSIGN_OR_RETURN(const LabStatus status, cluster_.lab->read_status());
    ProcessUsage& total = facts_.witness_usage.emplace();
    for (const LabNode& node : status.nodes) {
      if (node.kind != "witness" || node.pid == 0) continue;
      total.merge(read_process_usage(node.pid).subtract(start_usages[node.pid]));
    }
    return {};
  }

  /// Every fault has been undone, so a dead node has crashed.
  Status report_dead_nodes() {
    if (cluster_.lab == nullptr) return {};
    ASSIGN_OR_RETURN(const LabStatus status, cluster_.lab->read_status());
    for (const LabNode& node : status.nodes) {
      if (node.pid == 0) facts_.errors.push_back(fmt::format("node {} has exited", node.name));
    }
    return {};
  }

  void delete_keys_after_failure() {
    if (cluster_.lab != nullptr) return;
    run_in_parallel(recorders_.size(), kConcurrentInspectionCount, [&](size_t index) {
      const StreamInspector inspector{cluster_.loop, cluster_.topology, cluster_.streams[index]};
      HistoryRecorder& recorder = recorders_[index];
      const Status status =
          inspector.delete_keys(recorder.get_key_space(), recorder.take_history());
      if (!status) log_warning("cannot delete the keys of this run: {}", status.error());
    });
  }

  void verify_stream(size_t index) {
    const std::string& stream = cluster_.streams[index];
    HistoryRecorder& recorder = recorders_[index];
    const StreamInspector inspector{*harness_.worker_loops[index % harness_.worker_loops.size()],
                                    cluster_.topology, stream};
    std::vector<checker::FinalState> states;
    std::vector<Status> statuses = {
        inspector.read_final_states(recorder, cluster_.recovery_timeout, states)};
    checker::StreamHistory history = recorder.take_history();
    history.final_states = std::move(states);
    term_monitor_.set_confirmation_times(history);
    for (const FaultRecord& record : faults_) {
      if (record.outages.contains(index)) history.outages.push_back(record.outages.at(index));
    }
    if (cluster_.lab == nullptr) {
      statuses.push_back(inspector.delete_keys(recorder.get_key_space(), history));
    }
    if (!output_directory_.empty()) {
      statuses.push_back(write_output_file(fmt::format("{}/{}.history", output_directory_, stream),
                                           encode_history(history)));
    }
    if (const auto& reply = recorder.get_unexpected_reply()) {
      statuses.emplace_back(make_error(ErrorCode::kProtocolError, "unexpected reply: {}", *reply));
    }
    const std::lock_guard lock(mutex_);
    for (const Status& status : statuses) {
      if (!status) facts_.errors.push_back(fmt::format("stream {}: {}", stream, status.error()));
    }
    verification_.add_history(history);
    record_replica_lags(history, measurement_->get_schedule(), facts_.replica_lags_ns);
  }

  std::vector<std::string> list_labels() const {
    if (cluster_.lab == nullptr) return {"external cluster on unknown storage"};
    std::set<std::string> labels = {"all nodes on one machine"};
    for (const LabNode& node : cluster_.lab_nodes) {
      if (!is_on_tmpfs(node.data_directory)) continue;
      if (node.kind == "witness") labels.insert("witness on tmpfs");
      if (node.kind != "kv") continue;
      labels.insert(node.region == "home" ? "primaries on tmpfs" : "replicas on tmpfs");
    }
    return {labels.begin(), labels.end()};
  }

  Harness& harness_;
  const Cluster& cluster_;
  const Workload& workload_;
  const std::string& output_directory_;
  const std::vector<PayloadPool> payloads_;
  std::vector<WeightedChoice> keys_;
  std::deque<HistoryRecorder> recorders_;
  std::optional<Measurement> measurement_;
  std::vector<FaultRecord> faults_;
  TermMonitor term_monitor_;
  /// Guards the members below while streams are verified.
  std::mutex mutex_;
  RunFacts facts_;
  Verification verification_;
};

}  // namespace

Result<Json> run_cluster_benchmark(Harness& harness, const Cluster& cluster,
                                   const Workload& workload, const std::string& output_directory) {
  return ClusterBenchmark(harness, cluster, workload, output_directory).run();
}

}  // namespace walwitness::bench

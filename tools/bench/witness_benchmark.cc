#include "tools/bench/witness_benchmark.h"

#include <unistd.h>

#include <thread>

#include "base/check.h"
#include "base/units.h"
#include "tools/bench/catch_up_report.h"
#include "tools/bench/native_nodes.h"
#include "tools/bench/record_publisher.h"
#include "tools/bench/slot_monitor.h"
#include "tools/bench/synthetic_nodes.h"
#include "tools/bench/thread_times.h"

namespace walwitness::bench {
namespace {

/// Leaves time to start every generator.
constexpr Duration kStartDelay = std::chrono::milliseconds(100);
constexpr Duration kStatusInterval = std::chrono::milliseconds(100);
/// Over all streams, per second.
constexpr double kTracedCommitRate = 20000;

class WitnessBenchmark {
 public:
  WitnessBenchmark(Harness& harness, std::span<const std::unique_ptr<LogHost>> hosts,
                   const WitnessBenchmarkOptions& options)
      : harness_(harness),
        hosts_(hosts),
        host_(*hosts.front()),
        options_(options),
        payloads_(create_payload_pools(options.workload)),
        facts_{.labels = options.labels},
        slot_monitor_(options.stream_prefix) {}

  Result<Json> run() {
    RETURN_IF_ERROR(connect_streams());
    std::jthread record_updater;
    if (harness_.registry)
      record_updater = std::jthread(std::bind_front(&RecordPublisher::run_updates, &publisher_));
    RETURN_IF_ERROR(preload_offline_streams());
    start_load();
    {
      const std::jthread sampler([this](const std::stop_token& token) { sample_status(token); });
      RETURN_IF_ERROR(observe_load());
      RETURN_IF_ERROR(finish_load());
    }
    record_updater = {};
    // It would otherwise report the loss of each node.
    for (const auto& host : hosts_) host->stop_process();
    Json report = build_report(*measurement_, facts_);
    add_volume_figures(report);
    add_host_fault_figures(options_.fault, *measurement_, report);
    slot_monitor_.add_figures(report);
    add_catch_up_figures(*measurement_, collect_catch_up_facts(), report);
    if (options_.reports_phases) RETURN_IF_ERROR(add_phase_tables(report));
    return report;
  }

 private:
  Status connect_streams() {
    std::vector<Configuration*> configurations;
    for (const StreamLoad& load : list_streams(options_.workload)) {
      SyntheticStream& stream = streams_.emplace_back();
      stream.load = load;
      if (options_.postgres) stream.begin_lsn = WalGenerator::kBeginLsn;
      if (options_.reports_phases && load.group->name != "bulk")
        stream.trace_interval = get_trace_interval();
      stream.payloads = &payloads_[load.group_index];
      stream.configuration = {
          .stream = fmt::format("{}-{}", options_.stream_prefix, configurations.size()),
          .system_id = SystemId{load.seed | 1},
          .primary = {.name = "primary", .incarnation = Incarnation{1}},
          .retention_cap_bytes = load.group->cap_bytes,
          .require_replica = options_.replica_count > 0};
      for (size_t index = 0; index < options_.replica_count; ++index) {
        stream.configuration.replicas.push_back({fmt::format("replica-{}", index)});
      }
      configurations.push_back(&stream.configuration);
    }
    RETURN_IF_ERROR(create_nodes());
    RETURN_IF_ERROR(
        host_.create_streams(configurations, options_.postgres ? WalGenerator::kBeginLsn : Lsn{}));
    for (const auto& mirror : hosts_.subspan(1))
      RETURN_IF_ERROR(mirror->join_streams(configurations, host_));
    if (harness_.registry) RETURN_IF_ERROR(publisher_.publish_streams(configurations));
    nodes_.primaries->visit(&SyntheticPrimary::connect);
    nodes_.replicas->visit(&SyntheticReplica::connect);
    for (const auto& host : hosts_) RETURN_IF_ERROR(host->wait_for_sessions(configurations));
    return {};
  }

  uint64_t get_trace_interval() const {
    double rate = 0;
    for (const Group& group : options_.workload.groups) rate += group.rate;
    return 1 + static_cast<uint64_t>(rate / kTracedCommitRate);
  }

  /// Of the log host and of this process.
  ThreadTimes read_all_thread_times() const {
    if (!options_.reports_phases) return {};
    ThreadTimes times = read_thread_times(host_.get_pid());
    for (auto& [thread_id, time] : read_thread_times(getpid())) {
      time.name = "bench:" + time.name;
      times[thread_id] = time;
    }
    return times;
  }

  Status add_phase_tables(Json& report) const {
    ASSIGN_OR_RETURN(const ThreadTraces traces, load_traces(host_.get_trace_directory()));
    std::vector<TracedCommit> commits;
    for (const SyntheticStream& stream : streams_) {
      std::ranges::copy_if(
          stream.traced_commits, std::back_inserter(commits),
          [](const TracedCommit& commit) { return commit.completion_time != TimePoint{}; });
    }
    report["phases"] = build_phase_table(commits, traces);
    report["threads"] = build_thread_table(start_thread_times_, end_thread_times_, traces,
                                           measurement_->get_schedule());
    return {};
  }

  /// Returns the sum over all hosts.
  std::optional<ProcessUsage> read_usage() const {
    std::optional<ProcessUsage> usage = host_.read_usage();
    for (const auto& mirror : hosts_.subspan(1)) usage->merge(*mirror->read_usage());
    return usage;
  }

  Status check_running() const {
    for (const auto& host : hosts_) RETURN_IF_ERROR(host->check_running());
    return {};
  }

  Status create_nodes() {
    Status status;
    const auto take_node = [&]<typename Node>(Result<std::unique_ptr<Node>> node) {
      if (!node) status = make_error(node.error());
      return std::move(node).value_or(nullptr);
    };
    const std::optional<PostgresNodeOptions>& postgres = options_.postgres;
    nodes_.primaries.emplace(
        list_primary_loops(), streams_.size(), [&](EventLoop& loop, size_t index) {
          return postgres ? take_node(create_postgres_primary(loop, streams_[index], *postgres))
                          : create_native_primary(loop, streams_[index], options_.compression);
        });
    const auto create_replica = [&](EventLoop& loop, size_t index) {
      SyntheticStream& stream = streams_[index / options_.replica_count];
      index %= options_.replica_count;
      return postgres
                 ? take_node(create_postgres_standby(loop, stream, index, *postgres))
                 : create_native_replica(loop, stream, stream.configuration.replicas[index].name);
    };
    nodes_.replicas.emplace(harness_.replica_loops, get_replica_count(), create_replica);
    return status;
  }

  std::vector<EventLoop*> list_primary_loops() const {
    const std::vector<std::string>& names = options_.isolated_group_names;
    std::vector<EventLoop*> primary_loops;
    for (const SyntheticStream& stream : streams_) {
      const auto name = std::ranges::find(names, stream.load.group->name);
      const size_t index = name == names.end()
                               ? primary_loops.size() % options_.primary_thread_count
                               : options_.primary_thread_count + (name - names.begin());
      primary_loops.push_back(harness_.worker_loops[index]);
    }
    return primary_loops;
  }

  size_t get_replica_count() const { return streams_.size() * options_.replica_count; }

  bool is_offline_replica(size_t index) const {
    return index / options_.replica_count < options_.offline_stream_count &&
           index % options_.replica_count < options_.offline_replica_count;
  }

  Status preload_offline_streams() {
    const uint64_t byte_count = options_.offline_plan.preload_bytes;
    if (byte_count == 0) return {};
    for (size_t index = 0; index < get_replica_count(); ++index) {
      if (is_offline_replica(index)) nodes_.replicas->post(index, &SyntheticReplica::disconnect);
    }
    nodes_.replicas->visit([](SyntheticReplica&) {});
    for (size_t index = 0; index < options_.offline_stream_count; ++index) {
      nodes_.primaries->post(index,
                             [=](SyntheticPrimary& primary) { primary.start_preload(byte_count); });
    }
    const auto is_preloaded = [&] {
      return nodes_.primaries->is_true_for_all(&SyntheticPrimary::is_preloaded);
    };
    while (!is_preloaded()) {
      const uint64_t committed_bytes = sum_committed_bytes();
      RETURN_IF_ERROR(
          poll_until(get_time() + options_.workload.timing.commit_timeout, is_preloaded));
      if (sum_committed_bytes() > committed_bytes || is_preloaded()) continue;
      return make_error(ErrorCode::kTimeout,
                        "--offline-preload stalled after {}; check --stream-cap and --capacity",
                        format_size(committed_bytes));
    }
    return {};
  }

  void start_load() {
    measurement_.emplace(options_.workload, get_time() + kStartDelay, options_.primary_thread_count,
                         false);
    nodes_.start_load(*measurement_, [this](size_t index) {
      return is_offline_replica(index) ? std::optional(options_.offline_plan) : std::nullopt;
    });
  }

  uint64_t sum_committed_bytes() const {
    uint64_t byte_count = 0;
    for (const SyntheticStream& stream : streams_) byte_count += stream.committed_bytes;
    return byte_count;
  }

  /// Takes one sample at the end, and periodic ones if the run builds a backlog.
  void sample_status(const std::stop_token& stop_token) {
    for (bool is_last = false; !is_last;) {
      std::this_thread::sleep_for(kStatusInterval);
      is_last = stop_token.stop_requested();
      if (!is_last && options_.offline_stream_count == 0) continue;
      // The request fails while the witness restarts.
      if (Result<HostStatus> status = host_.fetch_status()) {
        slot_monitor_.record_status(std::move(*status),
                                    get_time() - measurement_->get_schedule().measure_time);
      }
    }
  }

  Status observe_load() {
    const Schedule& schedule = measurement_->get_schedule();
    std::optional<ProcessUsage> start_usage;
    uint64_t start_bytes = 0;
    const auto on_start = [&]() -> Status {
      start_usage = read_usage();
      start_thread_times_ = read_all_thread_times();
      start_bytes = sum_committed_bytes();
      RETURN_IF_ERROR(
          apply_host_fault(options_.fault, *hosts_[options_.fault.host_index], schedule));
      if (options_.restart_offset == Duration{}) return {};
      RETURN_IF_ERROR(sleep_until(schedule.measure_time + options_.restart_offset));
      return host_.restart_process();
    };
    const auto on_end = [&] {
      if (start_usage) facts_.witness_usage = read_usage()->subtract(*start_usage);
      end_thread_times_ = read_all_thread_times();
      measured_log_bytes_ = sum_committed_bytes() - start_bytes;
      loaded_catch_up_bytes_ = sum_catch_ups().received_bytes;
      return check_running();
    };
    return observe_interval(schedule, facts_, on_start, on_end);
  }

  Status finish_load() {
    RETURN_IF_ERROR(nodes_.finish_load(options_.workload.timing.commit_timeout,
                                       options_.catch_up_timeout, !options_.postgres, facts_));
    check_usable_replicas();
    // No controller replaces a failed owner, so its replicas wait until it returns.
    if (options_.fault.kind == HostFaultKind::kNone || options_.fault.host_index > 0)
      check_replica_lag(*measurement_, options_.max_replica_lag, facts_);
    return check_running();
  }

  void check_usable_replicas() {
    std::vector<uint64_t> broken_counts(streams_.size());
    for (size_t index = 0; index < get_replica_count(); ++index) {
      const size_t stream_index = index / options_.replica_count;
      if (nodes_.replicas->call(index, std::mem_fn(&SyntheticReplica::is_slot_broken)) &&
          ++broken_counts[stream_index] == options_.replica_count) {
        facts_.errors.push_back(fmt::format("stream {}: the last usable replica's slot broke",
                                            streams_[stream_index].configuration.stream));
      }
    }
  }

  void add_volume_figures(Json& report) const {
    const auto divide = [](uint64_t numerator, uint64_t denominator) -> Json {
      if (numerator == 0 || denominator == 0) return nullptr;
      return round_figure(static_cast<double>(numerator) / static_cast<double>(denominator));
    };
    uint64_t payload_bytes = 0;
    nodes_.primaries->visit([&](const SyntheticPrimary& primary) {
      payload_bytes += primary.get_committed_payload_bytes();
    });
    report["compression_ratio"] = divide(payload_bytes, sum_committed_bytes());
    report["replica_bytes_per_log_byte"] =
        divide(slot_monitor_.get_sent_bytes(), sum_committed_bytes() * options_.replica_count);
    report["disk_bytes_per_log_byte"] =
        divide(facts_.witness_usage.value_or(ProcessUsage{}).written_bytes, measured_log_bytes_);
  }

  CatchUp sum_catch_ups() const {
    CatchUp total{.begin_time = TimePoint::max(), .end_time = TimePoint{}};
    nodes_.replicas->visit([&](const SyntheticReplica& replica) {
      const std::optional<CatchUp>& catch_up = replica.get_catch_up();
      if (!catch_up) return;
      total.begin_time = std::min(total.begin_time, catch_up->begin_time);
      total.end_time = std::max(*total.end_time, catch_up->end_time.value_or(get_time()));
      total.has_failed |= catch_up->has_failed;
      total.backlog_bytes += catch_up->backlog_bytes;
      total.received_bytes += catch_up->received_bytes;
    });
    return total;
  }

  CatchUpFacts collect_catch_up_facts() const {
    const OfflinePlan& plan = options_.offline_plan;
    const std::vector<Group>& groups = options_.workload.groups;
    CatchUpFacts facts{.total = sum_catch_ups(), .loaded_received_bytes = loaded_catch_up_bytes_};
    if (plan.preload_bytes == 0) {
      facts.offline_time = measurement_->get_schedule().measure_time + plan.start_offset;
    }
    if (facts_.witness_usage) facts.disk_read_bytes = facts_.witness_usage->read_bytes;
    // The streams with offline replicas are observed only if there are no undisturbed ones.
    if (groups.size() > 1 && groups[1].name == "main") facts.observed_group_index = 1;
    return facts;
  }

  Harness& harness_;
  const std::span<const std::unique_ptr<LogHost>> hosts_;
  /// The owner of every stream.
  LogHost& host_;
  const WitnessBenchmarkOptions& options_;
  const std::vector<PayloadPool> payloads_;
  RunFacts facts_;
  SlotMonitor slot_monitor_;
  RecordPublisher publisher_{harness_, host_};
  ThreadTimes start_thread_times_;
  ThreadTimes end_thread_times_;
  uint64_t measured_log_bytes_ = 0;
  uint64_t loaded_catch_up_bytes_ = 0;
  std::deque<SyntheticStream> streams_;
  std::optional<Measurement> measurement_;
  SyntheticNodes nodes_;
};

}  // namespace

Result<Json> run_witness_benchmark(Harness& harness,
                                   std::span<const std::unique_ptr<LogHost>> hosts,
                                   const WitnessBenchmarkOptions& options) {
  return WitnessBenchmark(harness, hosts, options).run();
}

}  // namespace walwitness::bench

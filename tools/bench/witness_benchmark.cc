#include "tools/bench/witness_benchmark.h"

#include "base/check.h"
#include "base/units.h"

namespace walwitness::bench {
namespace {

/// Leaves time to start every generator.
constexpr Duration kStartDelay = std::chrono::milliseconds(100);
constexpr size_t kMaxErrorCount = 10;

class WitnessBenchmark {
 public:
  WitnessBenchmark(Harness& harness, LogHost& host, const WitnessBenchmarkOptions& options)
      : harness_(harness),
        host_(host),
        options_(options),
        payloads_(create_payload_pools(options.workload)),
        facts_{.labels = options.labels} {}

  Result<Json> run() {
    RETURN_IF_ERROR(connect_streams());
    start_load();
    RETURN_IF_ERROR(observe_load());
    RETURN_IF_ERROR(finish_load());
    Json report = build_report(*measurement_, facts_);
    add_volume_figures(report);
    add_catch_up_figures(report);
    return report;
  }

 private:
  Status connect_streams() {
    std::vector<Configuration*> configurations;
    for (const StreamLoad& load : list_streams(options_.workload)) {
      SyntheticStream& stream = streams_.emplace_back();
      stream.load = load;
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
    RETURN_IF_ERROR(host_.create_streams(configurations));
    const std::span<EventLoop* const> loops = harness_.worker_loops;
    primaries_.emplace(loops.first(options_.primary_thread_count), streams_.size(),
                       [&](EventLoop& loop, size_t index) {
                         return std::make_unique<SyntheticPrimary>(loop, streams_[index],
                                                                   options_.compression);
                       });
    replicas_.emplace(loops.subspan(options_.primary_thread_count), get_replica_count(),
                      [&](EventLoop& loop, size_t index) {
                        const SyntheticStream& stream = streams_[index / options_.replica_count];
                        const Member& replica =
                            stream.configuration.replicas[index % options_.replica_count];
                        return std::make_unique<SyntheticReplica>(loop, stream, replica.name);
                      });
    return host_.wait_for_sessions(configurations);
  }

  size_t get_replica_count() const { return streams_.size() * options_.replica_count; }

  void start_load() {
    measurement_.emplace(options_.workload, get_time() + kStartDelay, options_.primary_thread_count,
                         false);
    for (size_t index = 0; index < get_replica_count(); ++index) {
      const bool goes_offline = index / options_.replica_count < options_.offline_stream_count &&
                                index % options_.replica_count < options_.offline_replica_count;
      const auto plan = goes_offline ? std::optional(options_.offline_plan) : std::nullopt;
      replicas_->post(index, [this, plan](SyntheticReplica& replica) {
        replica.start_run(measurement_->get_schedule(), plan);
      });
    }
    // No record may be sent before every replica has its schedule.
    replicas_->visit([](SyntheticReplica&) {});
    for (size_t index = 0; index < streams_.size(); ++index) {
      primaries_->post(index, [&meter = measurement_->get_meter(index)](SyntheticPrimary& primary) {
        primary.start_load(meter);
      });
    }
  }

  uint64_t sum_committed_bytes() const {
    uint64_t byte_count = 0;
    for (const SyntheticStream& stream : streams_) byte_count += stream.committed_bytes;
    return byte_count;
  }

  Status observe_load() {
    const Schedule& schedule = measurement_->get_schedule();
    std::optional<ProcessUsage> start_usage;
    uint64_t start_bytes = 0;
    const auto on_start = [&]() -> Status {
      start_usage = host_.read_usage();
      start_bytes = sum_committed_bytes();
      if (options_.restart_offset == Duration{}) return {};
      RETURN_IF_ERROR(sleep_until(schedule.measure_time + options_.restart_offset));
      return host_.restart_process();
    };
    const auto on_end = [&] {
      if (start_usage) facts_.witness_usage = host_.read_usage()->subtract(*start_usage);
      measured_log_bytes_ = sum_committed_bytes() - start_bytes;
      return host_.check_running();
    };
    return observe_interval(schedule, facts_, on_start, on_end);
  }

  Status finish_load() {
    RETURN_IF_ERROR(poll_until(get_time() + options_.workload.timing.commit_timeout, [&] {
      return primaries_->is_true_for_all(&SyntheticPrimary::is_finished);
    }));
    // The writers stay connected until they have announced their last commit_lsn.
    RETURN_IF_ERROR(poll_until(get_time() + options_.catch_up_timeout, [&] {
      return replicas_->is_true_for_all(&SyntheticReplica::is_finished);
    }));
    primaries_->visit([&](SyntheticPrimary& primary) {
      primary.finish();
      payload_bytes_ += primary.get_committed_payload_bytes();
      if (primary.get_error()) facts_.errors.push_back(fmt::format("{}", *primary.get_error()));
    });
    replicas_->visit([&](SyntheticReplica& replica) {
      replica.finish();
      facts_.replica_lags_ns.merge(replica.get_lags_ns());
      facts_.verification_error_count += replica.get_verification_error_count();
      if (replica.get_error()) facts_.errors.push_back(*replica.get_error());
    });
    facts_.errors.resize(std::min(facts_.errors.size(), kMaxErrorCount));
    check_replica_lag();
    return host_.check_running();
  }

  void check_replica_lag() {
    Histogram latencies_ns;
    for (size_t index = 0; index < streams_.size(); ++index) {
      latencies_ns.merge(measurement_->get_meter(index).get_statistics().latencies_ns);
    }
    const Duration lag(facts_.replica_lags_ns.get_quantile(0.99));
    const Duration limit = Duration(latencies_ns.get_quantile(0.999)) + options_.max_replica_lag;
    if (lag <= limit) return;
    facts_.errors.push_back(fmt::format("the replicas did not keep up: p99 lag={} exceeds {}",
                                        format_duration(lag), format_duration(limit)));
  }

  void add_volume_figures(Json& report) const {
    const auto divide = [](uint64_t numerator, uint64_t denominator) -> Json {
      if (numerator == 0 || denominator == 0) return nullptr;
      return round_figure(static_cast<double>(numerator) / static_cast<double>(denominator));
    };
    report["compression_ratio"] = divide(payload_bytes_, sum_committed_bytes());
    report["disk_bytes_per_log_byte"] =
        divide(facts_.witness_usage.value_or(ProcessUsage{}).written_bytes, measured_log_bytes_);
  }

  void add_catch_up_figures(Json& report) const {
    if (options_.offline_stream_count == 0) return;
    CatchUp total{.begin_time = TimePoint::max(), .end_time = TimePoint{}};
    replicas_->visit([&](const SyntheticReplica& replica) {
      const std::optional<CatchUp>& catch_up = replica.get_catch_up();
      if (!catch_up) return;
      total.begin_time = std::min(total.begin_time, catch_up->begin_time);
      total.end_time = std::max(*total.end_time, catch_up->end_time.value_or(get_time()));
      total.backlog_bytes += catch_up->backlog_bytes;
      total.received_bytes += catch_up->received_bytes;
    });
    if (total.received_bytes == 0) return;
    const TimePoint measure_time = measurement_->get_schedule().measure_time;
    report["catch_up_start_s"] = round_figure(convert_to_seconds(total.begin_time - measure_time));
    report["catch_up_end_s"] = round_figure(convert_to_seconds(*total.end_time - measure_time));
    report["catch_up_backlog_mb"] = round_figure(static_cast<double>(total.backlog_bytes) / 1e6);
    report["catch_up_mb_per_s"] =
        round_figure(static_cast<double>(total.received_bytes) / 1e6 /
                     convert_to_seconds(*total.end_time - total.begin_time));
  }

  Harness& harness_;
  LogHost& host_;
  const WitnessBenchmarkOptions& options_;
  const std::vector<PayloadPool> payloads_;
  RunFacts facts_;
  uint64_t payload_bytes_ = 0;
  uint64_t measured_log_bytes_ = 0;
  std::deque<SyntheticStream> streams_;
  std::optional<Measurement> measurement_;
  std::optional<LoopObjects<SyntheticReplica>> replicas_;
  std::optional<LoopObjects<SyntheticPrimary>> primaries_;
};

}  // namespace

Result<Json> run_witness_benchmark(Harness& harness, LogHost& host,
                                   const WitnessBenchmarkOptions& options) {
  return WitnessBenchmark(harness, host, options).run();
}

}  // namespace walwitness::bench

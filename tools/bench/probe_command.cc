#include <algorithm>

#include "base/check.h"
#include "program/runtime.h"
#include "tools/bench/commands.h"
#include "tools/bench/harness.h"
#include "tools/bench/probe_clients.h"
#include "tools/bench/probe_server.h"
#include "tools/bench/process.h"

namespace walwitness::bench {
namespace {

constexpr Duration kStartDelay = std::chrono::milliseconds(100);

struct ProbeOptions : LoadOptions {
  std::string directory;
  ProbeServerOptions server;
  Duration send_interval = std::chrono::microseconds(150);
};

class ProbeTrial {
 public:
  ProbeTrial(Harness& harness, const ProbeOptions& options, ProbeServer& server)
      : options_(options),
        server_(server),
        payloads_(options.workload.groups.front(), options.workload.seed),
        facts_{.labels = {"probe: no framing, index or fencing",
                          "primaries and replicas without a local disk"}} {
    if (is_on_tmpfs(options.directory)) facts_.labels.emplace_back("probe on tmpfs");
    for (const StreamLoad& load : list_streams(options.workload)) {
      logs_.emplace_back(static_cast<uint32_t>(logs_.size()), load, &payloads_);
    }
    const std::span<EventLoop* const> loops = harness.worker_loops;
    const size_t replica_count = options.server.replica_count;
    primaries_.emplace(loops.first(options.thread_count), logs_.size(),
                       [&](EventLoop& loop, size_t index) {
                         return std::make_unique<ProbePrimary>(loop, server.get_address(),
                                                               logs_[index], options.send_interval);
                       });
    replicas_.emplace(loops.subspan(options.thread_count), logs_.size() * replica_count,
                      [&](EventLoop& loop, size_t index) {
                        return std::make_unique<ProbeReplica>(loop, server.get_address(),
                                                              logs_[index / replica_count]);
                      });
  }

  Result<Json> run() {
    std::vector<double> stream_rates;
    stream_rates.reserve(logs_.size());
    // A closed-loop stream may have no rate.
    for (const ProbeLog& log : logs_) stream_rates.push_back(std::max(log.load.rate, 1.0));
    RETURN_IF_ERROR(server_.start_serving(stream_rates));
    measurement_.emplace(options_.workload, get_time() + kStartDelay, options_.thread_count, false);
    for (size_t index = 0; index < logs_.size(); ++index) {
      primaries_->post(index, [&meter = measurement_->get_meter(index)](ProbePrimary& primary) {
        primary.start_load(meter);
      });
    }
    RETURN_IF_ERROR(observe_load());
    RETURN_IF_ERROR(finish_load());
    return build_report(*measurement_, facts_);
  }

 private:
  Status observe_load() {
    ProcessUsage start_usage;
    const auto on_start = [&] {
      start_usage = server_.read_usage();
      return server_.get_status();
    };
    const auto on_end = [&] {
      facts_.witness_usage = server_.read_usage().subtract(start_usage);
      facts_.bench_cpu_time -= std::min(facts_.bench_cpu_time, facts_.witness_usage->cpu_time);
      return server_.get_status();
    };
    return observe_interval(measurement_->get_schedule(), facts_, on_start, on_end);
  }

  Status finish_load() {
    const Duration timeout = options_.workload.timing.commit_timeout;
    RETURN_IF_ERROR(poll_until(get_time() + timeout, [&] {
      return primaries_->is_true_for_all(&ProbePrimary::is_finished);
    }));
    primaries_->visit(&ProbePrimary::finish);
    const auto has_all_log = [&] { return replicas_->is_true_for_all(&ProbeReplica::is_finished); };
    RETURN_IF_ERROR(poll_until(get_time() + timeout, has_all_log));
    if (!has_all_log()) facts_.errors.emplace_back("a replica lacks committed log");
    replicas_->visit([&](const ProbeReplica& replica) {
      facts_.replica_lags_ns.merge(replica.get_lags_ns());
      facts_.verification_error_count += replica.has_wrong_bytes() ? 1 : 0;
    });
    if (facts_.verification_error_count > 0) {
      facts_.errors.emplace_back("a replica received wrong bytes");
    }
    check_replica_lag(*measurement_, options_.max_replica_lag, facts_);
    return {};
  }

  const ProbeOptions& options_;
  ProbeServer& server_;
  const PayloadPool payloads_;
  RunFacts facts_;
  std::deque<ProbeLog> logs_;
  std::optional<Measurement> measurement_;
  std::optional<LoopObjects<ProbeReplica>> replicas_;
  std::optional<LoopObjects<ProbePrimary>> primaries_;
};

Status run_probe(ProbeOptions& options) {
  options.workload.groups = {options.group};
  RETURN_IF_ERROR(validate_workload(options.workload));
  const size_t stream_count = options.group.stream_count;
  options.server.replica_count = options.replica_count;
  options.thread_count = choose_thread_count(options.thread_count, stream_count);
  const size_t replica_thread_count = choose_thread_count(
      options.replica_thread_count, std::max<size_t>(1, stream_count * options.replica_count));
  return run_harness(
      {}, options.thread_count + replica_thread_count, [&](Harness& harness) -> Status {
        ASSIGN_OR_RETURN(const auto directory, TemporaryDirectory::create(options.directory));
        ASSIGN_OR_RETURN(const FileDescriptor file,
                         create_probe_file(directory->get_path() + "/probe", options.server));
        const auto run_trial = [&](double rate) -> Result<Json> {
          options.workload.groups.front().rate = rate;
          ASSIGN_OR_RETURN(const auto server, create_probe_server(file, options.server));
          return ProbeTrial(harness, options, *server).run();
        };
        ASSIGN_OR_RETURN(const Json report,
                         search_rate(options.search, options.group.rate, run_trial));
        return print_report(report, options.is_json);
      });
}

}  // namespace

void add_probe_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "probe", "Measure the machine's limit: receive, write, acknowledge and forward");
  const auto options = std::make_shared<ProbeOptions>();
  add_load_options(command, *options);
  command.add_option("--directory", options->directory, "Directory on the disk to measure")
      ->required();
  add_size_option(command, "--file-size", options->server.file_bytes,
                  "Size of the overwritten file");
  command.add_option("--lanes", options->server.lane_count, "Threads that receive and write")
      ->check(CLI::Range(1, 64));
  command.add_option("--forwarders", options->server.forwarder_count, "Threads that feed replicas")
      ->check(CLI::Range(1, 64));
  add_duration_option(command, "--send-interval", options->send_interval,
                      "Least time between a primary's sends while it has log in flight");
  set_action(command, [options] { return run_probe(*options); });
}

}  // namespace walwitness::bench

#include <algorithm>

#include "base/check.h"
#include "io/local_files.h"
#include "program/runtime.h"
#include "tools/bench/commands.h"
#include "tools/bench/harness.h"
#include "tools/bench/probe_nodes.h"
#include "tools/bench/probe_server.h"
#include "tools/bench/process.h"
#include "tools/bench/synthetic_nodes.h"

namespace walwitness::bench {
namespace {

constexpr Duration kStartDelay = std::chrono::milliseconds(100);

struct ProbeOptions : LoadOptions {
  std::string directory;
  std::string wal_path;
  std::string wal;
  ProbeServerOptions server;
  Duration send_interval = PacedPrimary::kDefaultSendInterval;
};

class ProbeTrial {
 public:
  ProbeTrial(Harness& harness, const ProbeOptions& options, ProbeServer& server)
      : options_(options),
        server_(server),
        payloads_(options.workload.groups.front(), options.workload.seed, options.wal),
        facts_{.labels = {"probe: no framing, index or fencing",
                          "primaries and replicas without a local disk"}} {
    if (options.server.uses_tls)
      facts_.labels.emplace_back("the cipher of TLS, only on the server");
    if (options.server.compresses) facts_.labels.emplace_back("LZ4 before the write");
    if (is_on_tmpfs(options.directory)) facts_.labels.emplace_back("probe on tmpfs");
    for (const StreamLoad& load : list_streams(options.workload)) {
      SyntheticStream& stream = streams_.emplace_back();
      stream.configuration.stream = std::to_string(streams_.size() - 1);
      stream.load = load;
      stream.payloads = &payloads_;
    }
    const std::span<EventLoop* const> loops = harness.worker_loops;
    const size_t replica_count = options.server.replica_count;
    const std::string address = server.get_address();
    nodes_.primaries.emplace(
        loops.first(options.thread_count), streams_.size(), [&](EventLoop& loop, size_t index) {
          return create_probe_primary(loop, streams_[index], address, index, options.send_interval);
        });
    nodes_.replicas.emplace(loops.subspan(options.thread_count), streams_.size() * replica_count,
                            [&](EventLoop& loop, size_t index) {
                              return create_probe_replica(loop, streams_[index / replica_count],
                                                          address, index / replica_count);
                            });
  }

  Result<Json> run() {
    std::vector<double> stream_rates;
    stream_rates.reserve(streams_.size());
    // A closed-loop stream may have no rate.
    for (const SyntheticStream& stream : streams_) {
      stream_rates.push_back(std::max(stream.load.rate, 1.0));
    }
    RETURN_IF_ERROR(server_.start_serving(stream_rates));
    measurement_.emplace(options_.workload, get_time() + kStartDelay, options_.thread_count, false);
    nodes_.start_load(*measurement_, [](size_t) { return std::nullopt; });
    RETURN_IF_ERROR(observe_load());
    const Duration timeout = options_.workload.timing.commit_timeout;
    RETURN_IF_ERROR(nodes_.finish_load(timeout, timeout, /*is_native=*/false, facts_));
    check_replica_lag(*measurement_, options_.max_replica_lag, facts_);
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

  const ProbeOptions& options_;
  ProbeServer& server_;
  const PayloadPool payloads_;
  RunFacts facts_;
  std::deque<SyntheticStream> streams_;
  std::optional<Measurement> measurement_;
  SyntheticNodes nodes_;
};

Status load_wal(ProbeOptions& options) {
  options.server.checksums_records = true;
  ASSIGN_OR_RETURN(options.wal, read_file(options.wal_path, kGiB));
  if (options.wal.size() >= kPayloadPeriod) return {};
  return make_error(ErrorCode::kInvalidArgument, "--postgres-wal has size={}; the minimum is {}",
                    options.wal.size(), kPayloadPeriod);
}

Status run_probe(ProbeOptions& options) {
  options.workload.groups = {options.group};
  RETURN_IF_ERROR(validate_workload(options.workload));
  if (!options.wal_path.empty()) RETURN_IF_ERROR(load_wal(options));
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
  command.add_flag("--group-writer", options->server.has_group_writer,
                   "One thread writes for all lanes, as in the witness");
  command.add_flag("--tls", options->server.uses_tls,
                   "Pay for decrypting the log, and for encrypting it for each replica");
  command.add_flag("--lz4", options->server.compresses, "Compress the log before the write");
  command
      .add_option("--postgres-wal", options->wal_path,
                  "Send the bytes of this file, and pay for a checksum of each WAL record")
      ->excludes("--payload");
  add_duration_option(command, "--send-interval", options->send_interval,
                      "Least time between a primary's sends while it has log in flight");
  set_action(command, [options] { return run_probe(*options); });
}

}  // namespace walwitness::bench

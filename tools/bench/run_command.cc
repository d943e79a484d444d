#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "io/local_files.h"
#include "program/runtime.h"
#include "tools/bench/cluster_benchmark.h"
#include "tools/bench/commands.h"
#include "tools/bench/fault_targets.h"

namespace walwitness::bench {
namespace {

constexpr Duration kRegistryTimeout = std::chrono::seconds(10);

struct RunOptions {
  RuntimeOptions runtime;
  std::string workload_path;
  std::string directory = "/var/tmp";
  std::string output_directory;
  std::vector<std::string> streams;
  std::optional<uint64_t> seed;
  Duration recovery_timeout = std::chrono::seconds(60);
  size_t thread_count = 0;
  bool is_dry_run = false;
  bool is_json = false;
};

Status require_operator_faults(const Workload& workload) {
  std::vector<FaultAction> actions = workload.random_faults.actions;
  for (const Fault& fault : workload.faults) actions.push_back(fault.action);
  for (const FaultAction action : actions) {
    if (is_operator_action(action)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "action={} needs a lab; with --etcd only promote, move and drain work",
                      get_name(kFaultActionNames, action));
  }
  return {};
}

Arguments list_operator_flags(const RuntimeOptions& options) {
  Arguments flags = {fmt::format("--etcd={}", fmt::join(options.etcd_urls, ","))};
  const TlsFiles& tls = options.tls;
  if (tls.ca_file.empty()) return flags;
  flags.insert(flags.end(), {"--tls-ca", tls.ca_file, "--tls-certificate", tls.certificate_file,
                             "--tls-key", tls.key_file});
  return flags;
}

Result<std::vector<std::string>> select_streams(const Topology& topology, const RunOptions& options,
                                                size_t stream_count) {
  std::vector<std::string> streams;
  RETURN_IF_ERROR(wait_until(kRegistryTimeout, [&]() -> Status {
    streams = topology.list_streams();
    std::erase_if(streams, [&](const std::string& stream) {
      return !options.streams.empty() && std::ranges::count(options.streams, stream) == 0;
    });
    if (streams.size() >= stream_count) return {};
    return make_error(ErrorCode::kNotFound, "the workload needs {} streams, but {} offers {}",
                      stream_count, fmt::join(options.runtime.etcd_urls, ","), streams.size());
  }));
  streams.resize(stream_count);
  return streams;
}

/// `lab` is nullptr for an existing cluster.
Status run_on_cluster(const RunOptions& options, const Workload& workload, const Lab* lab,
                      const std::vector<LabNode>& lab_nodes) {
  const size_t stream_count = list_streams(workload).size();
  const size_t thread_count = choose_thread_count(options.thread_count, stream_count);
  return run_harness(options.runtime, thread_count, [&](Harness& harness) -> Status {
    Topology topology(harness.control_loop, *harness.registry);
    ASSIGN_OR_RETURN(const auto streams, select_streams(topology, options, stream_count));
    const Cluster cluster{.loop = harness.control_loop,
                          .topology = topology,
                          .lab = lab,
                          .lab_nodes = lab_nodes,
                          .operator_flags = list_operator_flags(options.runtime),
                          .streams = streams,
                          .recovery_timeout = options.recovery_timeout};
    log_info("running the load");
    ASSIGN_OR_RETURN(Json report,
                     run_cluster_benchmark(harness, cluster, workload, options.output_directory));
    if (!options.runtime.tls.ca_file.empty()) report["labels"].push_back("TLS");
    return print_report(report, options.is_json);
  });
}

Status run_on_lab(RunOptions options, const Workload& workload, const Lab& lab) {
  const size_t stream_count = list_streams(workload).size();
  log_info("starting a lab with {} streams", stream_count);
  RETURN_IF_ERROR(lab.run_subcommand({"up", fmt::format("--streams={}", stream_count)},
                                     workload.lab_arguments));
  ASSIGN_OR_RETURN(const LabStatus status, lab.read_status());
  options.runtime.etcd_urls = {status.etcd_url};
  options.runtime.tls = status.tls;
  return run_on_cluster(options, workload, &lab, status.nodes);
}

Status run_on_new_lab(const RunOptions& options, const Workload& workload) {
  catch_termination_signals();
  ASSIGN_OR_RETURN(auto directory, TemporaryDirectory::create(options.directory));
  const Lab lab(std::move(directory));
  Status status = run_on_lab(options, workload, lab);
  if (options.output_directory.empty()) return status;
  const Result<std::string> copied =
      run_command({"cp", "-R", "--", lab.get_directory() + "/logs", options.output_directory});
  if (!copied) log_warning("{}", copied.error());
  return status;
}

Status run_workload(const RunOptions& options) {
  ASSIGN_OR_RETURN(const std::string text, read_file(options.workload_path, kMaxWorkloadFileBytes));
  ASSIGN_OR_RETURN(Workload workload, parse_workload(text, options.workload_path));
  workload.seed = options.seed.value_or(workload.seed);
  if (!options.runtime.etcd_urls.empty()) RETURN_IF_ERROR(require_operator_faults(workload));
  const size_t stream_count = list_streams(workload).size();
  if (options.is_dry_run) {
    return print_report({{"streams", stream_count},
                         {"duration_s", convert_to_seconds(workload.timing.duration)},
                         {"timed_faults", workload.faults.size()},
                         {"lab_arguments", workload.lab_arguments},
                         {"errors", Json::array()}},
                        options.is_json);
  }
  if (!options.output_directory.empty()) {
    RETURN_IF_ERROR(run_command({"mkdir", "-p", "--", options.output_directory}));
  }
  if (options.runtime.etcd_urls.empty()) return run_on_new_lab(options, workload);
  return run_on_cluster(options, workload, nullptr, {});
}

}  // namespace

void add_run_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "run", "Run a workload file on walkv streams, and check what the clients saw");
  const auto options = std::make_shared<RunOptions>();
  command.add_option("WORKLOAD", options->workload_path, "TOML file")->required();
  add_runtime_options(command, options->runtime);
  // A variable left in the shell must not direct the load at a cluster that is in use.
  CLI::Option* etcd = command.get_option("--etcd")->envname("")->description(
      "Use the cluster of this registry instead of starting a lab");
  command.add_option("--streams", options->streams, "Streams to use, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(etcd);
  command.add_option("--directory", options->directory, "The lab is created inside this directory")
      ->capture_default_str();
  command.add_option("--output-directory", options->output_directory,
                     "Save each stream's history, and the lab's logs, here");
  command.add_option("--seed", options->seed, "Overrides the workload's seed");
  add_duration_option(command, "--recovery-timeout", options->recovery_timeout,
                      "Time for every node to serve again after a fault");
  command
      .add_option("--threads", options->thread_count, "Load threads (0: a quarter of the cores)")
      ->check(CLI::Range(0, 1024));
  command.add_flag("--dry-run", options->is_dry_run, "Only validate and summarize the workload");
  command.add_flag("--json", options->is_json, "Print the report as JSON");
  set_action(command, [options] { return run_workload(*options); });
}

}  // namespace walwitness::bench

#include <fmt/format.h>
#include <pthread.h>

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "program/runtime.h"
#include "program/thread_scheduling.h"
#include "replication/record_format.h"
#include "tools/bench/commands.h"
#include "tools/bench/witness_benchmark.h"

namespace walwitness::bench {
namespace {

/// Enough for 1,000 streams to log in within a log host's connect timeout.
constexpr size_t kLoginThreadCount = 4;

struct WitnessOptions : LoadOptions {
  RuntimeOptions runtime;
  LogHostOptions host;
  size_t witness_count = 1;
  std::vector<std::string> mirror_directories;
  WitnessBenchmarkOptions benchmark;
  Group idle_group{.name = "idle", .stream_count = 0};
  double idle_stream_rate = 1;
  Group bulk_group{.name = "bulk",
                   .stream_count = 0,
                   .arrival = Arrival::kClosed,
                   .concurrency = 32,
                   .sizes = {{kMiB}}};
  std::string witness_flags;
  std::string etcd_url;
  std::string wal_path;
  bool compresses_wal = true;
  bool uses_generated_tls = false;
};

/// Splits the main group into its disturbed and undisturbed streams, and adds the other groups.
std::vector<Group> list_groups(const WitnessOptions& options, double rate) {
  Group undisturbed = options.group;
  Group offline = options.group;
  offline.name = "offline";
  offline.stream_count = options.benchmark.offline_stream_count;
  undisturbed.stream_count -= offline.stream_count;
  for (Group* group : {&offline, &undisturbed}) {
    group->rate = rate * static_cast<double>(group->stream_count) /
                  static_cast<double>(options.group.stream_count);
  }
  Group idle = options.idle_group;
  idle.rate = options.idle_stream_rate * static_cast<double>(idle.stream_count);
  std::vector<Group> groups = {offline, undisturbed, idle, options.bulk_group};
  std::erase_if(groups, [](const Group& group) { return group.stream_count == 0; });
  return groups;
}

Status validate_options(const WitnessOptions& options) {
  const auto refuse = [](std::string_view message) {
    return make_error(ErrorCode::kInvalidArgument, "{}", message);
  };
  const WitnessBenchmarkOptions& benchmark = options.benchmark;
  const Duration duration = options.workload.timing.duration;
  if (options.host.address.empty() == options.host.directories.empty()) {
    return refuse("pass either --directory, to start a witness, or --address of a running one");
  }
  if (options.group.stream_count == 0) return refuse("--streams must be at least 1");
  if (benchmark.restart_offset >= duration) return refuse("--restart-at must be below --duration");
  const HostFault& fault = benchmark.fault;
  if (fault.kind != HostFaultKind::kNone && fault.start_offset + fault.duration >= duration) {
    return refuse("--fault-at plus --fault-for must be below --duration");
  }
  if (options.witness_count == 1 && (fault.host_index > 0 || !options.mirror_directories.empty())) {
    return refuse("--fault-host mirror and --mirror-directory need --witnesses 2");
  }
  if (options.witness_count > 1 && !options.host.address.empty()) {
    return refuse("--witnesses 2 excludes --address");
  }
  if (benchmark.reports_phases &&
      (options.witness_count > 1 || options.host.directories.size() != 1)) {
    return refuse("--phases needs one witness with one --directory");
  }
  if (benchmark.offline_stream_count > options.group.stream_count) {
    return refuse("--offline-streams must be at most --streams");
  }
  if (benchmark.offline_stream_count > 0) {
    if (benchmark.offline_replica_count > benchmark.replica_count) {
      return refuse("--offline-replicas must be at most --replicas");
    }
    if (benchmark.offline_plan.start_offset >= duration) {
      return refuse("--offline-at must be below --duration");
    }
  }
  return validate_workload(benchmark.workload);
}

/// Creates a CA and certificates in `directory`, for the witness and for this process.
Status generate_certificates(const std::string& directory, WitnessOptions& options) {
  RETURN_IF_ERROR(
      run_command({get_sibling_program("walwitness"), "certificates", "create", "--directory",
                   directory, "witness:bench", "witness:mirror", "operator:bench"}));
  const auto get_files = [&](std::string_view stem) {
    return TlsFiles{directory + "/ca.crt", fmt::format("{}/{}.crt", directory, stem),
                    fmt::format("{}/{}.key", directory, stem)};
  };
  options.runtime.tls = get_files("operator+bench");
  const TlsFiles files = get_files("witness+bench");
  options.host.arguments.insert(options.host.arguments.end(),
                                {"--tls-ca", files.ca_file, "--tls-certificate",
                                 files.certificate_file, "--tls-key", files.key_file});
  return {};
}

void add_witness_arguments(WitnessOptions& options) {
  Arguments& arguments = options.host.arguments;
  const Arguments flags = CLI::detail::split_up(options.witness_flags);
  arguments.insert(arguments.end(), flags.begin(), flags.end());
  const std::map<std::string, std::string> defaults = {
      {"--name", "bench"}, {"--log-level", "warning"}, {"--max-streams", "1000000"}};
  for (const auto& [flag, value] : defaults) {
    if (options.witness_flags.find(flag) != std::string::npos) continue;
    arguments.insert(arguments.end(), {flag, value});
  }
}

LogHostOptions make_mirror_options(const WitnessOptions& options) {
  LogHostOptions mirror = options.host;
  if (!options.mirror_directories.empty()) mirror.directories = options.mirror_directories;
  std::ranges::replace(mirror.arguments, std::string("bench"), std::string("mirror"));
  constexpr std::string_view kCertificateStem = "/witness+bench.";
  for (std::string& argument : mirror.arguments) {
    if (const size_t offset = argument.rfind(kCertificateStem); offset != argument.npos) {
      argument.replace(offset, kCertificateStem.size(), "/witness+mirror.");
    }
  }
  return mirror;
}

std::vector<std::string> list_labels(const WitnessOptions& options) {
  std::vector<std::string> labels = {"primaries and replicas without a local disk"};
  if (std::ranges::any_of(options.host.directories, is_on_tmpfs)) {
    labels.emplace_back("witness on tmpfs");
  }
  if (std::ranges::any_of(options.mirror_directories, is_on_tmpfs))
    labels.emplace_back("mirror on tmpfs");
  if (options.witness_count > 1 && options.mirror_directories.empty())
    labels.emplace_back("both witnesses on one device");
  if (!options.host.address.empty()) labels.emplace_back("external witness on unknown storage");
  if (options.host.is_traced) labels.emplace_back("traced, which adds to witness_rss_mb");
  if (!options.runtime.tls.ca_file.empty()) labels.emplace_back("TLS");
  if (options.benchmark.compression != LogWriterOptions().compression) {
    labels.push_back("compression: " +
                     get_name(get_compression_names(), options.benchmark.compression));
  }
  if (const auto& postgres = options.benchmark.postgres) {
    labels.push_back(fmt::format("PostgreSQL's protocol, with WAL that repeats after {}",
                                 format_size(postgres->sample.records.size())));
    labels.emplace_back(postgres->compresses_wal ? "compressed WAL" : "uncompressed WAL");
  }
  return labels;
}

Status load_postgres_options(WitnessOptions& options) {
  PostgresNodeOptions& postgres = options.benchmark.postgres.emplace();
  options.host.accepts_standbys = true;
  postgres.compresses_wal = options.compresses_wal;
  ASSIGN_OR_RETURN(postgres.sample, load_wal_sample(options.wal_path));
  if (options.runtime.tls.ca_file.empty()) return {};
  postgres.tls_files = options.runtime.tls;
  ASSIGN_OR_RETURN(postgres.tls, load_tls_context(options.runtime.tls));
  return {};
}

/// Real standbys and logins take no core from a primary, and a primary none from the log host, so
/// they preempt only in the other direction. The names tell the threads apart in the table of
/// --phases and in a profile.
void prepare_threads(const Harness& harness, size_t primary_count) {
  for (size_t index = 0; index < harness.worker_loops.size(); ++index) {
    EventLoop& loop = *harness.worker_loops[index];
    if (index < primary_count) {
      loop.post([] { request_time_slice(2 * kLaneTimeSlice); });
      continue;
    }
    loop.post(request_batch_scheduling);
    loop.post([] { pthread_setname_np(pthread_self(), "login"); });
  }
}

Status run_witness(WitnessOptions& options) {
  WitnessBenchmarkOptions& benchmark = options.benchmark;
  benchmark.workload = options.workload;
  benchmark.replica_count = options.replica_count;
  benchmark.max_replica_lag = options.max_replica_lag;
  benchmark.workload.groups = list_groups(options, options.group.rate);
  for (const Group* group : {&options.idle_group, &options.bulk_group}) {
    if (group->stream_count > 0) benchmark.isolated_group_names.push_back(group->name);
  }
  options.host.is_traced = benchmark.reports_phases;
  RETURN_IF_ERROR(validate_options(options));
  std::unique_ptr<TemporaryDirectory> certificate_directory;
  if (options.uses_generated_tls) {
    ASSIGN_OR_RETURN(certificate_directory, TemporaryDirectory::create("/dev/shm"));
    RETURN_IF_ERROR(generate_certificates(certificate_directory->get_path(), options));
  }
  if (!options.wal_path.empty()) RETURN_IF_ERROR(load_postgres_options(options));
  add_witness_arguments(options);
  options.runtime.etcd_urls.clear();
  if (!options.etcd_url.empty()) {
    options.runtime.etcd_urls = {options.etcd_url};
    options.runtime.is_insecure = true;
    options.host.arguments.insert(options.host.arguments.end(),
                                  {"--etcd", options.etcd_url, "--insecure"});
  }
  const size_t stream_count = list_streams(benchmark.workload).size();
  benchmark.primary_thread_count = choose_thread_count(options.thread_count, stream_count);
  const size_t replica_thread_count = choose_thread_count(
      options.replica_thread_count, std::max<size_t>(1, stream_count * benchmark.replica_count));
  const std::string prefix = benchmark.stream_prefix;
  const auto coordinate = [&](Harness& harness) -> Status {
    benchmark.labels = list_labels(options);
    prepare_threads(harness, benchmark.count_primary_loops());
    if (benchmark.postgres) {
      std::vector<EventLoop*>& loops = harness.worker_loops;
      benchmark.postgres->login_loops.assign(loops.end() - kLoginThreadCount, loops.end());
      loops.resize(loops.size() - kLoginThreadCount);
    }
    const auto run_trial = [&](double rate) -> Result<Json> {
      std::vector<std::unique_ptr<LogHost>> hosts(options.witness_count);
      ASSIGN_OR_RETURN(hosts[0], LogHost::open(harness.control_loop, options.host));
      if (hosts.size() > 1) {
        ASSIGN_OR_RETURN(hosts[1],
                         LogHost::open(harness.control_loop, make_mirror_options(options)));
      }
      if (benchmark.postgres) benchmark.postgres->standby_address = hosts[0]->get_standby_address();
      benchmark.workload.groups = list_groups(options, rate);
      benchmark.stream_prefix = fmt::format("{}-{:08x}", prefix, std::random_device()());
      return run_witness_benchmark(harness, hosts, benchmark);
    };
    ASSIGN_OR_RETURN(const Json report, search_rate(options.search, options.group.rate, run_trial));
    return print_report(report, options.is_json);
  };
  const size_t login_thread_count = benchmark.postgres ? kLoginThreadCount : 0;
  return run_harness(options.runtime, benchmark.count_primary_loops() + login_thread_count,
                     coordinate, replica_thread_count);
}

void add_host_options(CLI::App& command, WitnessOptions& options) {
  CLI::Option* address = command.add_option("--address", options.host.address,
                                            "HOST:PORT of a running standalone witness");
  command
      .add_option("--directory", options.host.directories,
                  "Start a witness with a journal in this directory; repeat it for each device")
      ->default_str("");
  options.benchmark.stream_prefix = "bench";
  command.add_option("--stream-prefix", options.benchmark.stream_prefix, "Start of stream names");
  command
      .add_option("--witness-flags", options.witness_flags,
                  "More flags of `walwitness serve`, as in --witness-flags='--threads 4'")
      ->excludes(address);
  command.add_flag("--tls", options.uses_generated_tls, "Use TLS with temporary certificates")
      ->excludes(address);
  add_duration_option(command, "--restart-at", options.benchmark.restart_offset,
                      "Kill and restart the witness this long after the warm-up")
      ->excludes(address);
  command
      .add_flag("--phases", options.benchmark.reports_phases,
                "Trace the log host, and report the phases of a commit and the threads' time")
      ->excludes("--restart-at");
  add_size_option(command, "--stream-cap", options.group.cap_bytes, "Retention cap per stream");
  add_runtime_options(command, options.runtime);
  // WALWITNESS_ETCD may name a cluster's registry, which this command would overwrite.
  command.remove_option(command.get_option("--etcd"));
  command
      .add_option("--scratch-etcd", options.etcd_url,
                  "URL of an empty etcd without access control, for a witness with --object-store")
      ->excludes(address);
  add_duration_option(command, "--poll-duration", options.runtime.poll_duration,
                      "How long a load thread polls before it sleeps");
}

void add_fault_options(CLI::App& command, WitnessOptions& options) {
  command
      .add_option("--witnesses", options.witness_count, "Log hosts, each a witness of every stream")
      ->check(CLI::Range(size_t{1}, kMaxWitnessCount));
  command
      .add_option("--mirror-directory", options.mirror_directories,
                  "Replaces --directory for the second log host")
      ->default_str("");
  HostFault& fault = options.benchmark.fault;
  add_choice_option<HostFaultKind>(
      command, "--fault", [&fault](HostFaultKind kind) { fault.kind = kind; },
      {{"none", HostFaultKind::kNone},
       {"kill", HostFaultKind::kKill},
       {"freeze", HostFaultKind::kFreeze},
       {"slow", HostFaultKind::kSlow}},
      "Kill one log host, stop it, or let it run for 5 of every 50 ms")
      ->excludes("--address", "--restart-at");
  add_choice_option<size_t>(
      command, "--fault-host", [&fault](size_t index) { fault.host_index = index; },
      {{"owner", 0}, {"mirror", 1}}, "The log host that fails");
  add_duration_option(command, "--fault-at", fault.start_offset,
                      "When it fails, after the warm-up");
  add_duration_option(command, "--fault-for", fault.duration, "It recovers after this time");
}

void add_offline_options(CLI::App& command, WitnessOptions& options) {
  WitnessBenchmarkOptions& benchmark = options.benchmark;
  command.add_option("--offline-streams", benchmark.offline_stream_count,
                     "How many of the streams have replicas that go offline");
  command.add_option("--offline-replicas", benchmark.offline_replica_count, "Per such stream");
  add_duration_option(command, "--offline-at", benchmark.offline_plan.start_offset,
                      "When they disconnect, after the warm-up");
  add_duration_option(command, "--offline-for", benchmark.offline_plan.duration,
                      "They return after this time");
  add_size_option(command, "--offline-bytes", benchmark.offline_plan.byte_count,
                  "They return when each is this far behind");
  add_size_option(command, "--offline-preload", benchmark.offline_plan.preload_bytes,
                  "They disconnect before the load, and each such stream first commits this much");
  add_duration_option(command, "--catch-up-timeout", benchmark.catch_up_timeout,
                      "Time for replicas to receive the rest of the log after the load");
}

}  // namespace

void add_witness_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "witness", "Drive one log host through the client library, and verify what replicas receive");
  const auto options = std::make_shared<WitnessOptions>();
  // Every session would warn about each restart of the witness.
  command.preparse_callback([](size_t) { set_log_level(LogLevel::kError); });
  add_load_options(command, *options);
  add_host_options(command, *options);
  add_fault_options(command, *options);
  add_offline_options(command, *options);
  add_choice_option<Compression>(
      command, "--compression",
      [&benchmark = options->benchmark](Compression value) { benchmark.compression = value; },
      get_compression_names(), "Compression by the writer");
  command
      .add_option("--postgres-wal", options->wal_path,
                  "Speak PostgreSQL's protocol, with the records in this file of WAL segments")
      ->excludes("--address", "--payload", "--compression");
  command
      .add_flag("!--no-compress-wal", options->compresses_wal,
                "The standbys do not ask for compressed WAL, like one without the module")
      ->needs("--postgres-wal");
  command.add_option("--idle-streams", options->idle_group.stream_count, "Further, quiet streams");
  command.add_option("--idle-rate", options->idle_stream_rate, "Commits per second of each");
  command.add_option("--bulk-streams", options->bulk_group.stream_count,
                     "Further streams that write large records");
  add_size_option(command, "--bulk-record-size", options->bulk_group.sizes.front().byte_count,
                  "Size of their records");
  command.add_option_function<double>(
      "--bulk-rate",
      [&group = options->bulk_group](double rate) {
        group.rate = rate;
        group.arrival = Arrival::kPoisson;
      },
      "Their commits per second in all (default: as many as possible)");
  set_action(command, [options] { return run_witness(*options); });
}

}  // namespace walwitness::bench

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/check.h"
#include "base/logging.h"
#include "cli/commands.h"
#include "cli/monitoring.h"
#include "cli/object_store_options.h"
#include "cli/serve_postgres.h"
#include "metrics/sources.h"
#include "registry/feature_level.h"

namespace walwitness {
namespace {

/// A lane shares its streams with a forwarder, which is about as busy, and the kernel needs cores
/// for the network. An idle lane costs nothing. See journal/loop-pool.md.
constexpr size_t kCoresPerLane = 3;
/// A smaller machine has this many lanes per device, on at most half of its cores.
constexpr size_t kMinLanesPerDevice = 3;

/// With fewer cores, polling would take them from other threads. See journal/thread-layout.md.
constexpr unsigned kMinPollingCoreCount = 16;
constexpr Duration kDefaultPollDuration = std::chrono::microseconds(500);

struct ServeOptions {
  ServerOptions server;
  WitnessOptions witness{.runtime_directory = fmt::format("/dev/shm/walwitness-{}", getuid())};
  postgres::AdapterOptions postgres;
  ObjectStoreOptions object_store;
  std::string metrics_address;
  std::optional<size_t> lane_count;
  std::optional<size_t> forwarder_count;
};

/// The watermark file is named after the directory, so every spelling must give the same path.
Result<std::string> resolve_directory(const std::string& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(directory, error);
  if (!error) path = std::filesystem::weakly_canonical(path, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve data directory '{}': {}",
                      directory, error.message());
  }
  return (path.has_filename() ? path : path.parent_path()).string();
}

size_t get_default_lane_count(size_t device_count) {
  const size_t core_count = std::thread::hardware_concurrency();
  const size_t min_count = std::min(kMinLanesPerDevice * device_count, core_count / 2);
  return std::clamp<size_t>(std::max(core_count / kCoresPerLane, min_count), 1, kMaxLaneCount);
}

Result<WitnessLoops> add_loops(Runtime& runtime, const ServeOptions& options) {
  WitnessLoops loops{.control = &runtime.get_loop()};
  const size_t lane_count =
      options.lane_count.value_or(get_default_lane_count(options.witness.data_directories.size()));
  for (size_t index = 0; index < lane_count; ++index) {
    ASSIGN_OR_RETURN(loops.shards.emplace_back(),
                     runtime.add_pooled_loop("lane", Runtime::LoopRole::kGeneral));
  }
  for (size_t index = 0; index < options.witness.data_directories.size(); ++index) {
    ASSIGN_OR_RETURN(
        loops.devices.emplace_back(),
        runtime.add_loop(fmt::format("journal-{}", index), Runtime::LoopRole::kBackground));
    ASSIGN_OR_RETURN(loops.writers.emplace_back(),
                     runtime.add_loop(fmt::format("writer-{}", index), Runtime::LoopRole::kWriter));
  }
  const size_t forwarder_count = options.forwarder_count.value_or(lane_count);
  for (size_t index = 0; index < forwarder_count; ++index) {
    ASSIGN_OR_RETURN(loops.forwarders.emplace_back(),
                     runtime.add_pooled_loop("forwarder", Runtime::LoopRole::kBackground));
  }
  return loops;
}

Status run_witness(ServeOptions options) {
  const BackgroundLogging logging;
  if (options.witness.journal.stall_timeout <= Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--stall-timeout must be positive; 0 would report every write as a stall");
  }
  options.witness.name = options.server.name;
  options.witness.zone = options.server.zone;
  options.witness.failure_domain = options.server.failure_domain;
  for (std::string& directory : options.witness.data_directories) {
    ASSIGN_OR_RETURN(directory, resolve_directory(directory));
  }
  RETURN_IF_ERROR(check_listen_address(options.server, options.witness.listen_address));
  RETURN_IF_ERROR(check_advertised_address(options.server, options.witness.listen_address,
                                           options.witness.advertise_address));
  const std::string& node_address = options.witness.advertise_address.empty()
                                        ? options.witness.listen_address
                                        : options.witness.advertise_address;
  options.postgres.advertise_address = derive_advertised_address(
      options.postgres.listen_address, options.postgres.advertise_address, node_address);
  ASSIGN_OR_RETURN(const std::unique_ptr<Runtime> runtime, Runtime::create(options.server));
  ASSIGN_OR_RETURN(options.witness.adapters.emplace_back(),
                   create_postgres_adapter(options.postgres, options.server, *runtime));
  ASSIGN_OR_RETURN(const auto store, open_optional_store(options.object_store));
  if (store && !runtime->find_registry()) {
    return make_error(ErrorCode::kInvalidArgument, "--object-store needs --etcd");
  }
  options.witness.object_store = store.get();
  ASSIGN_OR_RETURN(const WitnessLoops loops, add_loops(*runtime, options));
  ASSIGN_OR_RETURN(
      const std::unique_ptr<Witness> witness,
      create_witness(loops, runtime->find_registry(), options.witness, [&](const Status& status) {
        if (!status) runtime->stop(status);
      }));
  ASSIGN_OR_RETURN(const auto monitoring,
                   start_monitoring(*runtime, options.server, options.metrics_address,
                                    create_witness_source(
                                        *witness, options.witness.data_directories, store.get())));
  if (Registry* registry = runtime->find_registry()) {
    check_leader_release(*registry, [&](const Status& status) { runtime->stop(status); });
  }
  return runtime->run([&] {
    witness->shut_down([&](const Status& status) {
      if (!status) log_warning("the incarnation will not survive a reboot: {}", status.error());
      runtime->stop();
    });
  });
}

void add_journal_options(CLI::App& command, JournalOptions& journal) {
  add_size_option(command, "--capacity", journal.capacity_bytes,
                  "Disk space per data directory; 0 selects 80% of the available space");
  add_size_option(command, "--segment-size", journal.segment_bytes,
                  "Size of a new journal's segments; 0 derives it from the capacity");
  add_size_option(command, "--spare-size", journal.spare_bytes,
                  "Free segment space that is written in advance");
  add_duration_option(command, "--stall-timeout", journal.stall_timeout,
                      "Time without a completed write after which a device's streams are moved");
  add_size_option(command, "--scrub-rate", journal.scrub_bytes_per_second,
                  "Bytes per second that the background scrub reads; 0 disables it");
  command
      .add_option(
          "--min-catch-up-ratio", journal.min_catch_up_ratio,
          "Multiple of its write rate at which a stream with no current replica is read even "
          "if that slows commits; at 1 or less it may never catch up")
      ->check(CLI::Range(0.0, kMaxCatchUpRatio));
  add_duration_option(command, "--latency-objective", journal.latency_objective,
                      "The p99 of commits against which catch-up reads and compaction are paced");
  journal.uses_huge_pages = true;
}

}  // namespace

void add_serve_command(CLI::App& program) {
  const auto options = std::make_shared<ServeOptions>();
  WitnessOptions& witness = options->witness;
  CLI::App& command = *program.add_subcommand("serve", "Run a log host");
  if (std::thread::hardware_concurrency() >= kMinPollingCoreCount) {
    options->server.poll_duration = kDefaultPollDuration;
  }
  add_server_options(command, options->server);
  command.add_option("--listen", witness.listen_address, "HOST:PORT to listen on")->required();
  add_advertise_option(command, "--advertise", witness.advertise_address,
                       "HOST:PORT at which other nodes reach this one, if not --listen");
  add_monitoring_option(command, options->metrics_address);
  command
      .add_option("--data-directory", witness.data_directories, "Journal directory; one per device")
      ->required();
  command
      .add_option("--runtime-directory", witness.runtime_directory,
                  "Directory on tmpfs whose files let a restarted process resume its terms")
      ->capture_default_str();
  command
      .add_option(
          "--threads", options->lane_count,
          "Most threads that receive, verify and acknowledge log; the load decides how many "
          "run (default: a third of the cores, or 3 per data directory on up to half of them)")
      ->check(CLI::Range(size_t{1}, kMaxLaneCount));
  command
      .add_option("--forward-threads", options->forwarder_count,
                  "Most threads that encrypt and send log to replicas (default: as --threads); "
                  "with 0, the streams' own threads do")
      ->check(CLI::Range(0, 256));
  add_size_option(command, "--max-write-rate", witness.max_write_rate,
                  "Log per second above which controllers move streams off this host");
  command
      .add_option("--max-streams", witness.max_stream_count,
                  "Streams that controllers may place on this host")
      ->check(CLI::Range(1, 1000000))
      ->capture_default_str();
  add_journal_options(command, witness.journal);
  add_object_store_options(command, options->object_store, "Store for the log that replicas lag");
  add_postgres_adapter_options(command, options->postgres);
  add_size_option(command, "--max-window", witness.stream.max_window_bytes,
                  "Log per stream that a primary may send ahead of the disk");
  add_size_option(command, "--window-budget", witness.stream.window_budget_bytes,
                  "Memory for the windows of all streams");
  add_duration_option(command, "--forward-interval", witness.stream.forward_interval,
                      "Time for which committed log is gathered for one send to a replica; up to 4 "
                      "times as long on a thread with over 10 active streams");
  add_size_option(command, "--forward-size", witness.stream.forward_bytes,
                  "Gathered log that is sent before --forward-interval ends");
  add_duration_option(command, "--backfill-timeout", witness.stream.backfill_timeout,
                      "Time without backfill progress after which a slot breaks");
  add_duration_option(command, "--retired-grace-period", witness.stream.retired_grace_period,
                      "Time for which an unlisted, unused stream keeps its log");
  set_action(command, [options] { return run_witness(*options); });
}

}  // namespace walwitness

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "base/units.h"
#include "journal/catalog.h"
#include "journal/limits.h"
#include "journal/manifest.h"
#include "tests/journal_benchmark/benchmarks.h"

namespace walwitness::journal {
namespace {

struct Scenario {
  std::string directory;
  uint64_t retained_bytes = 430'000'000'000;
  uint64_t log_count = 40;
  int run_count = 3;

  JournalOptions get_options() const {
    return {.directory = directory, .capacity_bytes = retained_bytes / 3 * 4 + 64 * kGiB};
  }
};

/// Adds a closed segment that every log shares. Its file is empty: a restart does not read it.
Status add_closed_segment(FileSystem& file_system, const Scenario& scenario, Catalog& catalog) {
  const auto segment_id = static_cast<SegmentId>(catalog.get_segments().size());
  const auto size = static_cast<uint32_t>(catalog.journal.segment_bytes / scenario.log_count);
  for (uint32_t id = 0; id < scenario.log_count; ++id) {
    const Lsn lsn{uint64_t{segment_id} * size};
    catalog.apply_entry({LogId{id}, lsn, {Lsn{}, lsn + size, lsn}, size}, segment_id, id * size,
                        {});
  }
  catalog.set_segment_state(segment_id, SegmentState::kClosed);
  RETURN_IF_ERROR(
      file_system.open_file(get_segment_path(scenario.directory, segment_id), {.create = true}));
  return {};
}

/// Writes the longest manifest that the journal can have at this size: a snapshot, and changes up
/// to almost half of its size.
Status create_sparse_journal(SystemLoop& loop, const Scenario& scenario) {
  FileSystem& file_system = loop.get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(scenario.directory));
  ASSIGN_OR_RETURN(const Limits limits, derive_limits(scenario.get_options()));
  ASSIGN_OR_RETURN(const auto manifest, Manifest::open(file_system, scenario.directory, false));
  Catalog catalog;
  catalog.journal = {limits.segment_bytes, limits.capacity_bytes, Incarnation{1}};
  const uint64_t segment_count = scenario.retained_bytes / limits.segment_bytes + 1;
  const uint64_t snapshot_count = segment_count * 9 / 10;
  while (catalog.get_segments().size() < snapshot_count) {
    RETURN_IF_ERROR(add_closed_segment(file_system, scenario, catalog));
  }
  catalog.take_changes();
  const ManifestRecord snapshot = catalog.create_snapshot();
  RETURN_IF_ERROR(
      manifest->rewrite(snapshot, 1, align_up(Manifest::get_required_bytes(snapshot) * 3 / 2)));
  while (catalog.get_segments().size() < segment_count) {
    RETURN_IF_ERROR(add_closed_segment(file_system, scenario, catalog));
    const ManifestRecord changes = catalog.take_changes();
    CHECK(manifest->can_append(changes), "the manifest is full at segment_count={}",
          catalog.get_segments().size());
    RETURN_IF_ERROR(manifest->append(changes));
  }
  fmt::print("sparse files: retained={} logs={} segments={} segment_size={} manifest={}\n",
             format_size(scenario.retained_bytes), scenario.log_count, segment_count,
             format_size(limits.segment_bytes), format_size(manifest->get_file_bytes()));
  return {};
}

/// Appends almost a whole segment, which is the most that a restart normally scans.
Status fill_head(SystemLoop& loop, const Scenario& scenario) {
  JournalOptions options = scenario.get_options();
  options.scrub_bytes_per_second = 0;
  ASSIGN_OR_RETURN(const Limits limits, derive_limits(options));
  ASSIGN_OR_RETURN(const auto journal, open_journal(loop, options));
  const std::unique_ptr<LogStore> log = journal->open_log(loop, LogId{0});
  const Bytes data(std::string(limits.segment_bytes / 100 * 97, 'x'));
  log->append(data, {log->get_positions().write_lsn + data.size()});
  Status status;
  log->flush([&](const Status& result) {
    status = result;
    loop.stop();
  });
  loop.run();
  return status;
}

uint64_t get_device_read_bytes() {
  std::ifstream counters("/proc/self/io");
  std::string name;
  uint64_t value = 0;
  while (counters >> name >> value && name != "read_bytes:") {
  }
  return value;
}

Status measure_restart(SystemLoop& loop, const Scenario& scenario) {
  const auto start_time = std::chrono::steady_clock::now();
  ASSIGN_OR_RETURN(const auto journal, open_journal(loop, scenario.get_options()));
  std::vector<std::unique_ptr<LogStore>> logs;
  for (const LogId id : journal->list_recovered_logs()) logs.push_back(journal->open_log(loop, id));
  const Duration duration = std::chrono::steady_clock::now() - start_time;
  CHECK(journal->get_space().live_bytes >= scenario.retained_bytes / 100 * 99 &&
            !journal->was_recovered_short(),
        "recovered only live_bytes={}", journal->get_space().live_bytes);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("restart={} read={} peak_memory={}\n", format_duration(duration),
             format_size(get_device_read_bytes()), format_size(usage.ru_maxrss * kKiB));
  return {};
}

/// Each step has its own process, so that the peak memory is that of the restart.
Status run_in_child_process(Status (*step)(SystemLoop&, const Scenario&),
                            const Scenario& scenario) {
  const pid_t pid = ::fork();
  if (pid == 0) {
    const auto loop = create_system_loop();
    const Status status = loop ? step(**loop, scenario) : make_error(loop.error());
    if (!status) fmt::print(stderr, "{}\n", status.error());
    std::fflush(stdout);
    ::_exit(status ? 0 : 1);
  }
  int wait_status = -1;
  if (pid > 0) ::waitpid(pid, &wait_status, 0);
  if (wait_status == 0) return {};
  return make_error(ErrorCode::kIoError, "a step ended with wait_status={}", wait_status);
}

Status run_scenario(const Scenario& scenario) {
  RETURN_IF_ERROR(run_in_child_process(create_sparse_journal, scenario));
  for (int run = 0; run < scenario.run_count; ++run) {
    RETURN_IF_ERROR(run_in_child_process(fill_head, scenario));
    RETURN_IF_ERROR(run_in_child_process(measure_restart, scenario));
  }
  return {};
}

}  // namespace

void add_restart_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "restart", "Restart time, bytes read and memory; the closed segments are empty files");
  auto scenario = std::make_shared<Scenario>();
  command.add_option("--directory", scenario->directory, "Created, and deleted afterwards")
      ->required();
  add_size_option(command, "--retained", scenario->retained_bytes, "Retained log, in all");
  command.add_option("--logs", scenario->log_count, "Logs; each has bytes in every segment")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--runs", scenario->run_count, "Measured restarts");
  set_action(command, [scenario]() -> Status {
    RETURN_IF_ERROR(check_directory_is_unused(scenario->directory));
    Status status = run_scenario(*scenario);
    std::filesystem::remove_all(scenario->directory);
    return status;
  });
}

}  // namespace walwitness::journal

#include <cmath>
#include <deque>

#include "base/units.h"
#include "journal/simulated_journal_testing.h"
#include "tests/journal_benchmark/benchmarks.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr uint64_t kLogCount = 40;
constexpr uint64_t kRecordBytes = 1500;
/// A current replica's distance: one round trip to another region.
constexpr Duration kReplicaLag = 30ms;
constexpr Duration kStep = 20us;
/// The outage precedes the measurement by this much, so that compaction is in its steady state.
constexpr Duration kWarmUp = 3s;
/// Fitted to fio on the disk of docs/performance.md.
constexpr simulation::SerialDevice kDevice{.read_overhead = 35us,
                                           .write_overhead = 80us,
                                           .read_bytes_per_second = 1'300'000'000,
                                           .write_bytes_per_second = 3'000'000'000};

struct Scenario {
  JournalOptions journal{.directory = "/journal",
                         .capacity_bytes = 32 * kGiB,
                         .spare_bytes = 0,
                         .scrub_bytes_per_second = 0,
                         .compaction_delay = 500ms};
  uint64_t seed = 1;
  uint64_t commits_per_second = 400'000;
  uint64_t lagging_count = 0;
  uint64_t preload_bytes = 0;
  uint64_t read_bytes = 256 * kKiB;
  bool has_separate_journal = false;
  Duration phase_duration = 2s;
};

/// Offers open-loop load to 40 logs. The first lagging_count of them release only what was read.
class InterferenceLoad {
 public:
  explicit InterferenceLoad(const Scenario& scenario) : scenario_(scenario), host_(scenario.seed) {
    host_.options = scenario.journal;
    host_.options.segment_bytes = 64 * kMiB;
    host_.get_disk().options.latency = {50us, 100us};
    host_.get_disk().options.serial_device = kDevice;
    host_.start();
    if (scenario.has_separate_journal) open_separate_journal();
    for (uint64_t id = 0; id < kLogCount; ++id) {
      Journal& journal = separate_journal_ && is_lagging(id) ? *separate_journal_ : *host_.journal;
      logs_[id].store = journal.open_log(host_.process->get_loop(id % 3), LogId{id});
      if (is_lagging(id)) preload_log(logs_[id]);
      logs_[id].store->set_handlers({.on_flushed = [this, id] { handle_flush(id); }});
    }
    next_time_ = host_.world.get_time();
  }

  void run() {
    offer_load(kWarmUp);
    measure_phase(scenario_.lagging_count == 0 ? "current" : "offline");
    for (uint64_t id = 0; id < scenario_.lagging_count; ++id) read_backlog(logs_[id], Lsn{});
    if (scenario_.lagging_count > 0) measure_phase("catch-up");
  }

 private:
  struct Commit {
    Lsn end_lsn;
    TimePoint scheduled_time;
  };
  struct Log {
    std::unique_ptr<LogStore> store;
    std::deque<Commit> commits;
    bool is_caught_up = false;
  };

  bool is_lagging(uint64_t id) const { return id < scenario_.lagging_count; }

  void open_separate_journal() {
    JournalOptions options = host_.options;
    options.directory = "/separate";
    auto journal = open_journal(host_.process->get_loop(), options);
    CHECK(journal, "cannot open the separate journal: {}", journal.error());
    separate_journal_ = std::move(*journal);
  }

  void preload_log(Log& log) {
    const LogPositions& positions = log.store->get_positions();
    while (positions.write_lsn.value < scenario_.preload_bytes) {
      log.store->append(record_, {positions.write_lsn + kRecordBytes});
    }
    CHECK(host_.world.run_until([&] { return positions.flush_lsn == positions.write_lsn; }),
          "the preload stalled at flush_lsn={}", positions.flush_lsn);
  }

  void offer_load(Duration duration) {
    simulation::World& world = host_.world;
    for (const TimePoint end_time = world.get_time() + duration; world.get_time() < end_time;) {
      while (next_time_ <= world.get_time()) {
        Log& log = logs_[world.get_random().draw_below(kLogCount)];
        const Lsn end_lsn = log.store->get_positions().write_lsn + kRecordBytes;
        log.commits.push_back({end_lsn, next_time_});
        log.store->append(record_, {end_lsn});
        appended_bytes_ += kRecordBytes;
        const auto draw = static_cast<double>(world.get_random().draw_between(1, UINT32_MAX));
        next_time_ += std::chrono::round<Duration>(Seconds(
            -std::log(draw / UINT32_MAX) / static_cast<double>(scenario_.commits_per_second)));
      }
      world.run_for(kStep);
    }
  }

  void handle_flush(uint64_t id) {
    Log& log = logs_[id];
    const Lsn flush_lsn = log.store->get_positions().flush_lsn;
    for (; !log.commits.empty() && log.commits[0].end_lsn <= flush_lsn; log.commits.pop_front()) {
      if (is_lagging(id) && scenario_.lagging_count < kLogCount) continue;
      latency_ns_.record((host_.world.get_time() - log.commits[0].scheduled_time).count());
    }
    if (is_lagging(id) && !log.is_caught_up) return;
    const uint64_t lag_bytes =
        scenario_.commits_per_second * kRecordBytes / kLogCount * kReplicaLag / 1s;
    log.store->release(Lsn{flush_lsn - Lsn{lag_bytes}});
  }

  void read_backlog(Log& log, Lsn lsn) {
    log.store->release(lsn);
    log.is_caught_up = lsn >= log.store->get_positions().flush_lsn;
    if (log.is_caught_up) return;
    log.store->read(lsn, scenario_.read_bytes, [this, &log, lsn](const Result<Bytes>& data) {
      CHECK(data, "cannot read lsn={}: {}", lsn, data.error());
      delivered_bytes_ += data->size();
      read_backlog(log, lsn + data->size());
    });
  }

  void measure_phase(std::string_view name) {
    simulation::DiskCounters& counters = host_.get_disk().counters;
    counters = {};
    latency_ns_ = {};
    appended_bytes_ = delivered_bytes_ = 0;
    offer_load(scenario_.phase_duration);
    const auto per_second = [&](uint64_t count) {
      return static_cast<double>(count) / Seconds(scenario_.phase_duration).count();
    };
    fmt::print(
        "simulated disk, {}: p50_us={} p99_us={} written_per_byte={:.3f} reads_per_s={:.0f} "
        "read_mb_per_s={:.0f} catch_up_mb_per_s={:.0f} disk={}\n",
        name, latency_ns_.get_quantile(0.5) / 1000, latency_ns_.get_quantile(0.99) / 1000,
        per_second(counters.written_bytes) / per_second(appended_bytes_),
        per_second(counters.read_count), per_second(counters.read_bytes) / 1e6,
        per_second(delivered_bytes_) / 1e6, format_size(host_.get_disk().get_used_bytes()));
  }

  const Scenario& scenario_;
  SimulatedJournal host_;
  std::unique_ptr<Journal> separate_journal_;
  std::array<Log, kLogCount> logs_;
  const Bytes record_{generate_bytes(0, Lsn{}, kRecordBytes)};
  TimePoint next_time_;
  Histogram latency_ns_;
  uint64_t appended_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
};

}  // namespace

void add_interference_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "interference", "Commit latency and I/O while logs lag and catch up, on a simulated disk");
  auto scenario = std::make_shared<Scenario>();
  command.add_option("--seed", scenario->seed, "Fixes arrivals and latencies");
  command.add_option("--rate", scenario->commits_per_second, "Commits per second, in all")
      ->check(CLI::PositiveNumber);
  command.add_option("--lagging", scenario->lagging_count, "Logs whose reader starts late")
      ->check(CLI::Range(uint64_t{0}, kLogCount));
  add_size_option(command, "--preload", scenario->preload_bytes, "Initial backlog of each");
  add_size_option(command, "--read-size", scenario->read_bytes, "Size of a reader's requests");
  command.add_option("--min-catch-up-ratio", scenario->journal.min_catch_up_ratio, "As in `serve`");
  command.add_flag("--separate-journal", scenario->has_separate_journal,
                   "Write the lagging logs only to segments of their own, with their own flushes");
  add_duration_option(command, "--phase-duration", scenario->phase_duration,
                      "Measured time of the outage, and of the catch-up");
  set_action(command, [scenario] {
    InterferenceLoad(*scenario).run();
    return Status();
  });
}

}  // namespace walwitness::journal

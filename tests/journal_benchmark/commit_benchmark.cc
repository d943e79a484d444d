#include <atomic>
#include <cmath>
#include <deque>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/check.h"
#include "journal/journal.h"
#include "tests/environment/random.h"
#include "tests/journal_benchmark/benchmarks.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr uint64_t kLogCount = 40;
constexpr uint64_t kShardCount = 4;
constexpr uint64_t kRecordBytes = 1500;
/// Bounds the memory of a log that the disk cannot keep up with. Its latency keeps growing.
constexpr uint64_t kWindowBytes = 64 * kMiB;

struct Scenario {
  JournalOptions journal{.capacity_bytes = 16 * kGiB};
  uint64_t commits_per_second = 400'000;
  Duration warm_up = 1500ms;
  Duration duration = 2s;
  bool has_bulk_log = false;
  /// These logs release nothing during the warm-up, and then read their backlog.
  uint64_t catching_up_count = 0;
};

struct Measurements {
  Histogram latency_ns;
  uint64_t bulk_bytes = 0;
  uint64_t read_bytes = 0;
};

/// Offers open-loop load to the logs of one shard. Latency runs from each commit's scheduled time.
class ShardLoad {
 public:
  ShardLoad(Journal& journal, SystemLoop& loop, const Scenario& scenario, uint64_t shard_index,
            TimePoint start_time)
      : loop_(loop),
        scenario_(scenario),
        random_(shard_index),
        payloads_(random_.draw_bytes(4 * kMiB)),
        next_time_(start_time),
        measure_time_(start_time + scenario.warm_up),
        timer_(loop.create_timer([this] { append_due_records(); })) {
    for (uint64_t id = shard_index; id < kLogCount; id += kShardCount) {
      Log& log = logs_.emplace_back(Log{journal.open_log(loop, LogId{id})});
      log.is_catching_up = id < scenario.catching_up_count;
      log.store->set_handlers({.on_flushed = [this, &log] { handle_flush(log); }});
    }
    if (scenario.has_bulk_log && shard_index == 0) {
      bulk_log_ = journal.open_log(loop, LogId{kLogCount});
      bulk_log_->set_handlers({.on_flushed = [this] { append_bulk(); }});
      append_bulk();
    }
    append_due_records();
  }

  Measurements measurements;

 private:
  struct Log {
    std::unique_ptr<LogStore> store;
    /// The scheduled times of the commits that are not yet durable.
    std::deque<TimePoint> times;
    uint64_t durable_count = 0;
    bool is_catching_up = false;
    bool is_reading = false;
  };

  bool is_measured(TimePoint time) const {
    return time >= measure_time_ && time < measure_time_ + scenario_.duration;
  }

  void append_due_records() {
    const double rate = static_cast<double>(scenario_.commits_per_second) / kShardCount;
    const TimePoint now = loop_.get_time();
    const TimePoint end_time = measure_time_ + scenario_.duration;
    while (next_time_ <= now && next_time_ < end_time) {
      Log& log = logs_[random_.draw_below(logs_.size())];
      log.times.push_back(next_time_);
      const double uniform = static_cast<double>(random_.draw_between(1, UINT32_MAX)) / UINT32_MAX;
      next_time_ += std::chrono::round<Duration>(Seconds(-std::log(uniform) / rate));
      append_records(log);
    }
    if (next_time_ < end_time) return timer_->start(std::max<Duration>(next_time_ - now, 20us));
    if (std::ranges::all_of(logs_, [](const Log& log) { return log.times.empty(); })) {
      return loop_.stop();
    }
    timer_->start(1ms);
  }

  void append_records(Log& log) {
    const LogPositions& positions = log.store->get_positions();
    const Lsn due_lsn{(log.durable_count + log.times.size()) * kRecordBytes};
    while (positions.write_lsn < due_lsn &&
           positions.write_lsn - positions.flush_lsn < kWindowBytes) {
      const uint64_t offset = random_.draw_below(payloads_.size() - kRecordBytes);
      log.store->append(payloads_.slice(offset, kRecordBytes),
                        {positions.write_lsn + kRecordBytes});
    }
  }

  void handle_flush(Log& log) {
    const TimePoint now = loop_.get_time();
    const Lsn flush_lsn = log.store->get_positions().flush_lsn;
    for (; log.durable_count < flush_lsn.value / kRecordBytes; ++log.durable_count) {
      const TimePoint time = log.times.front();
      log.times.pop_front();
      if (is_measured(time)) measurements.latency_ns.record((now - time).count());
    }
    append_records(log);
    if (!log.is_catching_up) return log.store->release(flush_lsn);
    if (now >= measure_time_ && !log.is_reading) read_backlog(log, Lsn{});
  }

  /// Starts again at the beginning when it has caught up, so that the disturbance lasts.
  void read_backlog(Log& log, Lsn lsn) {
    log.is_reading = true;
    if (lsn >= log.store->get_positions().flush_lsn) lsn = {};
    log.store->read(lsn, kMiB, [this, &log, lsn](const Result<Bytes>& data) {
      CHECK(data, "cannot read lsn={}: {}", lsn, data.error());
      if (is_measured(loop_.get_time())) measurements.read_bytes += data->size();
      read_backlog(log, lsn + data->size());
    });
  }

  void append_bulk() {
    const LogPositions& positions = bulk_log_->get_positions();
    bulk_log_->release(positions.flush_lsn);
    while (positions.write_lsn - positions.flush_lsn < kWindowBytes) {
      bulk_log_->append(payloads_, {positions.write_lsn + payloads_.size()});
      if (is_measured(loop_.get_time())) measurements.bulk_bytes += payloads_.size();
    }
  }

  SystemLoop& loop_;
  const Scenario& scenario_;
  simulation::Random random_;
  Bytes payloads_;
  TimePoint next_time_;
  TimePoint measure_time_;
  std::deque<Log> logs_;
  std::unique_ptr<LogStore> bulk_log_;
  std::unique_ptr<Timer> timer_;
};

/// Returns the machine's stolen and total CPU ticks.
std::pair<double, double> read_cpu_ticks() {
  std::ifstream counters("/proc/stat");
  counters.ignore(3);
  double steal_ticks = 0;
  double total_ticks = 0;
  for (int column = 0; column < 8 && counters >> steal_ticks; ++column) total_ticks += steal_ticks;
  return {steal_ticks, total_ticks};
}

void print_report(const Scenario& scenario, const Measurements& total,
                  const JournalStatistics& statistics, double steal_percent) {
  const double seconds = Seconds(scenario.duration).count();
  const auto get_megabytes_per_second = [&](uint64_t byte_count) {
    return static_cast<double>(byte_count) / seconds / 1e6;
  };
  fmt::print(
      "offered_per_s={} p50_us={} p99_us={} p999_us={} write_p50_us={} batch_p50_kib={} "
      "bulk_mb_per_s={:.0f} catch_up_mb_per_s={:.0f} steal_percent={:.1f}\n",
      scenario.commits_per_second, total.latency_ns.get_quantile(0.5) / 1000,
      total.latency_ns.get_quantile(0.99) / 1000, total.latency_ns.get_quantile(0.999) / 1000,
      statistics.flush_latency_ns.get_quantile(0.5) / 1000,
      statistics.batch_bytes.get_quantile(0.5) / kKiB, get_megabytes_per_second(total.bulk_bytes),
      get_megabytes_per_second(total.read_bytes), steal_percent);
}

Status run_scenario(const Scenario& scenario) {
  ASSIGN_OR_RETURN(const auto loop, create_system_loop());
  ASSIGN_OR_RETURN(const auto journal, open_journal(*loop, scenario.journal));
  const TimePoint start_time = loop->get_time() + 50ms;
  const auto [start_steal_ticks, start_total_ticks] = read_cpu_ticks();
  std::array<Measurements, kShardCount> measurements;
  std::atomic<uint64_t> running_count = kShardCount;
  std::array<std::jthread, kShardCount> threads;
  for (uint64_t index = 0; index < kShardCount; ++index) {
    threads[index] = std::jthread([&, index] {
      const auto shard_loop = create_system_loop();
      CHECK(shard_loop, "cannot create a loop: {}", shard_loop.error());
      ShardLoad load(*journal, **shard_loop, scenario, index, start_time);
      (*shard_loop)->run();
      measurements[index] = load.measurements;
      if (--running_count == 0) loop->stop();
    });
  }
  loop->run();
  const auto [steal_ticks, total_ticks] = read_cpu_ticks();
  Measurements total;
  for (const Measurements& shard : measurements) {
    total.latency_ns.merge(shard.latency_ns);
    total.bulk_bytes += shard.bulk_bytes;
    total.read_bytes += shard.read_bytes;
  }
  print_report(scenario, total, journal->get_statistics(),
               100 * (steal_ticks - start_steal_ticks) / (total_ticks - start_total_ticks));
  return {};
}

}  // namespace

void add_commit_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "commit", "Latency of 1,500 B commits with Poisson arrivals, to 40 logs on 4 threads");
  auto scenario = std::make_shared<Scenario>();
  JournalOptions& options = scenario->journal;
  command.add_option("--directory", options.directory, "Created, and deleted afterwards")
      ->required();
  command.add_option("--rate", scenario->commits_per_second, "Commits per second, in all")
      ->check(CLI::PositiveNumber);
  add_duration_option(command, "--warm-up", scenario->warm_up, "Load before the measurement");
  add_duration_option(command, "--duration", scenario->duration, "Measured time");
  add_size_option(command, "--segment-size", options.segment_bytes, "0 derives it");
  command.add_flag("--bulk", scenario->has_bulk_log, "Adds a log with a 64 MiB backlog");
  command.add_option("--catching-up", scenario->catching_up_count,
                     "Logs that retain everything, and are read during the measurement");
  set_action(command, [scenario]() -> Status {
    const std::string& directory = scenario->journal.directory;
    if (std::filesystem::exists(directory) && !std::filesystem::is_empty(directory)) {
      return make_error(ErrorCode::kAlreadyExists, "directory {} is not empty", directory);
    }
    Status status = run_scenario(*scenario);
    std::filesystem::remove_all(directory);
    return status;
  });
}

}  // namespace walwitness::journal

#pragma once

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/logging.h"
#include "journal/format.h"
#include "tests/environment/world.h"

/// A journal on a simulated machine, for tests and benchmarks.
namespace walwitness::journal {

/// A salt with this bit gives bytes of which about half are zeros, so that they are compressed.
inline constexpr uint64_t kCompressibleSalt = uint64_t{1} << 40;
/// With both bits, they are similar records of 64 bytes, which are stored as record deltas.
inline constexpr uint64_t kRecordSalt = kCompressibleSalt | kCompressibleSalt << 1U;

/// `word_index` is the LSN / 8. A page of 1,024 words begins with a header and a continued record.
inline uint64_t generate_record_word(uint64_t salt, uint64_t word_index, uint64_t random_word) {
  if (word_index % 8 == 0) return 64 | (random_word & 0xffU) << 32U;
  if (word_index % 1024 == 2) return 64 - 24;
  return (salt + word_index % 8) ^ (random_word & 0xffffU);
}

/// Returns pseudo-random bytes that depend only on `salt` and their LSNs.
inline std::string generate_bytes(uint64_t salt, Lsn begin_lsn, uint64_t size) {
  const uint64_t skipped_bytes = begin_lsn.value % 8;
  std::string bytes((skipped_bytes + size + 7) / 8 * 8, '\0');
  const uint64_t base = simulation::Random(salt).generate() + begin_lsn.value / 8;
  for (uint64_t index = 0; index < bytes.size() / 8; ++index) {
    uint64_t word = simulation::Random(base + index).generate();
    if ((salt & kRecordSalt) == kRecordSalt) {
      word = generate_record_word(salt, begin_lsn.value / 8 + index, word);
    } else if ((salt & kCompressibleSalt) != 0) {
      word &= (word & 0x0101010101010101) * 0xff;
    }
    std::copy_n(reinterpret_cast<const char*>(&word), 8, &bytes[index * 8]);
  }
  return bytes.substr(skipped_bytes, size);
}

/// Appends one record whose bytes are salted with `salt`.
inline void append_record(LogStore& log, uint64_t salt, uint64_t size) {
  const Lsn begin_lsn = log.get_positions().write_lsn;
  log.append(Bytes(generate_bytes(salt, begin_lsn, size)), {begin_lsn + size, begin_lsn});
}

class SimulatedJournal {
 public:
  explicit SimulatedJournal(uint64_t seed = 1) : world(seed) { set_log_level(LogLevel::kOff); }

  /// Starts a process and opens the journal, but no log.
  Status try_start() {
    process = &machine.start_process();
    ASSIGN_OR_RETURN(journal, open_journal(process->get_loop(), options));
    return {};
  }
  void start() {
    const Status status = try_start();
    CHECK(status, "cannot open the journal: {}", status.error());
  }
  void kill_process() {
    process->crash();
    destroy_objects();
  }
  void lose_power(simulation::PowerLossMode mode = simulation::PowerLossMode::kRandom) {
    machine.lose_power(mode);
    destroy_objects();
  }
  void restart() {
    kill_process();
    start();
  }

  /// Opens the log on first use, on one of three lanes.
  RetainedLog& get_log(uint64_t id) {
    std::unique_ptr<RetainedLog>& log = logs[id];
    if (log) return *log;
    log = journal->open_log(process->get_loop(id % 3), LogId{id});
    log->set_handlers({.on_damaged = [this, id](Lsn begin_lsn, Lsn end_lsn) {
      damaged_ranges.push_back({LogId{id}, begin_lsn, end_lsn});
    }});
    return *log;
  }
  void remove_log(uint64_t id) {
    get_log(id);
    journal->remove_log(std::move(logs.extract(id).mapped()));
  }
  /// Appends a record that is salted with the log's id.
  void append(uint64_t id, uint64_t size) { append_record(get_log(id), id, size); }
  void append_durably(uint64_t id, uint64_t size) {
    append(id, size);
    const Status status = flush(id);
    CHECK(status, "cannot flush log {}: {}", id, status.error());
  }
  /// Appends a record whose write, unlike later ones, takes `latency`.
  void delay_write(uint64_t id, uint64_t size, Duration latency) {
    const auto usual_latency = std::exchange(get_disk().options.latency, {latency, latency});
    append(id, size);
    world.run_for(std::chrono::microseconds(100));
    get_disk().options.latency = usual_latency;
  }
  void release_all(uint64_t id) { get_log(id).release(kMaxLsn); }

  template <typename T>
  Result<T> wait_for_result(const std::function<void(Callback<T>)>& start_operation) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    start_operation([result](Result<T> value) { *result = std::move(value); });
    if (!world.run_until([&] { return result->has_value(); })) {
      return make_error(ErrorCode::kTimeout, "the operation did not complete");
    }
    return std::move(**result);
  }
  Status flush(uint64_t id) {
    return wait_for_result<void>([&](Callback<void> on_done) { get_log(id).flush(on_done); });
  }
  Result<std::string> read(uint64_t id, Lsn begin_lsn, Lsn end_lsn, size_t part_bytes = kMiB) {
    std::string content;
    for (Lsn lsn = begin_lsn; lsn < end_lsn; lsn = begin_lsn + content.size()) {
      ASSIGN_OR_RETURN(const Bytes part, wait_for_result<Bytes>([&](Callback<Bytes> on_done) {
                         get_log(id).read(lsn, std::min(part_bytes, end_lsn - lsn), on_done);
                       }));
      content += part.view();
    }
    return content;
  }

  void run_until_idle() { world.run_for(std::chrono::milliseconds(900)); }
  simulation::Disk& get_disk() { return machine.get_disk(); }

  struct Location {
    std::string path;
    uint64_t offset = 0;
  };
  /// Returns where the byte that `append` wrote at `lsn` is stored. Requires 16 bytes from there in
  /// one payload.
  Location locate_byte(uint64_t id, Lsn lsn) {
    for (const std::string& path : get_disk().list_files()) {
      const size_t offset = get_disk().read_file(path).find(generate_bytes(id, lsn, 16));
      if (offset != std::string::npos) return {path, offset};
    }
    abort_on_failed_check(__FILE__, __LINE__, "locate_byte", "the bytes are not on the disk");
  }

  simulation::World world;
  simulation::Machine& machine = world.add_machine("host");
  simulation::Process* process = nullptr;
  JournalOptions options{.directory = "/journal",
                         .capacity_bytes = kMiB,
                         .segment_bytes = 64 * kKiB,
                         .watermark_path = "/dev/shm/watermark"};
  std::unique_ptr<Journal> journal;
  std::map<uint64_t, std::unique_ptr<RetainedLog>> logs;
  std::vector<LogRange> damaged_ranges;

 private:
  void destroy_objects() {
    logs.clear();
    journal.reset();
    damaged_ranges.clear();
  }
};

}  // namespace walwitness::journal

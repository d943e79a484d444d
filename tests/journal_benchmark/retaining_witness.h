#pragma once

#include <deque>

#include "tests/environment/world.h"
#include "tests/journal_benchmark/generated_log.h"
#include "witness/session_testing.h"
#include "witness/witness.h"

namespace walwitness::journal {

struct RetentionScenario {
  uint64_t retained_bytes = 430'000'000'000;
  /// One stream retains everything, as after compaction. Otherwise all streams share each segment.
  bool is_compacted = false;
  /// 0 derives the size from the capacity.
  uint64_t segment_bytes = 0;
};

/// The production witness on a simulated machine, with 40 streams whose replicas are offline.
class RetainingWitness {
 public:
  static constexpr size_t kStreamCount = 40;
  static constexpr uint64_t kSweepReadBytes = 256 * kKiB;

  /// Leaves a killed witness whose head segment is almost full, which is the most that a restart
  /// normally scans.
  explicit RetainingWitness(const RetentionScenario& scenario);

  /// Returns once every stream has acknowledged a new record.
  void restart();
  /// Reads and compares `read_count` ranges that are spread evenly over the retained log, as many
  /// at a time as streams retain it. Returns the first failure.
  Status sweep_log(uint64_t read_count);
  WitnessMetrics collect_metrics();

  simulation::Disk& get_disk() { return machine_.get_disk(); }
  TimePoint get_time() const { return world_.get_time(); }
  const GeneratedLog& get_generated_log() const { return *generated_log_; }

 private:
  void start_process();
  void kill_process();
  void create_stream(uint64_t cap_bytes);
  std::vector<LogId> list_head_logs();
  void commit_records();
  Status verify_range(size_t stream_index, Lsn begin_lsn, std::string_view data) const;

  void wait_until(const std::function<bool()>& condition);
  template <typename Request>
  typename Request::Response call(const Request& request);

  std::optional<GeneratedLog> generated_log_;
  simulation::World world_;
  simulation::Machine& machine_ = world_.add_machine("host");
  EventLoop& client_loop_ = world_.add_machine("client").start_process().get_loop();
  WitnessOptions options_{.name = "host",
                          .listen_address = "host:7000",
                          .data_directories = {"/journal"},
                          .runtime_directory = "/dev/shm"};
  size_t retaining_stream_count_;
  std::vector<Configuration> streams_;
  /// The writers send single records, and none from this log.
  const std::string empty_log_;
  std::deque<TestWriter> writers_;
  simulation::Process* process_ = nullptr;
  Witness* witness_ = nullptr;
};

}  // namespace walwitness::journal

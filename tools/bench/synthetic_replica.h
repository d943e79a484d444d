#pragma once

#include "tools/bench/synthetic_primary.h"
#include "walwitness/lifetime.h"
#include "walwitness/log_reader.h"

namespace walwitness::bench {

/// When a replica disconnects, and for how long. It returns when either limit is reached.
struct OfflinePlan {
  /// Time after the warm-up.
  Duration start_offset = std::chrono::seconds(1);
  /// 0 is no limit.
  Duration duration{};
  uint64_t byte_count = 0;
  /// If not 0, the replica disconnects before the warm-up, and its stream commits this much first.
  uint64_t preload_bytes = 0;
};

struct CatchUp {
  TimePoint begin_time;
  /// Unset until the replica has reached the primary.
  std::optional<TimePoint> end_time;
  uint64_t backlog_bytes = 0;
  uint64_t received_bytes = 0;
};

/// Checks that a stream's records arrive in order and with the generated content.
class RecordVerifier {
 public:
  RecordVerifier(const PayloadPool& payloads, uint64_t seed) : payloads_(payloads, seed) {}

  /// Returns the record's append time, or kCorruption.
  Result<TimePoint> verify_record(std::string_view payload);
  uint64_t get_record_count() const { return record_count_; }

 private:
  PayloadSequence payloads_;
  uint64_t record_count_ = 0;
};

/// A replica without a disk, which verifies what a LogReader delivers.
class SyntheticReplica {
 public:
  SyntheticReplica(EventLoop& loop, const SyntheticStream& stream, std::string name);

  void disconnect();
  /// `schedule` must outlive the replica.
  void start_run(const Schedule& schedule, const std::optional<OfflinePlan>& offline_plan);
  /// Returns true if the replica has stopped, or holds every committed record.
  bool is_finished() const;
  /// Disconnects, and reports surplus records as an error. So are missing ones, unless the slot
  /// broke after a planned outage.
  void finish();

  /// Time from a record's append time to its delivery, except while offline or catching up.
  const Histogram& get_lags_ns() const { return lags_ns_; }
  uint64_t get_verification_error_count() const { return verification_error_count_; }
  /// Returns the first error.
  const std::optional<std::string>& get_error() const { return error_; }
  bool is_slot_broken() const { return is_slot_broken_; }
  const std::optional<CatchUp>& get_catch_up() const { return catch_up_; }

 private:
  void connect();
  void handle_record(Lsn end_lsn, std::string_view payload);
  void handle_stop(const Error& error);
  void handle_offline_timer();
  void record_error(std::string_view message);

  EventLoop& loop_;
  const SyntheticStream& stream_;
  const std::string name_;
  RecordVerifier verifier_;
  std::unique_ptr<LogStore> log_;
  std::unique_ptr<LogReader> reader_;
  const Schedule* schedule_ = nullptr;
  Lsn applied_lsn_;
  bool is_release_scheduled_ = false;
  bool is_stopped_ = false;
  bool is_slot_broken_ = false;
  Histogram lags_ns_;
  uint64_t verification_error_count_ = 0;
  std::optional<std::string> error_;
  OfflinePlan offline_plan_;
  TimePoint offline_time_;
  Lsn offline_lsn_;
  std::optional<CatchUp> catch_up_;
  std::unique_ptr<Timer> offline_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness::bench

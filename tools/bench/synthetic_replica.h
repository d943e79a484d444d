#pragma once

#include "tools/bench/measurement.h"
#include "tools/bench/synthetic_stream.h"
#include "walwitness/event_loop.h"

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
  /// The slot broke at end_time, before the replica had reached the primary.
  bool has_failed = false;
};

/// A replica without a disk, which measures its lag and can go offline. A subclass receives and
/// verifies the log.
class SyntheticReplica {
 public:
  SyntheticReplica(EventLoop& loop, const SyntheticStream& stream, std::string name);
  virtual ~SyntheticReplica() = default;

  /// Starts or resumes receiving, once the stream exists on the log host.
  void connect();
  void disconnect();
  /// `schedule` must outlive the replica.
  void start_run(const Schedule& schedule, const std::optional<OfflinePlan>& offline_plan);
  /// Returns true if the replica has stopped, or holds all committed log.
  bool is_finished() const;
  /// Disconnects, and reports missing log as an error, unless the slot broke after a planned
  /// outage. Log past the last acknowledged commit is an error if `forbids_surplus`.
  void finish(bool forbids_surplus);

  /// Time from the primary's append to delivery, except while offline or catching up.
  const Histogram& get_lags_ns() const { return lags_ns_; }
  uint64_t get_verification_error_count() const { return verification_error_count_; }
  /// Returns the first error.
  const std::optional<std::string>& get_error() const { return error_; }
  bool is_slot_broken() const { return is_slot_broken_; }
  const std::optional<CatchUp>& get_catch_up() const { return catch_up_; }

 protected:
  virtual void open_session() = 0;
  virtual void close_session() = 0;

  /// The log was received up to `end_offset`. `append_time` is that of its last part, if known.
  void record_delivery(uint64_t end_offset, std::optional<TimePoint> append_time);
  /// Like record_delivery, for the log of a PacedPrimary.
  void record_paced_delivery(uint64_t end_offset);
  void record_wrong_log(std::string_view message);
  /// The session has ended for good: with kResyncRequired if the slot is broken.
  void record_stop(const Error& error);

  EventLoop& get_loop() const { return loop_; }
  const SyntheticStream& get_stream() const { return stream_; }
  const std::string& get_name() const { return name_; }
  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  void handle_offline_timer();
  void record_error(std::string_view message);

  EventLoop& loop_;
  const SyntheticStream& stream_;
  const std::string name_;
  const Schedule* schedule_ = nullptr;
  uint64_t received_bytes_ = 0;
  size_t next_sample_index_ = 0;
  bool is_connected_ = false;
  bool is_stopped_ = false;
  bool is_slot_broken_ = false;
  Histogram lags_ns_;
  uint64_t verification_error_count_ = 0;
  std::optional<std::string> error_;
  OfflinePlan offline_plan_;
  TimePoint offline_time_;
  uint64_t offline_offset_ = 0;
  std::optional<CatchUp> catch_up_;
  std::unique_ptr<Timer> offline_timer_;
};

}  // namespace walwitness::bench

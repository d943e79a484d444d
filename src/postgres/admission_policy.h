#pragma once

#include <optional>
#include <string>

#include "walwitness/types.h"

namespace walwitness::postgres {

/// Decides when an AdmissionProbe logs in, and whether a login that has timed out shows a hung
/// postmaster. An overloaded one takes minutes to reach a connection, but keeps starting processes.
/// Performs no I/O.
class AdmissionPolicy {
 public:
  static constexpr Duration kHangTimeout = std::chrono::seconds(15);

  explicit AdmissionPolicy(TimePoint now) : login_time_(now) {}

  /// `activity` is a value of walwitness.postmaster_activity, or empty without the module or a
  /// session that could ask.
  void record_activity(TimePoint now, const std::string& activity);
  void record_login_start(TimePoint now);
  void record_login_end(bool has_timed_out);

  bool is_login_due(TimePoint now) const;
  /// True if a new session would probably have to wait.
  bool is_login_slow(TimePoint now) const;
  bool is_postmaster_hung(TimePoint now) const;
  /// True if a recent sample showed a postmaster that starts processes, and is too busy to reach
  /// the login. The server's other processes can then wait seconds for a CPU.
  bool is_overloaded(TimePoint now) const { return now < overload_end_time_; }

 private:
  TimePoint login_time_;
  bool is_login_running_ = false;
  bool has_login_timed_out_ = false;
  std::string fork_count_;
  TimePoint sample_time_;
  /// When a sample last showed that the postmaster had started or reaped a process.
  TimePoint fork_time_;
  /// The last sample, unless it showed a busy postmaster.
  std::optional<TimePoint> idle_time_;
  TimePoint progress_time_;
  TimePoint overload_end_time_;
};

}  // namespace walwitness::postgres

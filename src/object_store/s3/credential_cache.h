#pragma once

#include <condition_variable>
#include <mutex>

#include "object_store/s3/credentials.h"
#include "walwitness/types.h"

namespace walwitness::s3 {

/// Keeps credentials, and decides when to fetch them again. Thread-safe.
class CredentialCache {
 public:
  /// For credentials without an expiration, so that a changed file takes effect.
  static constexpr Duration kReloadInterval = std::chrono::minutes(1);
  /// Temporary credentials are renewed this long before they expire, or at half of their lifetime.
  static constexpr Duration kRenewalMargin = std::chrono::minutes(5);
  static constexpr Duration kMinFetchInterval = std::chrono::seconds(1);
  /// After a failed renewal, while the old credentials are valid.
  static constexpr Duration kRenewalRetryInterval = std::chrono::seconds(10);

  using Fetch = std::function<Result<Credentials>()>;
  /// Intervals use the monotonic time, so that setting the clock does not delay a renewal.
  struct Time {
    TimePoint monotonic;
    WallTime wall;
  };
  static Time get_system_time();

  explicit CredentialCache(std::function<Time()> get_time = get_system_time)
      : get_time_(std::move(get_time)) {}

  /// Calls `fetch` if that is due, on one thread at a time. Meanwhile, and if it fails, callers get
  /// the old credentials until they expire or are refused.
  Result<Credentials> get_credentials(const Fetch& fetch);
  /// Records that the server has refused `credentials`, which makes a fetch due.
  void report_refusal(const Credentials& credentials);

 private:
  bool has_valid_credentials(const Time& time) const;
  void record_fetch(Result<Credentials> credentials);

  const std::function<Time()> get_time_;
  std::mutex mutex_;
  std::condition_variable fetch_condition_;
  /// The result of the last fetch, unless that failed while the old credentials were valid.
  Result<Credentials> credentials_ = make_error(ErrorCode::kPermissionDenied, "no credentials");
  std::optional<TimePoint> fetch_time_;
  TimePoint renewal_time_;
  bool is_refused_ = false;
  bool is_fetching_ = false;
};

}  // namespace walwitness::s3

#pragma once

#include "postgres/admission_policy.h"
#include "postgres/pq_connection.h"

namespace walwitness::postgres {

/// Finds a primary that admits no client while its open connections still work. A refusal for load
/// or credentials shows that the postmaster serves, and so is no finding.
class AdmissionProbe {
 public:
  enum class Finding : uint8_t { kNone, kPostmasterHangs, kShuttingDown };

  /// `server_address` is the IP address of options.address, so that no name server is involved.
  AdmissionProbe(EventLoop& loop, PqOptions options, const std::string& server_address);

  void handle_tick(TimePoint now);
  /// See AdmissionPolicy.
  void record_activity(const std::string& activity) {
    policy_.record_activity(loop_.get_time(), activity);
  }
  bool is_login_slow() const { return policy_.is_login_slow(loop_.get_time()); }
  bool is_overloaded() const { return policy_.is_overloaded(loop_.get_time()); }
  Finding get_finding() const;

 private:
  EventLoop& loop_;
  PqOptions options_;
  std::unique_ptr<PqConnection> connection_;
  AdmissionPolicy policy_;
  /// A shutdown cannot be canceled.
  bool is_shutting_down_ = false;
};

}  // namespace walwitness::postgres

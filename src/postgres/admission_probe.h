#pragma once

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
  Finding get_finding() const { return finding_; }

 private:
  EventLoop& loop_;
  PqOptions options_;
  std::unique_ptr<PqConnection> connection_;
  TimePoint start_time_;
  Finding finding_ = Finding::kNone;
};

}  // namespace walwitness::postgres

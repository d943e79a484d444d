#include "postgres/admission_probe.h"

#include "postgres/error_cause.h"

namespace walwitness::postgres {

AdmissionProbe::AdmissionProbe(EventLoop& loop, PqOptions options,
                               const std::string& server_address)
    : loop_(loop), options_(std::move(options)), policy_(loop.get_time()) {
  options_.parameters["hostaddr"] = server_address;
  options_.connect_timeout = AdmissionPolicy::kHangTimeout;
}

void AdmissionProbe::handle_tick(TimePoint now) {
  if (is_shutting_down_ || !policy_.is_login_due(now)) return;
  policy_.record_login_start(now);
  connection_ = std::make_unique<PqConnection>(loop_, options_);
  connection_->execute("IDENTIFY_SYSTEM", [this](const Result<PqResult>& result) {
    policy_.record_login_end(!result && result.error().code == ErrorCode::kTimeout);
    is_shutting_down_ = connection_->get_sqlstate() == kCannotConnectNowState;
    connection_.reset();
  });
}

AdmissionProbe::Finding AdmissionProbe::get_finding() const {
  if (is_shutting_down_) return Finding::kShuttingDown;
  return policy_.is_postmaster_hung(loop_.get_time()) ? Finding::kPostmasterHangs : Finding::kNone;
}

}  // namespace walwitness::postgres

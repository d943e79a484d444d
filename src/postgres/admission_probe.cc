#include "postgres/admission_probe.h"

#include "postgres/error_cause.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(2);
/// An overloaded postmaster admits or refuses a connection well within this time.
constexpr Duration kHangTimeout = std::chrono::seconds(15);

}  // namespace

AdmissionProbe::AdmissionProbe(EventLoop& loop, PqOptions options,
                               const std::string& server_address)
    : loop_(loop), options_(std::move(options)), start_time_(loop.get_time()) {
  options_.parameters["hostaddr"] = server_address;
  options_.connect_timeout = kHangTimeout;
}

void AdmissionProbe::handle_tick(TimePoint now) {
  // A shutdown cannot be canceled.
  if (finding_ == Finding::kShuttingDown) return;
  if (now - start_time_ < (connection_ ? 2 * kHangTimeout : kProbeInterval)) return;
  start_time_ = now;
  connection_ = std::make_unique<PqConnection>(loop_, options_);
  connection_->execute("IDENTIFY_SYSTEM", [this](const Result<PqResult>& result) {
    const bool has_timed_out = !result && result.error().code == ErrorCode::kTimeout;
    finding_ = has_timed_out ? Finding::kPostmasterHangs : Finding::kNone;
    if (connection_->get_sqlstate() == kCannotConnectNowState) finding_ = Finding::kShuttingDown;
    connection_.reset();
  });
}

}  // namespace walwitness::postgres

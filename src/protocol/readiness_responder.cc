#include "protocol/readiness_responder.h"

#include <algorithm>

#include "base/units.h"

namespace walwitness {
namespace {

constexpr Duration kMaxTimeout = std::chrono::seconds(30);

/// A log host gives these answers only after it has accepted the peer's identity.
bool is_access_granted(const Result<ReadLogResponse>& response) {
  if (response) return true;
  const ErrorCode code = response.error().code;
  return code == ErrorCode::kNotFound || code == ErrorCode::kLogNotRetained ||
         code == ErrorCode::kWrongSystemId;
}

}  // namespace

void ReadinessResponder::answer_request(const CheckReadiness& request, NodeReadiness findings,
                                        const std::string& own_action, const OwnCheck& own_check,
                                        Callback<NodeReadiness> reply) {
  const Duration timeout = std::clamp(request.timeout, Duration{}, kMaxTimeout);
  const auto check = checks_.emplace(checks_.end());
  check->findings = std::move(findings);
  check->reply = std::move(reply);
  check->running_count = request.hosts.size() + 2;
  for (const Member& host : request.hosts) {
    auto on_read = [this, check, name = host.name](const Result<ReadLogResponse>& response) {
      if (!is_access_granted(response)) {
        check->findings.host_problems[name] = fmt::format(
            "it cannot connect to log host {}: {}; check the address, the firewall and "
            "the certificates",
            name, response.error().message);
      }
      finish_step(check);
    };
    check->clients.emplace_back(loop_, host.address)
        .call(ReadLog{request.configuration.stream}, timeout, on_read);
  }
  check->own_timer = loop_.create_timer([this, check, own_action, timeout] {
    finish_own_check(check, make_error(ErrorCode::kTimeout, "it cannot {} within {}", own_action,
                                       format_duration(timeout)));
  });
  check->own_timer->start(timeout);
  check->own_check = own_check(check->own_lifetime.guard(
      [this, check](const Status& status) { finish_own_check(check, status); }));
  finish_step(check);
}

void ReadinessResponder::finish_own_check(CheckIterator check, const Status& status) {
  if (!status) check->findings.problems.push_back(status.error().message);
  check->own_timer->cancel();
  check->own_lifetime.reset();
  finish_step(check);
}

void ReadinessResponder::finish_step(CheckIterator check) {
  if (--check->running_count > 0) return;
  const Callback<NodeReadiness> reply = std::move(check->reply);
  NodeReadiness findings = std::move(check->findings);
  checks_.erase(check);
  reply(std::move(findings));
}

}  // namespace walwitness

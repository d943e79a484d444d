#include "registry/mark_poll.h"

#include <fmt/format.h>

namespace walwitness {

MarkPoll::MarkPoll(EventLoop& loop, RpcPool& clients, std::vector<Voter> voters, CheckMark request,
                   Callback<void> on_done, std::string required_host, TieCheck check_tie)
    : voters_(std::move(voters)),
      request_(std::move(request)),
      required_host_(std::move(required_host)),
      on_done_(std::move(on_done)),
      check_tie_(std::move(check_tie)),
      tie_timer_(loop.create_timer([this] { resolve_tie(); })) {
  for (const Voter& voter : voters_) {
    possible_hosts_.insert(voter.name);
    clients.get_client(voter.address)
        .call(request_, kRequestTimeout,
              lifetime_.guard(std::bind_front(&MarkPoll::handle_response, this, voter)));
  }
  loop.defer(lifetime_.guard([this] { evaluate_votes(); }));
}

void MarkPoll::handle_response(const Voter& voter, Result<CheckMarkResponse> response) {
  const std::string& host = voter.name;
  if (response && response->host.empty()) {
    response = make_error(check_supported_release(host, /*feature_level=*/0).error());
  } else if (response && response->host != host) {
    response = make_error(ErrorCode::kUnavailable, "log host {} answers at {}", response->host,
                          voter.address);
  }
  if (response && response->conflict) {
    return finish(make_error(ErrorCode::kConflict,
                             "{}; if etcd was restored, run 'walwitness registry recover'",
                             describe_conflict(host, *response->conflict, request_.mark)));
  }
  if (response && response->further_mark_count != request_.further_marks.size()) {
    return finish(
        make_error(ErrorCode::kUnsupportedVersion, "log host {} has checked only one mark", host));
  }
  if (response) {
    agreeing_hosts_.insert(host);
  } else {
    possible_hosts_.erase(host);
    failures_.push_back(fmt::format("{} ({})", host, response.error().message));
  }
  evaluate_votes();
}

void MarkPoll::evaluate_votes() {
  if (count_votes(voters_, possible_hosts_) == VoteShare::kMinority) {
    return finish(make_error(ErrorCode::kUnavailable,
                             "log hosts with more than half of the votes do not answer, so a "
                             "rollback of etcd could go unnoticed: {}; start them, or drain those "
                             "that are lost",
                             fmt::join(failures_, ", ")));
  }
  if (is_tie_refused_ && !holds_majority(voters_, possible_hosts_)) {
    return finish(make_error(ErrorCode::kUnavailable,
                             "{}; no answer from {}; start them, or drain those that are lost",
                             kStoreRestartMessage, fmt::join(failures_, ", ")));
  }
  if (!required_host_.empty() && !agreeing_hosts_.contains(required_host_)) {
    if (possible_hosts_.contains(required_host_)) return;
    return finish(
        make_error(ErrorCode::kUnavailable, "log host {} does not answer", required_host_));
  }
  const VoteShare share = count_votes(voters_, agreeing_hosts_);
  if (share == VoteShare::kMinority) return;
  if (share == VoteShare::kMajority) return finish({});
  if (agreeing_hosts_ == possible_hosts_) return resolve_tie();
  if (!tie_timer_->is_started()) tie_timer_->start(kTieTimeout);
}

void MarkPoll::resolve_tie() {
  if (!check_tie_ || holds_majority(voters_, agreeing_hosts_)) return finish({});
  if (std::exchange(is_tie_checked_, true)) return;
  // The handler can destroy the poll, and with it check_tie_.
  const TieCheck check_tie = check_tie_;
  check_tie(lifetime_.guard([this](bool is_accepted) {
    if (is_accepted) return finish({});
    is_tie_refused_ = true;
    evaluate_votes();
  }));
}

void MarkPoll::finish(const Status& status) {
  lifetime_.reset();
  tie_timer_->cancel();
  std::exchange(on_done_, {})(status);
}

}  // namespace walwitness

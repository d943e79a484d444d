#include "registry/shared_mark_polls.h"

#include <algorithm>

namespace walwitness {
namespace {

/// The least time between two batches. A single failover does not wait.
constexpr Duration kBatchInterval = std::chrono::milliseconds(10);

}  // namespace

SharedMarkPolls::SharedMarkPolls(EventLoop& loop, RpcPool& clients)
    : loop_(loop),
      clients_(clients),
      send_timer_(loop.create_timer([this] { send_waiting_requests(); })) {}

SharedMarkPolls::Handle SharedMarkPolls::start_poll(std::vector<Voter> voters, CheckMark request,
                                                    Callback<void> on_done,
                                                    MarkPoll::TieCheck check_tie) {
  auto shared = std::make_shared<Request>(std::move(voters), std::move(request), std::move(on_done),
                                          std::move(check_tie));
  waiting_requests_.push_back(shared);
  if (!send_timer_->is_started()) {
    send_timer_->start(std::max(send_time_ + kBatchInterval - loop_.get_time(), Duration{}));
  }
  return shared;
}

void SharedMarkPolls::send_waiting_requests() {
  send_time_ = loop_.get_time();
  std::vector<std::vector<std::shared_ptr<Request>>> batches;
  for (const std::weak_ptr<Request>& waiting : std::exchange(waiting_requests_, {})) {
    const std::shared_ptr<Request> request = waiting.lock();
    if (!request) continue;
    const auto batch = std::ranges::find_if(batches, [&](const auto& members) {
      return members.size() <= CheckMark::kMaxFurtherMarkCount &&
             members.front()->check.should_store == request->check.should_store &&
             members.front()->voters == request->voters;
    });
    (batch == batches.end() ? batches.emplace_back() : *batch).push_back(request);
  }
  for (const auto& batch : batches) {
    batch.size() == 1 ? start_own_poll(*batch.front()) : start_batch(batch);
  }
}

void SharedMarkPolls::start_batch(const std::vector<std::shared_ptr<Request>>& requests) {
  CheckMark check = requests.front()->check;
  for (size_t index = 1; index < requests.size(); ++index) {
    check.further_marks.push_back(requests[index]->check.mark);
  }
  const auto poll = batch_polls_.emplace(batch_polls_.end());
  const auto finish = [this, poll, batch = Batch(requests.begin(), requests.end())](
                          const Status& status, bool is_tie) {
    batch_polls_.erase(poll);
    finish_batch(batch, status, is_tie);
  };
  poll->emplace(
      loop_, clients_, requests.front()->voters, std::move(check),
      [finish](const Status& status) { finish(status, /*is_tie=*/false); }, "",
      [finish](const auto&) { finish({}, /*is_tie=*/true); });
}

void SharedMarkPolls::start_own_poll(Request& request) {
  request.own_poll.emplace(loop_, clients_, request.voters, request.check, request.on_done, "",
                           request.check_tie);
}

void SharedMarkPolls::finish_batch(const Batch& batch, const Status& status, bool is_tie) {
  // A conflict concerns only some of the marks, and a host of release 0.3.0 reads only the first.
  const bool is_undecided = !status && (status.error().code == ErrorCode::kConflict ||
                                        status.error().code == ErrorCode::kUnsupportedVersion);
  const std::weak_ptr<void> token = lifetime_.get_token();
  for (const std::weak_ptr<Request>& member : batch) {
    const std::shared_ptr<Request> request = member.lock();
    if (token.expired()) return;
    if (!request) continue;
    if (is_undecided) {
      start_own_poll(*request);
    } else if (!is_tie || !request->check_tie) {
      request->on_done(status);
    } else {
      request->check_tie(lifetime_.guard([this, member](bool is_accepted) {
        const std::shared_ptr<Request> tied = member.lock();
        if (tied) is_accepted ? tied->on_done({}) : start_own_poll(*tied);
      }));
    }
  }
}

}  // namespace walwitness

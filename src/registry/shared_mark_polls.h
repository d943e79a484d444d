#pragma once

#include <list>

#include "registry/mark_poll.h"

namespace walwitness {

/// Combines the MarkPolls that start at about the same time, as those of streams that fail together
/// do, so that each log host gets one request and the votes are counted once. Each caller gets the
/// result that a poll of its own would give.
class SharedMarkPolls {
 public:
  /// Destroying it abandons the caller's part in the poll.
  using Handle = std::shared_ptr<void>;

  SharedMarkPolls(EventLoop& loop, RpcPool& clients);

  /// The arguments are those of MarkPoll.
  Handle start_poll(std::vector<Voter> voters, CheckMark request, Callback<void> on_done,
                    MarkPoll::TieCheck check_tie);

 private:
  struct Request {
    std::vector<Voter> voters;
    CheckMark check;
    Callback<void> on_done;
    MarkPoll::TieCheck check_tie;
    std::optional<MarkPoll> own_poll;
  };
  using Batch = std::vector<std::weak_ptr<Request>>;

  void send_waiting_requests();
  void start_batch(const std::vector<std::shared_ptr<Request>>& requests);
  void start_own_poll(Request& request);
  void finish_batch(const Batch& batch, const Status& status, bool is_tie);

  EventLoop& loop_;
  RpcPool& clients_;
  Batch waiting_requests_;
  TimePoint send_time_;
  std::unique_ptr<Timer> send_timer_;
  std::list<std::optional<MarkPoll>> batch_polls_;
  Lifetime lifetime_;
};

}  // namespace walwitness

#pragma once

#include "protocol/rpc_pool.h"
#include "registry/mark_rules.h"

namespace walwitness {

/// Sends one CheckMark to every log host. It succeeds as soon as more than half of the votes agree.
/// Exactly half suffices after a short wait, so that either of two hosts or zones can be lost.
/// The other half can then know a lost term, unless the registry has not been restored.
/// Destruction abandons the poll.
class MarkPoll {
 public:
  static constexpr Duration kRequestTimeout = std::chrono::seconds(3);
  static constexpr Duration kTieTimeout = std::chrono::milliseconds(100);

  /// Passes true if exactly half of the votes may suffice.
  using TieCheck = std::function<void(const std::function<void(bool)>& on_done)>;

  /// `on_done` fails with kConflict if a host's mark supersedes the request's, and with
  /// kUnavailable without enough answers, or without that of `required_host` if that is not empty.
  /// It fails with kUnsupportedVersion if a host's answer omits request.further_marks.
  /// It may destroy the poll. Without `check_tie`, every tie suffices.
  MarkPoll(EventLoop& loop, RpcPool& clients, std::vector<Voter> voters, CheckMark request,
           Callback<void> on_done, std::string required_host = "", TieCheck check_tie = {});

 private:
  void handle_response(const Voter& voter, Result<CheckMarkResponse> response);
  void evaluate_votes();
  void resolve_tie();
  void finish(const Status& status);

  const std::vector<Voter> voters_;
  const CheckMark request_;
  const std::string required_host_;
  Callback<void> on_done_;
  const TieCheck check_tie_;
  bool is_tie_checked_ = false;
  bool is_tie_refused_ = false;
  std::set<std::string> agreeing_hosts_;
  /// The hosts that agree, or whose answer is outstanding.
  std::set<std::string> possible_hosts_;
  /// "HOST (error)" for each host whose request failed.
  std::vector<std::string> failures_;
  std::unique_ptr<Timer> tie_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness

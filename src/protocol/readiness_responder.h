#pragma once

#include <list>

#include "protocol/readiness_messages.h"
#include "protocol/rpc_client.h"

namespace walwitness {

/// Answers CheckReadiness for a log host or a native database node. Destruction cancels the checks.
class ReadinessResponder {
 public:
  /// Starts the check that is specific to the node, and returns an object whose destruction cancels
  /// it, or nullptr. The callback may run at any time, also after that destruction.
  using OwnCheck = std::function<std::shared_ptr<void>(Callback<void> on_done)>;

  explicit ReadinessResponder(EventLoop& loop) : loop_(loop) {}

  /// Runs `own_check`, and connects to each of request.hosts. Replies with `findings` and their
  /// problems. `own_action` completes "it cannot ..." if `own_check` does not finish in time.
  void answer_request(const CheckReadiness& request, NodeReadiness findings,
                      const std::string& own_action, const OwnCheck& own_check,
                      Callback<NodeReadiness> reply);

 private:
  struct Check {
    NodeReadiness findings;
    Callback<NodeReadiness> reply;
    size_t running_count = 0;
    std::shared_ptr<void> own_check;
    std::unique_ptr<Timer> own_timer;
    Lifetime own_lifetime;
    std::list<RpcClient> clients;
  };
  using CheckIterator = std::list<Check>::iterator;

  void finish_own_check(CheckIterator check, const Status& status);
  void finish_step(CheckIterator check);

  EventLoop& loop_;
  std::list<Check> checks_;
};

}  // namespace walwitness

#pragma once

#include <map>

#include "protocol/rpc_client.h"

namespace walwitness {

/// Finds out whether the stream's other database nodes can read blocks, which release 0.1.0 cannot.
/// Every node asks, so that a promoted replica knows about a primary that is gone.
class BlockSupportCheck {
 public:
  /// `on_changed` is invoked when is_supported may have become true.
  BlockSupportCheck(EventLoop& loop, std::string node_name, Task on_changed);

  void set_configuration(const Configuration& configuration);
  /// Returns true if every other node of the configuration has confirmed it.
  bool is_supported() const;

 private:
  struct Peer {
    std::string address;
    bool has_confirmed = false;
    /// Exists while a request is unanswered.
    std::unique_ptr<RpcClient> client;
  };

  void send_requests();

  EventLoop& loop_;
  const std::string node_name_;
  const Task on_changed_;
  std::string stream_;
  std::map<std::string, Peer> peers_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness

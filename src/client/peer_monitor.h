#pragma once

#include <map>

#include "protocol/rpc_client.h"
#include "protocol/status_messages.h"

namespace walwitness {

/// Finds out what the stream's other database nodes can store. A primary keeps asking,
/// because a node can return with another disk. A replica asks until it has an answer,
/// so that after a promotion it knows about a primary that is gone.
class PeerMonitor {
 public:
  PeerMonitor(EventLoop& loop, std::string node_name);

  void set_configuration(const Configuration& configuration);
  /// Fails with kLimitExceeded if a node has reported a limit below `size`.
  Status check_record_size(size_t size) const;

 private:
  struct Peer {
    std::unique_ptr<RpcClient> client;
    /// The last answer.
    std::optional<DatabaseStatus> status;
  };

  void send_requests();

  EventLoop& loop_;
  const std::string node_name_;
  std::string stream_;
  bool is_primary_ = false;
  std::map<std::string, Peer> peers_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace walwitness

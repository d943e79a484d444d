#pragma once

#include <list>

#include "protocol/rpc_client.h"
#include "witness/adapter.h"

namespace walwitness {

/// Checks that a request for a native replica's slot comes from the process at the replica's
/// configured address. A copy of a node has the same name, data and certificate, but another
/// incarnation. Destruction cancels the callbacks.
class ReplicaVerifier {
 public:
  explicit ReplicaVerifier(AdapterStream& stream) : stream_(stream) {}

  /// Completes from inside the call if `incarnation` is 0, which a client without a listener sends.
  /// On success the replica's address is still the one that answered.
  void verify_replica(const std::string& replica, Incarnation incarnation, Callback<void> on_done);

 private:
  AdapterStream& stream_;
  std::list<RpcClient> clients_;
};

/// Returns an empty string if `configuration` has no such replica.
std::string get_replica_address(const Configuration& configuration, const std::string& replica);

}  // namespace walwitness

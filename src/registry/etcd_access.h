#pragma once

#include "registry/etcd_client.h"
#include "registry/etcd_credentials.h"

namespace walwitness::etcd {

/// Maintains etcd's users and roles: one of each per identity. Every operation can be repeated.
/// Once authentication is enabled, only operators may use it.
class AccessControl {
 public:
  AccessControl(EventLoop& loop, const EtcdOptions& options) : client_(loop, options) {}

  /// Gives each user the keys that its identity needs, and then enables authentication.
  void grant_access(const std::vector<Credentials>& users, Callback<void> on_done);
  void revoke_access(const std::vector<std::string>& identities, Callback<void> on_done);

 private:
  /// Requests that are sent in order.
  using Sequence = std::deque<Request>;

  /// Runs the sequences concurrently, and reports the first error.
  void run_sequences(std::vector<Sequence> sequences, Callback<void> on_done);

  Client client_;
};

/// Adds `permission` to the role that all controllers have.
void grant_to_controllers(Client& client, const Permission& permission, Callback<void> on_done);

}  // namespace walwitness::etcd

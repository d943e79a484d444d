#pragma once

#include "registry/etcd_client.h"
#include "registry/etcd_credentials.h"

namespace walwitness::etcd {

/// Maintains etcd's users and roles: one of each per identity. Every operation can be repeated.
/// Once authentication is enabled, only operators may use it.
class AccessControl {
 public:
  AccessControl(EventLoop& loop, const EtcdOptions& options)
      : loop_(loop), client_(loop, options) {}

  /// Gives each user the keys that its identity needs, and then enables authentication. Refuses a
  /// name that both a log host and a database node would have, because they would share a node
  /// record.
  void grant_access(const std::vector<Credentials>& users, Callback<void> on_done);
  void revoke_access(const std::vector<std::string>& identities, Callback<void> on_done);

 private:
  /// Requests that are sent in order.
  using Sequence = std::deque<Request>;

  /// Runs the sequences in concurrent batches, and reports the first error.
  void run_sequences(std::vector<Sequence> sequences, Callback<void> on_done);

  EventLoop& loop_;
  Client client_;
  std::unique_ptr<Timer> batch_timer_;
};

/// Adds `permission` to the role that all controllers have.
void grant_to_controllers(Client& client, const Permission& permission, Callback<void> on_done);

}  // namespace walwitness::etcd

#pragma once

#include "protocol/rpc_client.h"
#include "protocol/rpc_server.h"
#include "registry/schema.h"

namespace walwitness {

/// Keeps a node's record in the registry, and keeps two processes from sharing a name.
///
/// A record is replaced only by compare-and-swap, and only if no other process with that name
/// answers at its address. A starting process that finds the name in use is refused. A running one
/// whose record was replaced, because it did not answer, waits until the other process is gone.
class NodeRegistration {
 public:
  /// Answers GetProcessIdentity through `server`. `on_refused` gets kAlreadyExists at most once,
  /// must not destroy this object, and should end the process.
  NodeRegistration(EventLoop& loop, Registry& registry, RpcServer& server, NodeRecord record,
                   std::function<void(const Error& error)> on_refused);

  bool is_registered() const { return entry_.value == value_; }

 private:
  void receive_entries(const std::vector<RegistryEntry>& entries);
  void reconcile_entry();
  void check_stream_membership(const NodeRecord& holder);
  void probe_holder(const NodeRecord& holder);
  void write_record();
  void schedule_retry(const Error& error);
  void refuse_name(const std::string& holder_description);

  EventLoop& loop_;
  Registry& registry_;
  const NodeRecord record_;
  const std::string key_;
  const std::string value_;
  const uint64_t process_id_;
  std::function<void(const Error& error)> on_refused_;
  /// The latest state of the key.
  RegistryEntry entry_;
  /// True once the name was this process's.
  bool has_registered_ = false;
  /// What this process overwrote when it started.
  std::optional<RegistryEntry> replaced_entry_;
  std::string last_failure_;
  std::optional<RpcClient> probe_client_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<RegistryWatch> watch_;
  /// Ends when entry_ changes.
  Lifetime reconcile_lifetime_;
};

}  // namespace walwitness

#pragma once

#include "client/copy_finder.h"
#include "client/log_repair.h"
#include "client/replica_role.h"
#include "client/snapshot_server.h"
#include "client/storage_monitor.h"
#include "client/synchronization.h"

namespace walwitness {

/// Decides what a database node does. Events change the configuration, the promised term or the
/// state, and then call `reconcile`, which derives the writer, the receiver, the resync and the
/// role from them. At most one of the writer, the receiver and a synchronization's copy appends to
/// the log.
class RoleCoordinator {
 public:
  /// For `background_loop`, see PrimaryRole.
  RoleCoordinator(NodeContext context, std::unique_ptr<SystemLoop> background_loop);

  NodeRole get_role() const { return role_; }
  PrimaryRole& get_primary() { return primary_; }
  const ReplicaRole& get_replica() const { return replica_; }
  const StorageMonitor& get_storage() const { return storage_; }
  SnapshotServer& get_snapshot_server() { return snapshot_server_; }
  std::string get_unusable_reason() const;
  /// See DatabaseStatus::has_complete_state.
  bool is_resync_optional() const;
  LogRepair& get_repair() { return repair_; }
  /// Returns true if no node supplies the unreadable record. A claim that accepts the loss may use
  /// the node as if its log ended at applied_lsn.
  bool has_unrepairable_record() const { return repair_.is_exhausted(); }

  /// Validates `configuration`, and gives an empty node its system_id. `term` is the highest term
  /// that the sender knows.
  Status accept_configuration(const Configuration& configuration, Term term);
  /// Ignores a configuration that is not newer than the current one.
  void adopt_configuration(const Configuration& configuration);
  void raise_promised_term(Term term);
  void reconcile();
  /// Replies once a new primary has applied its log, and at once on any other node.
  void wait_for_role(Callback<EmptyResponse> reply);

  /// Both invoke `reply` only if they return no error.
  Status synchronize(Synchronize request, Callback<SynchronizeResponse> reply);
  Status request_resync(const RequestResync& request, Callback<EmptyResponse> reply);

  void handle_flush();
  void handle_applied_records();

 private:
  Status adopt_system_id(const Configuration& configuration, Term term);
  void stop_appenders(const Error& cause);
  void reconcile_copy_finder();
  void start_synchronization(Synchronize request);
  NodeRole select_role() const;
  void update_role();

  const NodeContext context_;
  Membership& membership_;
  NodeRole role_ = NodeRole::kLoading;
  /// The last claimed term for which this node was synchronized as the next primary.
  Term candidate_term_;
  std::vector<Callback<EmptyResponse>> role_replies_;
  SnapshotServer snapshot_server_;
  PrimaryRole primary_;
  ReplicaRole replica_;
  StorageMonitor storage_;
  std::optional<Synchronization> synchronization_;
  LogRepair repair_;
  std::optional<CopyFinder> copy_finder_;
};

}  // namespace walwitness

#pragma once

#include <deque>

#include "client/busy_reporter.h"
#include "client/log_receiver.h"
#include "client/log_retention.h"
#include "client/record_verifier.h"
#include "client/resync.h"
#include "client/snapshot_server.h"
#include "client/stall_detector.h"
#include "client/synchronization.h"
#include "protocol/readiness_responder.h"
#include "protocol/rpc_server.h"
#include "protocol/status_messages.h"
#include "registry/node_registration.h"

namespace walwitness {

/// Implements DatabaseNode. Events change the configuration, the promised term or the state, and
/// then call `reconcile`, which derives the writer, the receiver, the resync and the role from
/// them. At most one of the writer, the receiver and a synchronization's copy appends to the log.
class Node final : public DatabaseNode {
 public:
  Node(EventLoop& loop, StateMachine& state_machine, DatabaseNodeOptions options);
  Status open(Registry& registry);

  Result<Lsn> append(std::string_view payload) override;
  bool is_full() const override;
  void confirm_term(Callback<void> on_done) override;
  DatabaseNodeStatus get_status() const override;

 private:
  // node.cc: start, log space and failure.
  void handle_flush();
  void handle_applied_records();
  void complete_confirmations();
  void receive_slots(const std::vector<Slot>& slots);
  void schedule_maintenance() const;
  void maintain_log();
  bool is_log_full() const;
  void report_available_space();
  void detect_stall();
  void fail(const Error& error);

  // node_roles.cc: configurations and roles.
  void receive_registry_entries(const std::vector<RegistryEntry>& entries);
  void receive_stream_record(const StreamRecord& record);
  void receive_verified_record(const StreamRecord& record);
  /// `term` is the highest term that the sender of `configuration` knows.
  Status adopt_system_id(const Configuration& configuration, Term term);
  void adopt_configuration(const Configuration& configuration);
  void raise_promised_term(Term term);
  void stop_appenders(const Error& cause);
  void reconcile();
  void reconcile_primary();
  void update_busy_reporter();
  void reconcile_replica();
  void start_receiver();
  void handle_receiver_stop(const Error& error);
  void install_snapshot(DownloadedSnapshot snapshot);
  void update_role();
  NodeRole select_role() const;
  bool is_stopped() const { return failure_ || is_deleted_; }
  bool is_configured_primary() const;
  bool is_configured_replica() const;
  /// Returns true if the configuration's term is active and no higher one is promised.
  bool is_term_current() const;
  std::string get_resync_reason() const;
  std::string get_unusable_reason() const;

  // node_requests.cc: requests from other nodes.
  void add_request_handlers();
  template <typename Request>
  void add_request_handler();
  Status check_stream(std::string_view stream) const;
  Status check_system_id(std::string_view stream, SystemId system_id) const;
  Status check_configuration(const Configuration& configuration, Term term);
  Status check_claim(const Configuration& base, Term term) const;
  Status check_synchronize(const Synchronize& request);
  void start_synchronization(Synchronize request);
  void request_resync_permission(const RequestResync& request, Callback<EmptyResponse> reply);
  Status accept_resync(const RequestResync& request, Callback<EmptyResponse> reply);
  Lsn get_commit_lsn() const;
  /// Each invokes `reply` only if it returns no error.
  Status answer(const Identity& peer, GetDatabaseStatus request, Callback<DatabaseStatus> reply);
  Status answer(const Identity& peer, CheckReadiness request, Callback<NodeReadiness> reply);
  Status answer(const Identity& peer, Seal request, Callback<SealResponse> reply);
  Status answer(const Identity& peer, Synchronize request, Callback<SynchronizeResponse> reply);
  Status answer(const Identity& peer, ApplyConfiguration request, Callback<EmptyResponse> reply);
  Status answer(const Identity& peer, GetConfiguration request,
                Callback<GetConfigurationResponse> reply);
  Status answer(const Identity& peer, RequestResync request, Callback<EmptyResponse> reply);
  Status answer(const Identity& peer, ReadLog request, Callback<ReadLogResponse> reply);
  Status answer(const Identity& peer, OpenSnapshot request, Callback<OpenSnapshotResponse> reply);
  Status answer(const Identity& peer, ReadSnapshot request, Callback<ReadSnapshotResponse> reply);

  EventLoop& loop_;
  StateMachine& state_machine_;
  const DatabaseNodeOptions options_;
  const Incarnation incarnation_;
  std::unique_ptr<NodeLog> log_;
  std::optional<NodeState> state_;
  std::optional<SnapshotServer> snapshot_server_;

  /// The newest one that was seen in this incarnation.
  std::optional<Configuration> configuration_;
  /// Exists until configuration_ is at least as new as a record that was read after the start and
  /// passed the rollback check. Until then, an earlier incarnation may have served a later term.
  std::optional<RecordVerifier> record_verifier_;
  bool is_deleted_ = false;
  std::optional<Error> failure_;
  NodeRole role_ = NodeRole::kLoading;
  ReportedSlots slot_report_;
  /// The local log counts as full above this size.
  uint64_t max_log_bytes_ = 0;
  uint64_t max_record_bytes_ = 0;
  std::unique_ptr<Timer> maintenance_timer_;
  StallDetector stall_detector_;
  std::unique_ptr<Timer> stall_timer_;

  std::optional<BusyReporter> busy_reporter_;
  std::unique_ptr<LogWriter> writer_;
  /// The last term that had a writer. A second writer could reuse the first one's positions.
  Term writer_term_;
  bool is_writer_fenced_ = false;
  /// End of this incarnation's own records that were not abandoned.
  Lsn appended_lsn_;
  mutable bool is_space_awaited_ = false;
  std::deque<Callback<void>> confirmations_;
  /// The commit_lsn at which the witness answered, for the first elements of confirmations_.
  std::deque<Lsn> confirmed_lsns_;
  /// Requests that are answered once a new primary has applied its log.
  std::vector<Callback<EmptyResponse>> configuration_replies_;

  std::optional<LogReceiver> receiver_;
  /// While started, no receiver or resync starts.
  std::unique_ptr<Timer> replica_retry_timer_;
  /// No earlier incarnation has served a read beyond this position. Valid for one term.
  std::optional<Lsn> read_floor_lsn_;
  /// True once the applied state has reached a read floor.
  bool is_readable_ = false;
  /// Why the witness cannot continue this replica's log, or an empty string.
  std::string witness_refusal_;
  /// Set while the witness decides on a RequestResync. No receiver starts until then.
  std::optional<RpcClient> resync_permission_client_;
  std::optional<Resync> resync_;
  std::optional<Synchronization> synchronization_;

  ReadinessResponder readiness_responder_{loop_};
  RpcServer server_;
  std::optional<NodeRegistration> registration_;
  std::unique_ptr<RegistryWatch> watch_;
  Lifetime lifetime_;
};

}  // namespace walwitness

#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "controller/stream_update.h"
#include "operator/fork_check.h"

namespace walwitness {

/// What the log hosts have listed for one stream.
struct StreamEvidence {
  /// The newest on any log host.
  RegistryMark mark;
  /// By log host.
  std::map<std::string, StreamStatus> statuses;
};

/// Rebuilds one stream's record after the registry has lost writes. A term commits nothing until
/// its witness has stored the configuration, so the newest configuration on any node is the active
/// one. Asks every log host and every database node of the stream, including those that only an
/// answer names. Changes nothing on them, and fails if a node shows a newer term or other commits.
/// Destruction abandons the recovery.
class RecordRecovery {
 public:
  /// Exceeds the number of terms that can have been claimed without reaching a node that answers.
  static constexpr uint64_t kSkippedTermCount = 1000;

  /// `cluster` must have been read before the call, and outlive the recovery. `on_done` receives a
  /// description of the result, and may destroy the recovery. It fails with kConflict if the record
  /// changed meanwhile.
  RecordRecovery(const ControlContext& context, const ClusterState& cluster, std::string stream,
                 StreamEvidence evidence, std::set<std::string> ignored_nodes,
                 Callback<std::string> on_done);

 private:
  void query_nodes();
  void query_registered_databases();
  Configuration resolve_addresses() const;
  void query_configuration(const Member& node, bool is_required);
  void query_database(const Member& node);
  void query_promised_term(const Member& node, Term term);
  void adopt_response(const std::string& node, const GetConfigurationResponse& response);
  void record_failure(const std::string& node, const Error& error);
  void count_answer();
  Result<StreamRecord> build_record() const;
  Status check_newest_term() const;
  void write_node_records();
  void write_record(const StreamRecord& record);
  void write_offload_record(const StoredStream& stream);
  std::string describe_record(const StreamRecord& record) const;
  void finish(Result<std::string> result);

  ControlContext context_;
  const ClusterState& cluster_;
  std::string name_;
  std::set<std::string> ignored_nodes_;
  Callback<std::string> on_done_;
  StoredStream stored_;
  /// Has term 0 if no configuration is known.
  Configuration newest_;
  /// The newest that a log host has seen in the registry.
  Configuration observed_;
  RegistryMark mark_;
  std::map<std::string, StreamStatus> host_statuses_;
  /// Of the nodes that are not ignored.
  std::map<std::string, NodeReport> reports_;
  /// The primary and term of newest_ come from a node, and not only from the registry.
  bool is_newest_reported_ = false;
  bool has_queried_registered_databases_ = false;
  std::set<std::string> rewritten_nodes_;
  Term promised_term_;
  Term deleted_term_;
  /// The active term of each database node that answered.
  std::map<std::string, Term> database_terms_;
  std::set<std::string> queried_nodes_;
  std::map<std::string, std::string> failures_;
  size_t outstanding_count_ = 0;
  std::unique_ptr<StreamUpdate> update_;
  Lifetime lifetime_;
};

}  // namespace walwitness

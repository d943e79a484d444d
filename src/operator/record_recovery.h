#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "controller/stream_update.h"

namespace walwitness {

/// Rebuilds one stream's record after the registry has lost writes. A term commits nothing until
/// its witness has stored the configuration, so the newest configuration on any node is the active
/// one. Asks every log host and every database node of the stream, including those that only an
/// answer names. Changes nothing on them. Destruction abandons the recovery.
class RecordRecovery {
 public:
  /// Exceeds the number of terms that can have been claimed without reaching a node that answers.
  static constexpr uint64_t kSkippedTermCount = 1000;

  /// `cluster` must have been read before the call, and outlive the recovery. `mark` is the
  /// stream's newest mark on any log host. `on_done` receives a
  /// description of the result, and may destroy the recovery. It fails with kConflict if the record
  /// changed meanwhile.
  RecordRecovery(const ControlContext& context, const ClusterState& cluster, std::string stream,
                 RegistryMark mark, std::set<std::string> ignored_nodes,
                 Callback<std::string> on_done);

 private:
  void query_nodes();
  void query_configuration(const Member& node);
  void query_database(const Member& node);
  void adopt_response(const std::string& node, const GetConfigurationResponse& response);
  void record_failure(const std::string& node, const Error& error);
  void count_answer();
  Result<StreamRecord> build_record() const;
  void write_record();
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
  RegistryMark mark_;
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

#pragma once

#include "controller/reconfiguration/attempt.h"

namespace walwitness {

struct ReconfigurationResult {
  /// The configuration that was requested and is now active, or the error of the last attempt
  /// that tried to reach it.
  Result<Configuration> configuration;
  /// The members that the successful attempt chose. After a dry run, `configuration` is unchanged.
  Assignment choice;
  /// They have passed the readiness check.
  bool is_checked = false;
  /// Of the last attempt that claimed a term, or 0 if nothing was fenced.
  uint64_t attempt_id = 0;
  /// Members that were chosen and then failed.
  std::set<std::string> failed_nodes;
  /// A leaving witness could not be dropped, because of the primary or the remaining witnesses,
  /// or a host has promised a later term, whose claim a recovery of the registry may have removed.
  bool is_change_blocked = false;
  Duration duration{};
  /// One line with the cause, the outcome and the duration of each step.
  std::string summary;
};

/// Decides what follows each attempt of one reconfiguration. Performs no I/O. In order:
///
/// 1. A member that failed is excluded. If two hosts fail with one primary, that primary is
/// instead.
/// 2. When no candidate is left, the first applicable Concession readmits some.
/// 3. If an attempt has fenced the stream, a last one puts the active members back into service.
class EscalationPolicy {
 public:
  EscalationPolicy(const StreamRecord& record, ReconfigurationRequest request);

  /// `record` is the newest one that `attempt` knows. Returns the request of the next attempt, or
  /// nullopt once get_result is final.
  std::optional<ReconfigurationRequest> plan_next_attempt(const AttemptResult& attempt,
                                                          const StreamRecord& record);
  /// Has no duration and no summary.
  const ReconfigurationResult& get_result() const { return result_; }

 private:
  /// What a stream that does not serve accepts instead of waiting, from the mildest. Each is made
  /// at most once.
  enum class Concession : uint8_t {
    kUseUnready,    ///< The readiness check only predicts a failure.
    kDeferBacklog,  ///< A full host gets the replicas' log later.
    kRepeatCopy,    ///< With allow_data_loss: a passing fault must not cost log.
    kKeepOwnLog,    ///< With allow_data_loss: the log ends where the new primary's does.
  };

  std::optional<Concession> find_concession(const AttemptResult& attempt) const;
  void exclude_failed_node(const AttemptResult& attempt, const StreamRecord& record);
  void readmit_node(const std::string& name);
  bool make_concession();

  ReconfigurationRequest request_;
  ReconfigurationResult result_;
  /// Since the last concession.
  size_t failure_count_ = 0;
  /// By primary: the first host that could not work with it.
  std::map<std::string, std::string> failed_hosts_;
  /// The nodes that each concession would readmit.
  std::map<Concession, std::set<std::string>> readmissions_;
  std::set<Concession> concessions_;
  bool is_restoring_ = false;
};

}  // namespace walwitness

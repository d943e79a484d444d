#include "controller/reconfiguration/offload_rules.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

/// Returns 0 if the registry has no runs.
Lsn get_recorded_end(const StatusSnapshot& snapshot) {
  const std::optional<OffloadRecord>& record = snapshot.offload_record;
  return record && !record->offload.runs.empty() ? record->offload.runs.back().end_lsn : Lsn{};
}

/// Such a node cannot receive any log of a later term; see admit_last_copy.
bool is_last_copy(const StatusSnapshot& snapshot, const std::string& node) {
  const DatabaseStatus* status = snapshot.find_database(node);
  return status && status->fork_lsn != Lsn{};
}

bool can_load_offloaded_log(const HostState& host, const OffloadState& offload) {
  return offload.runs.empty() ? host.readable_store_id != 0
                              : host.readable_store_id == offload.store_id;
}

}  // namespace

bool needs_offloaded_log_load(const Configuration& base, const SealResponses& responses,
                              const StatusSnapshot& snapshot, const std::string& primary) {
  return snapshot.offload_record && !has_member_log(base, responses) &&
         !is_last_copy(snapshot, primary);
}

Result<MemberChoice> choose_members_with_store(const ReconfigurationRequest& request,
                                               const Configuration& base,
                                               const StatusSnapshot& snapshot,
                                               const ClusterState& cluster) {
  ASSIGN_OR_RETURN(MemberChoice choice, choose_members(request, base, snapshot, cluster));
  const SealResponses responses = predict_seal_responses(base, snapshot);
  if (!request.policy.allow_data_loss ||
      !needs_offloaded_log_load(base, responses, snapshot, choice.primary.name)) {
    return choice;
  }
  ReconfigurationRequest restricted = request;
  for (const auto& [name, host] : cluster.get_hosts()) {
    if (!can_load_offloaded_log(host, snapshot.offload_record->offload))
      restricted.excluded_nodes.insert(name);
  }
  if (auto reader_choice = choose_members(restricted, base, snapshot, cluster))
    return reader_choice;
  if (request.policy.allow_store_loss) return choice;
  return make_error(make_store_error(base, snapshot, "no usable log host can read it"));
}

Status check_offloaded_log_kept(const Configuration& base, const SealResponses& responses,
                                const StatusSnapshot& snapshot, const std::string& primary,
                                Lsn end_lsn) {
  if (is_last_copy(snapshot, primary)) return {};
  const SealPolicy policy{.allow_data_loss = true};
  ASSIGN_OR_RETURN(const SealOutcome reachable,
                   decide_log_end(base, responses, snapshot, policy, {primary}));
  const auto is_dropped = [&](const OffloadedRun& run) {
    return std::max(run.begin_lsn, end_lsn) < std::min(run.end_lsn, reachable.end_lsn);
  };
  for (const auto& [name, response] : responses) {
    if (std::ranges::none_of(response.offload.runs, is_dropped)) continue;
    return make_error(ErrorCode::kUnavailable,
                      "{} has failed to copy the log from lsn={} to lsn={}, which {} reads from "
                      "the object store; repair that and repeat the command, or add "
                      "--allow-store-loss to give up those commits",
                      primary, format_position(base.database, end_lsn),
                      format_position(base.database, reachable.end_lsn), name);
  }
  // The log of a member with an old disk can differ from the store's, so the two are not combined.
  ASSIGN_OR_RETURN(const SealOutcome longest, decide_log_end(base, responses, snapshot, policy));
  const Lsn stored_lsn = get_recorded_end(snapshot);
  if (!has_member_log(base, responses) || stored_lsn <= longest.end_lsn) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the object store has commits up to lsn={}, but the log of primary {} and its "
                    "log hosts ends at lsn={}; stop them and repeat the command to continue from "
                    "the store, or add --allow-store-loss to give up those commits",
                    format_position(base.database, stored_lsn), base.primary.name,
                    format_position(base.database, longest.end_lsn));
}

Error make_store_error(const Configuration& base, const StatusSnapshot& snapshot,
                       const std::string& cause) {
  const Lsn stored_lsn = get_recorded_end(snapshot);
  const std::string content =
      stored_lsn == Lsn{} ? "may have commits that no replica has (etcd records no backlog)"
                          : "has commits up to lsn=" + format_position(base.database, stored_lsn);
  return {ErrorCode::kUnavailable,
          fmt::format("the object store {}, but {}; repair that and repeat the command, or add "
                      "--allow-store-loss to give up those commits",
                      content, cause)};
}

}  // namespace walwitness

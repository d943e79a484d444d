#include "controller/placement/member_choice.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "controller/placement/placement.h"
#include "protocol/colocation.h"
#include "protocol/failover_policy.h"
#include "protocol/position_format.h"
#include "protocol/protection.h"

namespace walwitness {
namespace {

/// Among replicas with at most this lag, the load of the new witness decides.
constexpr uint64_t kMaxSimilarLagBytes = 16 * kMiB;

/// Collects why each alternative was refused.
class Refusals {
 public:
  void add(const Error& error) {
    if (!messages_.insert(error.message).second) return;
    if (!error_) {
      error_ = error;
    } else {
      error_->message += "; " + error.message;
    }
  }
  Error get_error(std::string default_message) const {
    return error_.value_or(Error{ErrorCode::kInvalidArgument, std::move(default_message)});
  }

 private:
  std::optional<Error> error_;
  std::set<std::string> messages_;
};

class MemberChooser {
 public:
  MemberChooser(const ReconfigurationRequest& request, const Configuration& base,
                const StatusSnapshot& snapshot, const ClusterState& cluster)
      : request_(request), base_(base), snapshot_(snapshot), cluster_(cluster) {}

  Result<MemberChoice> choose_members() {
    if (base_.term != Term{}) {
      ASSIGN_OR_RETURN(const SealOutcome outcome,
                       predict_log_end(base_, snapshot_, request_.policy));
      end_lsn_ = outcome.end_lsn;
      ranges_ = list_log_ranges(base_, snapshot_);
      // A member that keeps its incarnation will have the log up to any later end.
      const SealResponses responses = predict_seal_responses(base_, snapshot_);
      for (const std::string& name : list_complete_members(base_, responses)) {
        ranges_.at(name).end_lsn = end_lsn_;
      }
      has_log_gap_ = has_outrun_witnesses(base_, responses);
    }
    Refusals refusals;
    std::optional<MemberChoice> best;
    for (const Assignment& assignment : request_.assignments) {
      const Result<MemberChoice> choice = choose_with_primary(assignment.primary);
      if (!choice) {
        refusals.add(choice.error());
        continue;
      }
      // With that primary, commits would wait until a replica has resynced.
      if (!has_log_gap_ || assignment.primary != base_.primary.name) return choice;
      best = *choice;
      break;
    }
    const std::vector<std::string> candidates = list_promotion_candidates();
    for (const std::string& primary : candidates) {
      const Result<MemberChoice> choice = choose_with_primary(primary);
      if (!choice) {
        refusals.add(choice.error());
      } else if (!best || rank_choice(*choice) < rank_choice(*best)) {
        best = *choice;
      }
    }
    if (!best) return make_error(refusals.get_error("the stream has no replica to promote"));
    for (const std::string& name : candidates) {
      const bool is_preferred = rank_candidate(name) < rank_candidate(best->primary.name) ||
                                (has_log_gap_ && best->primary.name == base_.primary.name);
      if (snapshot_.databases.contains(name) || !is_preferred) continue;
      return make_error(ErrorCode::kUnavailable, "{} is preferred, and has not answered yet", name);
    }
    return *best;
  }

 private:
  /// A primary that no longer serves is a candidate too.
  std::vector<std::string> list_promotion_candidates() const {
    std::vector<std::string> names;
    if (!request_.may_promote || base_.term == Term{}) return names;
    for (const Member& replica : base_.replicas) names.push_back(replica.name);
    const DatabaseStatus* primary = snapshot_.find_database(base_.primary.name);
    if (primary && primary->incarnation != base_.primary.incarnation) {
      names.push_back(base_.primary.name);
    }
    return names;
  }

  /// Returns the last finding of the controller's readiness check, which the witness relays.
  const ReplicaReadiness* find_readiness(const std::string& name) const {
    const StreamStatus* witness = snapshot_.find_witness(base_.witness.name);
    return witness ? find_replica_readiness(*witness, name) : nullptr;
  }

  /// The part of the rank that needs no answer from the node. Lower is better.
  std::pair<bool, int64_t> rank_candidate(const std::string& name) const {
    const ReplicaReadiness* readiness = find_readiness(name);
    const StreamStatus* witness = snapshot_.find_witness(base_.witness.name);
    // A sealed witness no longer tells which replicas are connected.
    const bool is_unready = readiness && (witness->role == WitnessRole::kServing
                                              ? !describe_unpromotable(*witness, name).empty()
                                              : !readiness->problem.empty());
    return {is_unready, -int64_t{get_priority(base_, name)}};
  }

  /// Lower is better. Without data loss every candidate reaches the same end of the log.
  std::tuple<uint64_t, bool, bool, bool, std::pair<bool, int64_t>, bool, bool, bool, bool, int,
             uint64_t>
  rank_choice(const MemberChoice& choice) const {
    const std::string& name = choice.primary.name;
    const Lsn own_end_lsn = ranges_.at(name).end_lsn;
    const Lsn next_end_lsn =
        request_.policy.keeps_own_log ? own_end_lsn : find_reachable_end(own_end_lsn, ranges_);
    return {end_lsn_ - next_end_lsn,
            !snapshot_.find_database(name)->disk_problem.empty(),
            !snapshot_.find_database(name)->promotion_loss.empty(),
            name == base_.primary.name,
            rank_candidate(name),
            choice.is_placement_temporary,
            request_.avoided_nodes.contains(name),
            end_lsn_ - own_end_lsn > kMaxSimilarLagBytes,
            request_.busy_nodes.contains(name),
            classify_load(cluster_, choice.witness.name, base_.stream),
            end_lsn_ - own_end_lsn};
  }

  Status check_primary(const std::string& name) const {
    if (request_.excluded_nodes.contains(name)) {
      return make_error(ErrorCode::kUnavailable, "{} is excluded", name);
    }
    const DatabaseStatus* status = snapshot_.find_database(name);
    if (!status) {
      const Error* error = snapshot_.find_error(name);
      return make_error(ErrorCode::kUnavailable, "{} is unreachable: {}", name,
                        error ? error->message : "no answer yet");
    }
    if (base_.term == Term{}) return {};
    const bool is_assigned =
        std::ranges::count(request_.assignments, name, &Assignment::primary) > 0;
    if (get_priority(base_, name) == 0 && request_.cause != Cause::kPromote && !is_assigned) {
      return make_error(ErrorCode::kUnavailable, "{} has priority 0", name);
    }
    if (request_.cause == Cause::kPrimaryStalled && name != base_.primary.name &&
        !status->disk_problem.empty()) {
      return make_error(ErrorCode::kUnavailable, "{} would stall too: {}", name,
                        status->disk_problem);
    }
    if (!request_.policy.allow_data_loss) {
      RETURN_IF_ERROR(check_promotion(base_, {}, snapshot_, name));
      RETURN_IF_ERROR(check_promotion_loss(*status));
    }
    RETURN_IF_ERROR(get_usable_end(base_, *status));
    const Lsn reachable_lsn = find_reachable_end(ranges_.at(name).end_lsn, ranges_);
    for (const std::string& other : request_.postponed_candidates) {
      if (!ranges_.contains(other) || ranges_.at(other).end_lsn <= reachable_lsn) continue;
      return make_error(ErrorCode::kUnavailable, "{} has more log than {} can get", other, name);
    }
    if (request_.policy.allow_data_loss) return {};
    if (reachable_lsn >= end_lsn_) return check_log_readable(name);
    return make_error(ErrorCode::kLogNotRetained,
                      "{} needs the log from lsn={} to lsn={}, which no reachable node retains",
                      name, format_position(base_.database, reachable_lsn),
                      format_position(base_.database, end_lsn_));
  }

  /// Fails if `candidate` needs offloaded log that no witness can read now.
  Status check_log_readable(const std::string& candidate) const {
    if (!request_.requires_readable_log) return {};
    std::map<std::string, AvailableLog> ranges = ranges_;
    std::vector<std::string> hosts;
    for (auto& [name, range] : ranges) {
      const StreamStatus* status = snapshot_.find_witness(name);
      const auto host = cluster_.get_hosts().find(name);
      if (!status || status->offload.runs.empty() || host == cluster_.get_hosts().end() ||
          host->second.readable_store_id == status->offload.store_id) {
        continue;
      }
      range.begin_lsn = std::max(range.begin_lsn, status->offload.runs.back().end_lsn);
      hosts.push_back(name);
    }
    if (find_reachable_end(ranges.at(candidate).end_lsn, ranges) >= end_lsn_) return {};
    return make_error(ErrorCode::kUnavailable,
                      "{} needs offloaded log, and [{}] cannot read the object store; repair that",
                      candidate, fmt::join(hosts, ", "));
  }

  /// Returns true if `replica` answers, would lose nothing, and is not known to be unelectable.
  bool is_lossless_candidate(const std::string& replica) const {
    const DatabaseStatus* status = snapshot_.find_database(replica);
    const ReplicaReadiness* readiness = find_readiness(replica);
    return status && status->promotion_loss.empty() && get_usable_end(base_, *status) &&
           (!readiness || readiness->problem.empty());
  }

  /// Waits for a silent replica that may lose nothing, unless that has failed with the primary's
  /// machine or failure domain, or could not take over anyway. A cluster manager does not use
  /// rank_choice, so it must also elect again if a replica that answers loses nothing.
  Status check_promotion_loss(const DatabaseStatus& status) const {
    if (status.promotion_loss.empty()) return {};
    const StreamStatus* witness = snapshot_.find_witness(base_.witness.name);
    for (const Member& other : base_.replicas) {
      const auto is_broken = [&](const SlotStatus& entry) {
        return entry.slot.replica == other.name && entry.slot.state == SlotState::kBroken;
      };
      const bool is_awaited = snapshot_.find_database(other.name)
                                  ? has_external_leader(base_) && is_lossless_candidate(other.name)
                                  : !are_colocated(other, base_.primary);
      if (!is_awaited || get_priority(base_, other.name) == 0 ||
          (witness && std::ranges::any_of(witness->slots, is_broken))) {
        continue;
      }
      return make_error(ErrorCode::kUnavailable,
                        "{}: {}; wait for {}, or accept the loss with promote --allow-data-loss",
                        status.name, status.promotion_loss, other.name);
    }
    return {};
  }

  Status check_assigned_witness(const std::string& name) const {
    if (request_.excluded_nodes.contains(name) || request_.unreachable_nodes.contains(name)) {
      return make_error(ErrorCode::kUnavailable, "{} is excluded", name);
    }
    // A listed witness may stay even on a host that is draining or over its limit.
    const auto host = cluster_.get_hosts().find(name);
    const bool may_stay = find_witness(base_, name) && host != cluster_.get_hosts().end() &&
                          host->second.health == HostState::Health::kUsable;
    return may_stay ? Status{} : check_host(cluster_, name, base_.stream);
  }

  Result<MemberChoice> choose_with_primary(const std::string& name) const {
    const std::vector<Member> nodes = list_database_nodes(base_);
    const Member* primary = find_member(nodes, name);
    if (!primary) {
      return make_error(ErrorCode::kNotFound, "{} is not a database node of the stream", name);
    }
    RETURN_IF_ERROR(check_primary(name));
    Refusals refusals;
    for (const Assignment& assignment : request_.assignments) {
      if (assignment.primary != name || assignment.witness.empty()) continue;
      Status status = check_assigned_witness(assignment.witness);
      if (status) status = check_separation(cluster_, base_.stream, assignment.witness, name);
      if (status) {
        return build_choice(*primary, assignment.witness, request_.is_foreign_zone_intended);
      }
      refusals.add(status.error());
    }
    if (request_.may_place) {
      PlacementRequest placement{base_.stream, cluster_.get_zone(name), "", request_.excluded_nodes,
                                 request_.avoided_nodes};
      placement.excluded_hosts.insert(request_.unreachable_nodes.begin(),
                                      request_.unreachable_nodes.end());
      separate_from_node(cluster_, name, placement);
      for (const Member& witness : list_counted_witnesses(base_)) {
        if (placement.excluded_hosts.contains(witness.name) ||
            placement.colocated_hosts.contains(witness.name) ||
            !check_host(cluster_, witness.name, base_.stream)) {
          continue;
        }
        placement.current_host = witness.name;
        break;
      }
      const ReplicaReadiness* readiness = find_readiness(name);
      if (readiness) placement.checked_host = readiness->log_host;
      const Result<std::string> host = choose_host(cluster_, placement);
      if (host) return build_choice(*primary, *host, false);
      refusals.add(host.error());
    }
    return make_error(refusals.get_error("no log host is assigned to " + name));
  }

  MemberChoice build_choice(const Member& primary, const std::string& host,
                            bool is_foreign_zone_intended) const {
    const bool is_foreign = cluster_.get_zone(host) != cluster_.get_zone(primary.name);
    const Member* listed = find_witness(base_, host);
    const Member witness = listed ? *listed : Member{host, cluster_.find_node(host)->address};
    return {primary, witness, is_foreign && !is_foreign_zone_intended};
  }

  const ReconfigurationRequest& request_;
  const Configuration& base_;
  const StatusSnapshot& snapshot_;
  const ClusterState& cluster_;
  Lsn end_lsn_;
  bool has_log_gap_ = false;
  std::map<std::string, AvailableLog> ranges_;
};

}  // namespace

Result<MemberChoice> choose_members(const ReconfigurationRequest& request,
                                    const Configuration& base, const StatusSnapshot& snapshot,
                                    const ClusterState& cluster) {
  return MemberChooser(request, base, snapshot, cluster).choose_members();
}

}  // namespace walwitness

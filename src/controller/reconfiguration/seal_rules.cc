#include "controller/reconfiguration/seal_rules.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/database_traits.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

const SealResponse* find_response(const Member& member, const SealResponses& responses) {
  const auto entry = responses.find(member.name);
  return entry == responses.end() ? nullptr : &entry->second;
}

/// The highest position that is known to be committed, and what shows that.
struct CommitEvidence {
  Lsn lsn;
  std::string description;
};

CommitEvidence find_commit_evidence(const Configuration& base, const SealResponses& responses,
                                    const StatusSnapshot& snapshot) {
  const Lsn start_lsn = base.history.back().start_lsn;
  CommitEvidence evidence{start_lsn, fmt::format("term {} starts at lsn={}", base.term,
                                                 format_position(base.database, start_lsn))};
  const auto add_evidence = [&](const std::string& node, Lsn lsn) {
    if (lsn > evidence.lsn)
      evidence = {lsn,
                  fmt::format("{} has commit_lsn={}", node, format_position(base.database, lsn))};
  };
  for (const auto& [name, response] : responses) add_evidence(name, response.commit_lsn);
  for (const auto& [name, status] : snapshot.databases) {
    if (status && status->system_id == base.system_id &&
        contains_position(base.history, status->commit_position)) {
      add_evidence(name, status->commit_position.lsn);
    }
  }
  return evidence;
}

/// Offloaded log is committed too, but its end is no record boundary.
CommitEvidence add_offload_evidence(CommitEvidence evidence, const Configuration& base,
                                    const StatusSnapshot& snapshot) {
  if (!snapshot.offload_record || snapshot.offload_record->offload.runs.empty()) return evidence;
  const OffloadedRun& run = snapshot.offload_record->offload.runs.back();
  if (run.term != base.term || run.end_lsn <= evidence.lsn) return evidence;
  return {run.end_lsn, fmt::format("the object store has committed log up to lsn={}",
                                   format_position(base.database, run.end_lsn))};
}

/// A witness that is stale although it has the configured incarnation has a failed device.
bool has_unusable_device(const Member& witness, const StreamStatus& status) {
  return status.role == WitnessRole::kStale && status.incarnation == witness.incarnation;
}

std::string describe_member(DatabaseKind database, const Member& member,
                            const SealResponses& responses, const StatusSnapshot& snapshot) {
  const SealResponse* response = find_response(member, responses);
  // Its log can be intact, since a failed write or a stall only ends the acknowledgements.
  if (const StreamStatus* witness = snapshot.find_witness(member.name);
      witness && has_unusable_device(member, *witness) && !(response && response->is_log_intact)) {
    return fmt::format("{} cannot use its device ({}), but may have its log after a restart",
                       member.name, witness->unprotected_reason);
  }
  if (!response) {
    const Error* error = snapshot.find_error(member.name);
    return member.name + (error ? " is unreachable (" + error->message + ")" : " did not answer");
  }
  std::string_view state = response->incarnation == member.incarnation ? "" : " restarted and";
  if (response->is_end_uncertain) state = " restarted, dropped a torn or damaged last write, and";
  if (!response->is_log_intact) state = " lost its log, or the end of it, and";
  const DatabaseStatus* status = snapshot.find_database(member.name);
  const bool has_reason = status && !response->is_log_intact && !status->unusable_reason.empty();
  return fmt::format("{}{} has flush_lsn={}{}", member.name, state,
                     format_position(database, response->flush_lsn),
                     has_reason ? " (" + status->unusable_reason + ")" : "");
}

/// Returns the intact witness with the highest flush_lsn, or nullopt if none is sealed.
std::optional<Member> find_longest_witness(const Configuration& base,
                                           const SealResponses& responses) {
  std::optional<Member> longest;
  for (const Member& witness : list_witnesses(base)) {
    const SealResponse* response = find_response(witness, responses);
    if (!response || !response->is_log_intact) continue;
    if (!longest || response->flush_lsn > responses.at(longest->name).flush_lsn) longest = witness;
  }
  return longest;
}

/// Omits a joining witness that is sealed and has lost its log. No commit rests on it, unless a
/// rollback has undone its count. A silent primary could then hold the only copy of that commit.
std::vector<Member> list_required_witnesses(const Configuration& base,
                                            const SealResponses& responses, bool trust_disk) {
  std::vector<Member> witnesses = list_witnesses(base);
  if (!trust_disk && !responses.contains(base.primary.name)) return witnesses;
  std::erase_if(witnesses, [&](const Member& witness) {
    const SealResponse* response = find_response(witness, responses);
    return witness.state == WitnessState::kJoining && response && !response->is_log_intact;
  });
  return witnesses;
}

bool are_witnesses_current(const Configuration& base, const SealResponses& responses) {
  return std::ranges::all_of(list_witnesses(base), [&](const Member& witness) {
    return has_current_log(witness, responses);
  });
}

/// Returns kMaxLsn, or a position above which nothing was committed. A node that writes or copies
/// log without a term can hold more, for example from a base backup, and cannot tell.
Lsn find_commit_limit(const Configuration& base, const SealResponses& responses) {
  if (!get_database_traits(base).writes_without_term || !are_witnesses_current(base, responses)) {
    return kMaxLsn;
  }
  return std::max(responses.at(find_longest_witness(base, responses)->name).flush_lsn,
                  base.history.back().start_lsn);
}

bool have_witnesses_answered(const Configuration& base, const SealResponses& responses) {
  return std::ranges::all_of(list_witnesses(base), [&](const Member& witness) {
    return responses.contains(witness.name);
  });
}

/// Returns true if the agent of `replica` has found no log in its files that the witnesses lack.
bool has_current_report(const Configuration& base, const SealResponses& responses,
                        const StatusSnapshot& snapshot, const Member& replica) {
  const auto report = snapshot.log_reports.find(replica.name);
  if (report == snapshot.log_reports.end()) return false;
  LogReport current{.term = base.term, .end_lsn = report->second.end_lsn};
  for (const Member& witness : list_witnesses(base)) {
    const auto answer = snapshot.witnesses.find(witness.name);
    if (answer == snapshot.witnesses.end() || !answer->second) return false;
    current.witness_incarnations.push_back(
        answer->second->value_or(StreamStatus{}).incarnation.value);
  }
  const std::optional<Member> longest = find_longest_witness(base, responses);
  const Lsn witness_lsn = longest ? responses.at(longest->name).flush_lsn : Lsn{};
  return report->second == current &&
         current.end_lsn <= std::max(witness_lsn, base.history.back().start_lsn);
}

/// Returns a replica that has not answered its probe, or the primary's comparison. The disks of all
/// restarted members can be old, and then only the replicas can show that.
const Member* find_silent_replica(const Configuration& base, const SealResponses& responses,
                                  const StatusSnapshot& snapshot) {
  const SealResponse& primary = responses.at(base.primary.name);
  const auto replica = std::ranges::find_if(base.replicas, [&](const Member& node) {
    const DatabaseStatus* status = snapshot.find_database(node.name);
    // No comparison is possible while a standby replays, so no term is claimed to try one.
    const bool is_silent =
        !status || std::ranges::count(primary.uncompared_replicas, node.name) > 0 ||
        (primary.is_log_intact && status->is_in_recovery && status->is_replaying);
    return is_silent && !has_current_report(base, responses, snapshot, node);
  });
  return replica == base.replicas.end() ? nullptr : &*replica;
}

/// A damaged log without bytes has positions that stand for no log.
Lsn get_held_end(const SealResponse& response) {
  const bool holds_log = response.is_log_intact || response.flush_lsn > response.start_lsn;
  return holds_log ? response.flush_lsn : Lsn{};
}

/// Returns true if a sealed node holds log behind its damage, above the end of every member's log.
bool has_tail_above_members(const Configuration& base, const SealResponses& responses) {
  Lsn lsn;
  for (const auto& [name, response] : responses) {
    if (name == base.primary.name || find_witness(base, name)) {
      lsn = std::max(lsn, get_held_end(response));
    }
  }
  return std::ranges::any_of(responses,
                             [&](const auto& entry) { return entry.second.tail_end_lsn > lsn; });
}

/// Succeeds if no record can have been committed beyond the members' logs. Each commit is on the
/// primary, and on at least one of the listed witnesses.
Status check_completeness(const Configuration& base, const SealResponses& responses,
                          const StatusSnapshot& snapshot, const CommitEvidence& evidence,
                          bool trust_disk) {
  const bool have_all_answered =
      responses.contains(base.primary.name) && have_witnesses_answered(base, responses);
  const std::vector<Member> witnesses = list_required_witnesses(base, responses, trust_disk);
  const Member* awaited_replica =
      have_all_answered ? find_silent_replica(base, responses, snapshot) : nullptr;
  bool has_complete_log = false;
  for (const std::vector<Member>& copy : {std::vector{base.primary}, witnesses}) {
    bool is_intact = true;
    bool is_current = true;
    Lsn flush_lsn;
    for (const Member& member : copy) {
      const SealResponse* response = find_response(member, responses);
      is_intact &= response && response->is_log_intact;
      // A silent member can have the dropped write, and so can a damaged one behind its damage.
      is_intact = is_intact && (!response->is_end_uncertain || has_current_log(member, responses) ||
                                (have_all_answered && !has_tail_above_members(base, responses)));
      is_current &= has_current_log(member, responses);
      if (response) flush_lsn = std::max(flush_lsn, response->flush_lsn);
    }
    if (!is_intact || flush_lsn < evidence.lsn) continue;
    if (is_current || (have_all_answered && !awaited_replica) || trust_disk) return {};
    has_complete_log = true;
  }
  std::string members =
      "primary " + describe_member(base.database, base.primary, responses, snapshot);
  for (const Member& witness : list_witnesses(base)) {
    members += ", witness " + describe_member(base.database, witness, responses, snapshot);
  }
  members += ", and " + evidence.description;
  if (has_complete_log) {
    return make_error(ErrorCode::kUnavailable,
                      "a restarted member cannot show that its disk is current: {}; wait for {}, "
                      "or declare the disk current with promote --trust-disk",
                      members,
                      awaited_replica ? "replica " + awaited_replica->name : "the other member");
  }
  if (!have_all_answered) {
    return make_error(ErrorCode::kUnavailable,
                      "no reachable member has all committed log: {}; wait for the unreachable "
                      "member, or accept the loss with promote --allow-data-loss",
                      members);
  }
  return make_error(ErrorCode::kDataLoss,
                    "neither member has all committed log: {}; restore a disk, or accept the loss "
                    "with promote --allow-data-loss",
                    members);
}

/// The log of a restarted primary may continue a witness's only if it is known to contain it.
Status check_comparisons(const Configuration& base, const SealResponses& responses) {
  const SealResponse* primary = find_response(base.primary, responses);
  if (!primary) return {};
  std::vector<std::string> names = primary->uncompared_witnesses;
  // A sealed replica has promised the term, so nothing would verify its log later.
  std::ranges::copy_if(primary->uncompared_replicas, std::back_inserter(names),
                       [&](const auto& name) {
                         return responses.contains(name) && responses.at(name).is_log_intact;
                       });
  const auto node =
      std::ranges::find_if(names, [&](const auto& name) { return responses.contains(name); });
  if (node == names.end()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "primary {} has restarted, and its log could not be compared with that of {}",
                    base.primary.name, *node);
}

/// Returns true if the next term may start at `witness_lsn`, the highest flush_lsn of the intact
/// witnesses, and has a reason to.
bool should_end_at_witness(const Configuration& base, const SealResponses& responses,
                           Lsn witness_lsn, const SealOutcome& outcome,
                           const NextPrimary& next_primary) {
  if (witness_lsn < outcome.commit_lsn) return false;
  const bool is_primary_kept = next_primary.name == base.primary.name;
  // The rest is on a node that may be cut off, or only the witness's adapter could verify it.
  const bool is_rest_unusable = !is_primary_kept || next_primary.writes_without_term;
  const bool is_rest_dropped = is_primary_kept && next_primary.may_drop_uncommitted_log;
  if (are_witnesses_current(base, responses)) {
    return is_rest_dropped || (is_rest_unusable && outcome.data_loss.empty());
  }
  // A primary that has its incarnation reports every commit of its term in its commit_lsn. A silent
  // witness may have acknowledged more, and no term ends below an acknowledgement.
  return is_rest_dropped && !next_primary.writes_without_term &&
         has_current_log(base.primary, responses) && have_witnesses_answered(base, responses);
}

SealResponse predict_database_response(const Configuration& base, const DatabaseStatus& status) {
  SealResponse response{.incarnation = status.incarnation, .is_log_intact = false};
  if (const Result<Lsn> end_lsn = get_usable_end(base, status)) {
    response.is_log_intact = true;
    response.start_lsn = status.start_lsn;
    response.flush_lsn = *end_lsn;
    response.commit_lsn = std::min(status.commit_position.lsn, *end_lsn);
  }
  return response;
}

SealResponse predict_witness_response(const Member& witness,
                                      const std::optional<StreamStatus>& status) {
  if (!status) return {.is_log_intact = false};
  SealResponse response{status->incarnation, !has_unusable_device(witness, *status),
                        status->start_lsn, status->flush_lsn, status->commit_lsn};
  for (const SlotStatus& slot : status->slots) response.slots.push_back(slot.slot);
  response.offload = status->offload;
  return response;
}

}  // namespace

bool has_current_log(const Member& member, const SealResponses& responses) {
  const SealResponse* response = find_response(member, responses);
  return response && response->is_log_intact && response->incarnation == member.incarnation;
}

std::vector<std::string> list_complete_members(const Configuration& base,
                                               const SealResponses& responses) {
  std::vector<std::string> names;
  if (has_current_log(base.primary, responses)) names.push_back(base.primary.name);
  const std::optional<Member> witness = find_longest_witness(base, responses);
  if (witness && are_witnesses_current(base, responses)) names.push_back(witness->name);
  return names;
}

bool has_outrun_witnesses(const Configuration& base, const SealResponses& responses) {
  const SealResponse* primary = find_response(base.primary, responses);
  return primary && primary->start_lsn > find_commit_limit(base, responses);
}

Result<SealOutcome> decide_log_end(const Configuration& base, const SealResponses& responses,
                                   const StatusSnapshot& snapshot, SealPolicy policy,
                                   const NextPrimary& next_primary) {
  RETURN_IF_ERROR(check_comparisons(base, responses));
  CommitEvidence evidence = find_commit_evidence(base, responses, snapshot);
  // A replica keeps log above the limit only if the primary that wrote it stays.
  const Lsn replica_lsn = next_primary.name == base.primary.name ? evidence.lsn : Lsn{};
  evidence.lsn = std::min(evidence.lsn, find_commit_limit(base, responses));
  const Status completeness = check_completeness(
      base, responses, snapshot, add_offload_evidence(evidence, base, snapshot), policy.trust_disk);
  if (!policy.allow_data_loss) RETURN_IF_ERROR(completeness);
  SealOutcome outcome;
  if (!completeness) outcome.data_loss = completeness.error().message;
  for (const auto& [name, response] : responses) {
    if (!completeness || name == base.primary.name || find_witness(base, name)) {
      outcome.end_lsn = std::max(outcome.end_lsn, get_held_end(response));
    }
    if (!completeness) outcome.end_lsn = std::max(outcome.end_lsn, response.tail_end_lsn);
  }
  outcome.commit_lsn = std::min(evidence.lsn, outcome.end_lsn);
  const std::string& primary = next_primary.name;
  if (primary.empty()) return outcome;

  const SealResponse* kept_primary =
      primary == base.primary.name ? find_response(base.primary, responses) : nullptr;
  outcome.has_log_gap = kept_primary && next_primary.writes_without_term &&
                        kept_primary->start_lsn > outcome.commit_lsn;
  if (outcome.has_log_gap) {
    if (!has_current_log(base.primary, responses) && !policy.is_forced()) {
      return make_error(ErrorCode::kUnavailable,
                        "primary {} has restarted, and its log starts at lsn={}, above "
                        "commit_lsn={}; promote a replica, or declare its disk current with "
                        "promote --trust-disk",
                        primary, format_position(base.database, kept_primary->start_lsn),
                        format_position(base.database, outcome.commit_lsn));
    }
  } else if (const std::optional<Member> witness = find_longest_witness(base, responses)) {
    const Lsn witness_lsn = responses.at(witness->name).flush_lsn;
    if (witness_lsn >= replica_lsn &&
        should_end_at_witness(base, responses, witness_lsn, outcome, next_primary)) {
      outcome.end_lsn = std::min(outcome.end_lsn, witness_lsn);
    }
  }
  if (policy.allow_data_loss) {
    auto ranges = list_sealed_ranges(base, responses, snapshot, outcome.end_lsn);
    for (const auto& [name, response] : responses) {
      // No node has a name with a slash.
      if (name != primary)
        ranges[name + "/tail"] = {response.tail_start_lsn, response.tail_end_lsn};
    }
    const Lsn own_lsn = ranges.at(primary).end_lsn;
    const Lsn reachable_lsn = policy.keeps_own_log ? own_lsn : find_reachable_end(own_lsn, ranges);
    if (reachable_lsn < outcome.end_lsn) {
      outcome = {reachable_lsn, std::min(outcome.commit_lsn, reachable_lsn),
                 fmt::format("{} cannot get the log up to lsn={}", primary,
                             format_position(base.database, outcome.end_lsn))};
    }
  }
  if (const Status status = check_promotion(base, responses, snapshot, primary); !status) {
    if (!policy.allow_data_loss) return make_error(status.error());
    outcome.data_loss = fmt::format("primary {} was asynchronous", base.primary.name);
  }
  return outcome;
}

bool has_member_log(const Configuration& base, const SealResponses& responses) {
  return std::ranges::any_of(responses, [&](const auto& entry) {
    const auto& [name, response] = entry;
    return (name == base.primary.name || find_witness(base, name)) &&
           std::max(get_held_end(response), response.tail_end_lsn) > Lsn{};
  });
}

/// The seal compares a restarted primary with each witness, and with each replica that it does not
/// list. Its own commit_lsn is a position that a witness reported before the restart.
std::optional<Lsn> find_verified_lsn(const Configuration& base, const SealResponses& responses,
                                     const StatusSnapshot& snapshot) {
  const SealResponse* primary = find_response(base.primary, responses);
  if (!get_database_traits(base).writes_without_term || !primary || !primary->is_log_intact ||
      primary->incarnation == base.primary.incarnation) {
    return std::nullopt;
  }
  Lsn lsn = primary->commit_lsn;
  for (const auto& [name, response] : responses) {
    if (find_witness(base, name) && response.is_log_intact) lsn = std::max(lsn, response.flush_lsn);
  }
  for (const Member& replica : base.replicas) {
    const DatabaseStatus* status = snapshot.find_database(replica.name);
    if (status && status->system_id == base.system_id &&
        std::ranges::count(primary->uncompared_replicas, replica.name) == 0) {
      lsn = std::max(lsn, status->commit_position.lsn);
    }
  }
  return lsn;
}

bool is_primary_asynchronous(const Configuration& base, const SealResponses& responses,
                             const StatusSnapshot& snapshot) {
  const auto is_flagged = [](const auto* report) {
    return report && report->is_primary_asynchronous;
  };
  return is_marked_asynchronous(base) || is_flagged(snapshot.find_database(base.primary.name)) ||
         is_flagged(find_response(base.primary, responses)) ||
         std::ranges::any_of(list_witnesses(base), [&](const Member& witness) {
           return is_flagged(snapshot.find_witness(witness.name)) ||
                  is_flagged(find_response(witness, responses));
         });
}

Status check_promotion(const Configuration& base, const SealResponses& responses,
                       const StatusSnapshot& snapshot, const std::string& primary) {
  if (primary == base.primary.name || !is_primary_asynchronous(base, responses, snapshot))
    return {};
  return make_error(ErrorCode::kUnavailable, "{}", describe_asynchronous_primary(base));
}

std::map<std::string, AvailableLog> list_sealed_ranges(const Configuration& base,
                                                       const SealResponses& responses,
                                                       const StatusSnapshot& snapshot,
                                                       Lsn end_lsn) {
  std::map<std::string, AvailableLog> ranges = list_log_ranges(base, snapshot);
  for (const auto& [name, response] : responses) {
    ranges[name] = {std::min(response.start_lsn, find_joint_start(base, snapshot, name)),
                    response.flush_lsn};
  }
  for (auto& [name, range] : ranges) range.end_lsn = std::min(range.end_lsn, end_lsn);
  return ranges;
}

SealResponses predict_seal_responses(const Configuration& base, const StatusSnapshot& snapshot) {
  SealResponses responses;
  for (const auto& [name, status] : snapshot.databases) {
    if (status) responses[name] = predict_database_response(base, *status);
  }
  for (const Member& witness : list_witnesses(base)) {
    const auto answer = snapshot.witnesses.find(witness.name);
    if (answer == snapshot.witnesses.end() || !answer->second) continue;
    responses[witness.name] = predict_witness_response(witness, *answer->second);
  }
  return responses;
}

Result<SealOutcome> predict_log_end(const Configuration& base, const StatusSnapshot& snapshot,
                                    SealPolicy policy) {
  SealResponses responses = predict_seal_responses(base, snapshot);
  // While a member keeps its incarnation, commits can continue between the answers of two nodes.
  const Lsn commit_lsn = find_commit_evidence(base, responses, snapshot).lsn;
  for (const std::string& name : list_complete_members(base, responses)) {
    Lsn& flush_lsn = responses.at(name).flush_lsn;
    flush_lsn = std::max(flush_lsn, commit_lsn);
  }
  return decide_log_end(base, responses, snapshot, policy);
}

}  // namespace walwitness

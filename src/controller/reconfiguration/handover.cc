#include "controller/reconfiguration/handover.h"

#include <algorithm>

#include "controller/reconfiguration/archive_handover.h"

namespace walwitness {
namespace {

std::map<std::string, AvailableLog> list_source_ranges(const SealedLog& log) {
  return list_sealed_ranges(log.base, log.responses, log.snapshot, log.outcome.end_lsn);
}

/// Returns the member whose slots and metadata are the newest, or nullptr if none has any.
template <typename Field>
const SealResponse* find_newest_report(const SealedLog& log, Field SealResponse::* field) {
  std::vector<std::string> names = {log.base.primary.name, log.base.witness.name};
  if (has_current_log(log.base.witness, log.responses)) std::ranges::reverse(names);
  for (const Member& mirror : log.base.mirrors) names.push_back(mirror.name);
  for (const std::string& name : names) {
    const auto entry = log.responses.find(name);
    if (entry != log.responses.end() && !(entry->second.*field).empty()) return &entry->second;
  }
  return nullptr;
}

/// Without both members, the sealed replica with the longest log defines the history.
std::string choose_adapter_metadata(const SealedLog& log) {
  const SealResponse* report = find_newest_report(log, &SealResponse::adapter_metadata);
  // A witness that has not reached the primary has the metadata of the previous term.
  for (const Member& witness : list_witnesses(log.base)) {
    const auto entry = log.responses.find(witness.name);
    if (!report || entry == log.responses.end() || entry->second.adapter_metadata.empty()) continue;
    if (entry->second.flush_lsn > report->flush_lsn) report = &entry->second;
  }
  // If no witness has reached the primary, only its metadata describes the log of this term.
  const auto primary = log.responses.find(log.base.primary.name);
  const Lsn term_start_lsn = log.base.history.back().start_lsn;
  if (report && report->flush_lsn <= term_start_lsn && log.outcome.end_lsn > term_start_lsn &&
      primary != log.responses.end() && !primary->second.adapter_metadata.empty()) {
    report = &primary->second;
  }
  if (report) return report->adapter_metadata;
  for (const auto& [name, response] : log.responses) {
    if (response.adapter_metadata.empty()) continue;
    if (!report || response.flush_lsn > report->flush_lsn) report = &response;
  }
  return report ? report->adapter_metadata : "";
}

/// The new witness adds the recorded runs by itself, and drops those outside the history.
OffloadState choose_offloaded_log(const SealedLog& log) {
  for (const Member& witness : list_witnesses(log.base)) {
    const auto entry = log.responses.find(witness.name);
    if (entry != log.responses.end() && !entry->second.offload.runs.empty()) {
      return entry->second.offload;
    }
  }
  return log.snapshot.offload_record ? log.snapshot.offload_record->offload : OffloadState{};
}

std::optional<Slot> find_slot_of(const std::vector<Slot>& slots, const std::string& name) {
  const auto slot = std::ranges::find(slots, name, &Slot::replica);
  return slot == slots.end() ? std::nullopt : std::optional(*slot);
}

std::optional<Slot> find_recorded_slot(const SealedLog& log, const std::string& name) {
  const std::optional<OffloadRecord>& record = log.snapshot.offload_record;
  return record ? find_slot_of(record->slots, name) : std::nullopt;
}

/// Returns nullopt if neither a member nor the registry knows the node's position.
std::optional<Slot> find_reported_slot(const SealedLog& log, const std::string& name) {
  if (name == log.base.primary.name) {
    const auto response = log.responses.find(name);
    if (response == log.responses.end()) return Slot{name, {}, log.outcome.commit_lsn};
    if (!response->second.is_log_intact) return std::nullopt;
    return Slot{name, {}, std::min(log.outcome.commit_lsn, response->second.flush_lsn)};
  }
  const SealResponse* report = find_newest_report(log, &SealResponse::slots);
  std::optional<Slot> slot = report ? find_slot_of(report->slots, name) : std::nullopt;
  // A replica that is recorded as broken can have resynced since, and be the last usable one.
  std::optional<Slot> recorded = find_recorded_slot(log, name);
  if (!recorded || recorded->state != SlotState::kActive) return slot;
  if (!report) return recorded;
  // The log below the recorded position may be deleted.
  if (slot && slot->state == SlotState::kActive &&
      !has_current_log(log.base.witness, log.responses)) {
    slot->flush_lsn = std::max(slot->flush_lsn, recorded->flush_lsn);
  }
  return slot;
}

/// A replica with an old or empty disk can be far below its slot. The sealed positions cannot show
/// that, because every node has advanced and released log since the snapshot.
bool can_catch_up(const SealedLog& log, Lsn probed_lsn) {
  std::map<std::string, AvailableLog> ranges = list_log_ranges(log.base, log.snapshot);
  for (const OffloadedRun& run : choose_offloaded_log(log).runs) {
    // No node has such a name.
    ranges[fmt::format("/{}", run.begin_lsn)] = {run.begin_lsn, run.end_lsn};
  }
  const Lsn reachable_lsn = find_reachable_end(probed_lsn, ranges);
  return std::ranges::all_of(
      ranges, [&](const auto& entry) { return entry.second.end_lsn <= reachable_lsn; });
}

/// Corrects the `reported` slot, which is active or unknown, by the replica's own answer.
std::optional<Slot> verify_slot(const SealedLog& log, const std::optional<Slot>& reported,
                                const DatabaseStatus& status) {
  // No slot has pinned the log for the old primary, or for a replica that was not reported.
  const bool is_pinned = reported && status.name != log.base.primary.name;
  const Lsn reported_lsn = reported ? reported->flush_lsn : Lsn{};
  const Result<Lsn> end_lsn = get_usable_end(log.base, status);
  const bool can_continue =
      end_lsn && ((is_pinned && *end_lsn >= reported_lsn) || can_catch_up(log, *end_lsn));
  if (can_continue) {
    const Lsn probed_lsn = std::min(status.commit_position.lsn, *end_lsn);
    return Slot{status.name, SlotState::kActive, std::max(probed_lsn, reported_lsn)};
  }
  if (!is_pinned) return std::nullopt;
  // Its resync can have finished since it answered, so the slot keeps its position.
  return Slot{status.name, SlotState::kResyncing, std::min(reported_lsn, log.outcome.end_lsn)};
}

/// Returns nullopt if the replica has no known position from which it can continue.
std::optional<Slot> derive_slot(const SealedLog& log, const std::string& name) {
  std::optional<Slot> slot = find_reported_slot(log, name);
  const DatabaseStatus* status = log.snapshot.find_database(name);
  if (status && (!slot || slot->state == SlotState::kActive))
    slot = verify_slot(log, slot, *status);
  if (slot && slot->flush_lsn > log.outcome.end_lsn) {
    // The replica has applied log that the new history drops.
    slot = Slot{name, SlotState::kBroken, log.outcome.end_lsn};
  }
  return slot;
}

/// Returns the lowest position from which the sealed members hold the log without a gap.
Lsn find_retained_lsn(const SealedLog& log) {
  const Lsn end_lsn = log.outcome.end_lsn;
  const auto ranges = list_sealed_ranges(log.base, log.responses, {}, end_lsn);
  Lsn retained_lsn = end_lsn;
  for (const auto& [name, range] : ranges) {
    if (find_reachable_end(range.begin_lsn, ranges) >= end_lsn) {
      retained_lsn = std::min(retained_lsn, range.begin_lsn);
    }
  }
  return retained_lsn;
}

/// The most advanced active slot protects the stream. If its replica may be dead, a reachable one
/// should be able to continue at once as well.
Lsn choose_start_lsn(const SealedLog& log, const std::vector<Slot>& slots,
                     uint64_t max_blocking_copy_bytes) {
  const Lsn end_lsn = log.outcome.end_lsn;
  std::optional<Lsn> advanced_lsn;
  std::optional<Lsn> reachable_lsn;
  for (const Slot& slot : slots) {
    if (slot.state != SlotState::kActive) continue;
    advanced_lsn = std::max(advanced_lsn.value_or(Lsn{}), slot.flush_lsn);
    if (log.snapshot.find_database(slot.replica)) {
      reachable_lsn = std::max(reachable_lsn.value_or(Lsn{}), slot.flush_lsn);
    }
  }
  if (reachable_lsn && end_lsn - *reachable_lsn <= max_blocking_copy_bytes &&
      find_reachable_end(*reachable_lsn, list_source_ranges(log)) >= end_lsn) {
    return *reachable_lsn;
  }
  // Activation acknowledges the log above commit_lsn, so the witness must hold at least that.
  return advanced_lsn.value_or(log.outcome.commit_lsn);
}

}  // namespace

std::vector<Member> list_next_replicas(const Configuration& base, const std::string& primary) {
  std::vector<Member> replicas = base.replicas;
  for (Member& replica : replicas) {
    if (replica.name == primary)
      replica = {.name = base.primary.name,
                 .address = base.primary.address,
                 .failure_domain = base.primary.failure_domain};
  }
  return replicas;
}

Synchronize plan_synchronization(const SealedLog& log, const std::string& primary,
                                 uint64_t max_blocking_copy_bytes) {
  Synchronize request{
      .base = log.base, .end_lsn = log.outcome.end_lsn, .commit_lsn = log.outcome.commit_lsn};
  std::vector<std::string> unknown_replicas;
  for (const Member& replica : list_next_replicas(log.base, primary)) {
    if (const std::optional<Slot> slot = derive_slot(log, replica.name)) {
      request.slots.push_back(*slot);
    } else {
      unknown_replicas.push_back(replica.name);
    }
  }
  request.start_lsn = choose_start_lsn(log, request.slots, max_blocking_copy_bytes);
  const Lsn retained_lsn = std::min(find_retained_lsn(log), request.start_lsn);
  for (const std::string& replica : unknown_replicas) {
    // A replica that did not answer may need all that the sealed members retain.
    const bool has_answered = log.snapshot.find_database(replica) != nullptr;
    Lsn pinned_lsn = has_answered ? request.start_lsn : retained_lsn;
    // A base backup that is being taken needs the offloaded log from its pin.
    const std::optional<Slot> recorded = find_recorded_slot(log, replica);
    if (recorded && recorded->state == SlotState::kResyncing) {
      pinned_lsn = std::min(pinned_lsn, recorded->flush_lsn);
    }
    request.slots.push_back({replica, SlotState::kResyncing, pinned_lsn});
  }
  request.adapter_metadata = choose_adapter_metadata(log);
  request.archive = choose_archive_state(log);
  request.offload = choose_offloaded_log(log);
  return request;
}

Synchronize plan_first_synchronization(const Configuration& base, Lsn start_lsn,
                                       const std::string& adapter_metadata) {
  Synchronize request{.base = base, .start_lsn = start_lsn, .end_lsn = start_lsn};
  request.adapter_metadata = adapter_metadata;
  for (const Member& replica : base.replicas) {
    request.slots.push_back({replica.name, SlotState::kResyncing, start_lsn});
  }
  return request;
}

void set_sources(Synchronize& request, const SealedLog& log, const std::string& target) {
  const std::map<std::string, AvailableLog> ranges = list_source_ranges(log);
  const auto select_sources = [&](std::vector<Member> nodes) {
    std::erase_if(nodes, [&](const Member& node) {
      return node.name == target || !ranges.contains(node.name);
    });
    std::ranges::stable_sort(nodes, std::greater{},
                             [&](const Member& node) { return ranges.at(node.name).end_lsn; });
    return nodes;
  };
  request.witness_sources = select_sources(list_log_hosts(log.base));
  request.database_sources = select_sources(list_database_nodes(log.base));
  // A node whose seal disowned its log can still serve other bytes at the same positions.
  std::erase_if(request.database_sources, [&](const Member& node) {
    const auto response = log.responses.find(node.name);
    return response != log.responses.end() && !response->second.is_log_intact &&
           response->second.flush_lsn == Lsn{} && response->second.tail_end_lsn == Lsn{};
  });
}

void deactivate_slots_below_start(Synchronize& request, const SealedLog& log) {
  const auto has_answered = [&](const Member& witness) {
    return log.responses.contains(witness.name) || (log.snapshot.witnesses.contains(witness.name) &&
                                                    !log.snapshot.find_error(witness.name));
  };
  if (!std::ranges::all_of(list_log_hosts(log.base), has_answered)) return;
  for (Slot& slot : request.slots) {
    if (slot.state != SlotState::kBroken && slot.flush_lsn < request.start_lsn) {
      slot = {slot.replica, SlotState::kResyncing, request.start_lsn};
    }
  }
}

Configuration build_next_configuration(const Configuration& base, Term term, const Member& primary,
                                       const Member& witness, Lsn start_lsn) {
  Configuration next = base;
  next.term = term;
  next.revision = 0;
  next.primary = primary;
  next.witness = {witness.name, witness.address, witness.incarnation};
  next.mirrors.clear();
  next.replicas = list_next_replicas(base, primary.name);
  next.history = extend_history(base.history, {term, start_lsn});
  next.previous_witnesses.clear();
  for (const Member& host : list_log_hosts(base)) {
    if (host.name != witness.name) next.previous_witnesses.push_back({host.name, host.address});
  }
  return next;
}

}  // namespace walwitness

#include "registry/mark_rules.h"

#include <algorithm>
#include <cmath>

namespace walwitness {

RegistryMark make_stream_mark(const StreamRecord& record) {
  RegistryMark mark{record.active.stream, record.claimed_term};
  // A stream that is created over a tombstone keeps its claimed_term, and starts at term 0.
  if (!record.is_deleted && record.active.term != Term{}) {
    mark.term = record.active.term;
    mark.revision = record.active.revision;
  }
  if (!record.pending) mark.attempt_id = record.claim_id;
  // A new record is pending before its first claim, and an even ID revokes a claim.
  const bool is_claimed = record.active.term != Term{} || record.creation_revision != 0;
  if (record.pending && is_claimed && record.pending->attempt_id % 2 == 1) {
    mark.attempt_id = record.pending->attempt_id;
  }
  return mark;
}

bool supersedes(const RegistryMark& known, const RegistryMark& offered) {
  const bool is_granted_twice = known.claimed_term == offered.claimed_term &&
                                known.attempt_id != 0 && offered.attempt_id != 0 &&
                                known.attempt_id != offered.attempt_id;
  return is_granted_twice || std::tie(known.claimed_term, known.term, known.revision) >
                                 std::tie(offered.claimed_term, offered.term, offered.revision);
}

std::string describe_conflict(const std::string& host, const RegistryMark& known,
                              const RegistryMark& offered) {
  const auto describe_mark = [](const RegistryMark& mark) {
    if (mark.revision == RegistryMark::kForkedRevision) {
      return fmt::format("two versions of one revision of term={} at claimed_term={}", mark.term,
                         mark.claimed_term);
    }
    return fmt::format("term={} revision={} claimed_term={} attempt_id={}", mark.term,
                       mark.revision, mark.claimed_term, mark.attempt_id);
  };
  return fmt::format("log host {} has seen {} with {}, but the registry has {}", host,
                     known.subject, describe_mark(known), describe_mark(offered));
}

VoteShare count_votes(const std::vector<Voter>& voters, const std::set<std::string>& hosts) {
  std::map<std::string_view, int> zone_sizes;
  for (const Voter& voter : voters) {
    if (!voter.is_draining) ++zone_sizes[voter.zone];
  }
  double margin = 0;
  for (const Voter& voter : voters) {
    if (voter.is_draining) continue;
    margin += (hosts.contains(voter.name) ? 1.0 : -1.0) / zone_sizes.at(voter.zone);
  }
  constexpr double kRoundingError = 1e-12;
  if (std::abs(margin) < kRoundingError) return VoteShare::kHalf;
  return margin > 0 ? VoteShare::kMajority : VoteShare::kMinority;
}

bool holds_majority(const std::vector<Voter>& voters, const std::set<std::string>& hosts) {
  return std::ranges::all_of(voters, &Voter::is_draining) ||
         count_votes(voters, hosts) == VoteShare::kMajority;
}

bool is_store_continuous(const ClusterRecord& record, const std::vector<uint64_t>& process_ids) {
  return record.process_ids.empty() ||
         std::ranges::find_first_of(process_ids, record.process_ids) != process_ids.end();
}

std::string decode_rollback_reason(const RegistryEntry& entry) {
  if (entry.revision == 0) return "";
  if (entry.key.starts_with(kShutdownKeyPrefix)) {
    return decode_record<ShutdownRecord>(entry.value).value_or(ShutdownRecord{}).rollback_reason;
  }
  if (entry.key != kRecoveryKey && entry.key != kRollbackKey) return "";
  const Result<RollbackRecord> record = decode_record<RollbackRecord>(entry.value);
  return record ? record->reason : fmt::format("key {}: {}", entry.key, record.error());
}

std::string describe_restore(const ClusterRecord& record, uint64_t store_id) {
  if (record.store_id == 0 || store_id == 0 || record.store_id == store_id) return "";
  return fmt::format("its data was restored from etcd cluster {:x} into etcd cluster {:x}",
                     record.store_id, store_id);
}

ClusterRecord decode_cluster_entry(const RegistryEntry& entry) {
  return decode_record<ClusterRecord>(entry.value).value_or(ClusterRecord{});
}

}  // namespace walwitness

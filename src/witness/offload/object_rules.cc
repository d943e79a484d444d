#include "witness/offload/object_rules.h"

#include "protocol/object_history.h"
#include "protocol/override_term.h"
#include "witness/offload/run_list.h"

namespace walwitness {

ObjectVerdict judge_object(const ObjectId& id, const StreamRecord& stream,
                           const OffloadRecord& offload) {
  const Configuration& active = stream.active;
  if (id.term > (stream.is_deleted ? stream.claimed_term : active.term)) return {.is_needed = true};
  Lsn floor_lsn =
      is_record_of_stream(offload, active) ? get_recorded_floor(offload, active) : Lsn{};
  if (stream.is_deleted) floor_lsn = kMaxLsn;
  const bool may_be_dropped = get_override_term(active) > id.term;
  const bool is_same_system = id.system_id == active.system_id;
  // Either all of its log is the stream's, or an override has dropped some. Nothing shows which.
  if (is_same_system && id.term < get_pruned_term(active.history)) {
    if (id.end_lsn > floor_lsn) return {.is_needed = true};
    return {.orphaned_lsn = may_be_dropped ? std::optional(id.begin_lsn) : std::nullopt};
  }
  const Lsn timeline_end_lsn =
      is_same_system ? find_timeline_end(get_object_history(active), id.term).value_or(Lsn{})
                     : Lsn{};
  const Lsn live_end_lsn = std::clamp(timeline_end_lsn, id.begin_lsn, id.end_lsn);
  ObjectVerdict verdict{.is_needed = live_end_lsn > std::max(id.begin_lsn, floor_lsn)};
  // Without an override, old disks of all members can have lost that log unnoticed.
  const bool is_same_stream =
      is_same_system && !active.history.empty() && active.history.front().term <= id.term;
  if (live_end_lsn < id.end_lsn && (may_be_dropped || is_same_stream))
    verdict.orphaned_lsn = live_end_lsn;
  return verdict;
}

}  // namespace walwitness

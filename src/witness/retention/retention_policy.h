#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "witness/retention/host_cap.h"
#include "witness/retention/slot_table.h"

namespace walwitness {

/// Bit N stands for SlotTable::slots[N].
using SlotSet = std::bitset<kMaxReplicaCount>;

struct RetentionPolicyInput {
  StreamLimits limits;
  /// The active replicas that are connected, are not being removed, and whose remaining log is
  /// stored.
  SlotSet connected_slots;
  /// The replicas on the primary's machine, which would be lost with it.
  SlotSet colocated_slots;
  /// The connected replicas that wait for log which no source supplies, while another replica can
  /// take over. They need no substitute to break.
  SlotSet stranded_slots;
  bool require_replica = true;
  bool is_sealed = false;
  Lsn commit_lsn;
  /// End of the last complete record that was received, durable or not.
  Lsn record_end_lsn;
  Lsn write_lsn;
  TimePoint now;
};

struct RetentionDecision {
  SlotSet slots_to_break;
  /// The slots that may break before their cap if the journal runs out of segments.
  SlotSet evictable_slots;
  /// The stream may append up to here. kMaxLsn while a record must complete past the cap.
  Lsn limit_lsn;
  /// The index of the slot that sets limit_lsn. nullopt if the uncommitted log does.
  std::optional<size_t> limiting_slot;
  /// True if the stream has used three quarters of the cap that sets limit_lsn.
  bool is_near_cap = false;
};

/// Decides which slots of one stream break, and how far the stream may append. Performs no I/O. See
/// docs/retention.md.
class RetentionPolicy {
 public:
  explicit RetentionPolicy(const StreamOptions& options) : options_(options) {}

  RetentionDecision evaluate(const SlotTable& table, const RetentionPolicyInput& input);

  /// Grants a throttled stream the part of its headroom that is due for `elapsed`. `granted_lsn` is
  /// the writer's current limit.
  void advance_throttle(Lsn granted_lsn, Duration elapsed);

  /// Reports the size of a step of RetentionPolicyInput::record_end_lsn. A connected replica does
  /// not break merely because one large record committed.
  void record_boundary_step(Lsn previous_lsn, Lsn record_end_lsn);

  /// Returns the replicas that could replace any other one: active, connected, well within the cap,
  /// and not on the primary's machine.
  static SlotSet find_usable_slots(const SlotTable& table, const RetentionPolicyInput& input);
  /// Forgets the resync attempts of replicas that have caught up.
  static void clear_finished_resyncs(SlotTable& table, const RetentionPolicyInput& input);
  static LagLimit get_slot_limit(const SlotTable& table, const Slot& slot,
                                 const StreamLimits& limits);

 private:
  struct ResyncThrottle {
    uint32_t resync_count = 0;
    Lsn pinned_lsn;
    TimePoint deadline;
  };

  static SlotSet find_current_slots(const SlotTable& table, const RetentionPolicyInput& input);
  bool is_protected_by_resync(const SlotTable& table, const Slot& slot,
                              const RetentionPolicyInput& input);
  Lsn get_soft_limit() const { return floor_lsn_ + cap_bytes_ / 4 * 3; }

  const StreamOptions& options_;
  /// The position and cap that set the last limit.
  Lsn floor_lsn_;
  uint64_t cap_bytes_ = 0;
  uint64_t stream_cap_bytes_ = 0;
  Lsn paced_lsn_;
  Lsn large_record_end_lsn_;
  uint64_t large_record_bytes_ = 0;
  std::map<std::string, ResyncThrottle> resync_throttles_;
};

}  // namespace walwitness

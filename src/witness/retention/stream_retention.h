#pragma once

#include "witness/offload/stream_offloader.h"
#include "witness/retention/archive_retention.h"
#include "witness/retention/retention_policy.h"
#include "witness/retention/slot_tracker.h"
#include "witness/storage/backfill.h"
#include "witness/storage/lifetime_estimator.h"

namespace walwitness {

/// Decides which log of a stream is stored: applies the retention policy, breaks and saves slots,
/// releases log, and backfills it.
class StreamRetention {
 public:
  struct Throttle {
    TimePoint time;
    /// Empty if the uncommitted log limited the writer.
    std::string replica;
  };

  StreamRetention(StreamContext context, SlotTracker& slots, const StreamOffloader& offloader);

  /// Breaks the slots that are past their cap. Returns the position up to which the writer may
  /// append.
  /// `record_end_lsn` ends the last complete record that was received, durable or not.
  Lsn apply_policy(Lsn record_end_lsn);
  /// Reports that the complete records that were received now end at `record_end_lsn`.
  void record_boundary_step(Lsn previous_lsn, Lsn record_end_lsn) {
    policy_.record_boundary_step(previous_lsn, record_end_lsn);
  }
  void advance_throttle(Lsn granted_lsn, Duration elapsed) {
    policy_.advance_throttle(granted_lsn, elapsed);
  }
  void update_backfill();
  void save_advanced_slots();
  void handle_saved();
  void handle_tick(TimePoint now);

  SlotSet find_usable_slots() const;
  /// Returns the first position that a slot or the archive needs.
  Lsn get_needed_lsn() const { return std::min(slots_.get_floor_lsn(), archive_.get_needed_lsn()); }
  /// See Acknowledge::cap_lsn. kMaxLsn if no replica is required, otherwise 0 if none is active.
  Lsn get_cap_lsn() const;
  LagLimit get_slot_limit(const Slot& slot) const {
    return RetentionPolicy::get_slot_limit(slot_table_, slot, limits_);
  }
  /// Returns the lag that the limit permits now.
  uint64_t get_slot_cap(const Slot& slot) const {
    return get_slot_limit(slot).get_end_lsn() - slot.flush_lsn;
  }
  /// Returns the lag at which `slot`, or else the lowest one, will reach its cap. While the
  /// offloading works, that is the stream cap.
  uint64_t get_expected_cap(const Slot* slot) const;
  const StreamLimits& get_limits() const { return limits_; }
  /// Returns the last time that a cap limited the writer.
  const std::optional<Throttle>& get_last_throttle() const { return last_throttle_; }
  ArchiveRetention& get_archive() { return archive_; }
  Backfill& get_backfill() { return backfill_; }
  const Backfill& get_backfill() const { return backfill_; }

 private:
  RetentionPolicyInput make_policy_input() const;
  Lsn get_unreported_limit_lsn() const;
  /// Breaks the evictable slots if the journal has asked for their space.
  void exempt_best_slot(const RetentionPolicyInput& input);
  void evict_slots(SlotSet evictable_slots);
  void update_retention_class(TimePoint now);
  void release_log();

  StreamContext context_;
  SlotTable& slot_table_;
  SlotTracker& slots_;
  const StreamOffloader& offloader_;
  RetentionPolicy policy_;
  StreamLimits limits_;
  SlotSet evictable_slots_;
  LifetimeEstimator lifetime_estimator_;
  /// Cached, because the adapter decodes its metadata for it.
  uint64_t release_unit_bytes_ = 0;
  ArchiveRetention archive_;
  Backfill backfill_;
  TimePoint save_time_;
  std::optional<Throttle> last_throttle_;
};

}  // namespace walwitness

#pragma once

#include "registry/schema.h"

namespace walwitness {

/// Holds the leader key under a lease. Standbys keep a lease of their own and watch the key, so a
/// takeover needs one write. Leadership only avoids wasted work: no promise depends on it.
/// Each controller also holds its ControllerRecord under its lease.
class LeaderElection {
 public:
  LeaderElection(EventLoop& loop, Registry& registry, ControllerRecord record,
                 Duration time_to_live, Duration failure_timeout);

  /// False as soon as the lease may have expired.
  bool is_leader() const;
  /// A controller that is not eligible releases the key, and does not campaign.
  void set_eligible(bool is_eligible);
  /// Both return the revision at which the key was written, or 0: by this controller, by any.
  uint64_t get_own_leadership() const { return owned_revision_; }
  uint64_t get_leadership() const { return key_revision_.value_or(0); }
  /// Takes the key although its lease has not expired, unless it has changed meanwhile.
  void replace_leader();
  /// True while the key may be this controller's.
  bool is_holding_key() const { return is_writing_ || owned_revision_ != 0; }

 private:
  void maintain_lease();
  void handle_lease(TimePoint request_time, const Status& status);
  void write_record();
  void handle_key(const RegistryEntry& entry);
  void read_key();
  bool may_acquire() const;
  void reconcile_key();
  void write_key(bool is_acquisition, int64_t expected_revision);

  EventLoop& loop_;
  Registry& registry_;
  ControllerRecord record_;
  Duration time_to_live_;
  /// Only published in the LeaderRecord.
  Duration failure_timeout_;
  bool is_eligible_ = false;
  int64_t lease_id_ = 0;
  /// The lease under which record_ is written, or being written.
  int64_t recorded_lease_id_ = 0;
  TimePoint lease_deadline_;
  /// As far as the watch has shown. nullopt until it has shown anything.
  std::optional<int64_t> key_revision_;
  /// Revision of the key if this controller wrote it, else 0.
  int64_t owned_revision_ = 0;
  bool is_writing_ = false;
  std::unique_ptr<Timer> lease_timer_;
  std::unique_ptr<RegistryWatch> watch_;
  Lifetime lifetime_;
};

}  // namespace walwitness

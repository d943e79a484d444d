#pragma once

#include "postgres/cluster_view.h"
#include "postgres/replication_connection.h"

namespace walwitness::postgres {

/// Stores the standbys' catalog_xmin in kFeedbackSlotName on the primary. A new witness's own slot
/// has none until the standbys have reconnected, and a vacuum would meanwhile remove the catalog
/// rows that their logical slots need. Only a replication connection can set a physical slot's.
class FeedbackSlot {
 public:
  FeedbackSlot(ClusterView& cluster, PqOptions sql_options, PqOptions replication_options);

  /// Call it after `feedback` was relayed to the witness's own slot.
  void handle_tick(TimePoint now, const Feedback& feedback);
  /// Returns true if no standby needs the slot, which PrimaryMonitor then drops.
  bool is_unused() const { return is_unused_; }
  /// Returns an empty string unless the last update failed.
  const std::string& get_problem() const { return problem_; }

 private:
  void read_slot();
  void read_lower_bound();
  void write_slot(bool is_lower);
  void finish_update(const Status& status);

  ClusterView& cluster_;
  const PqOptions sql_options_;
  const PqOptions replication_options_;
  /// Exists during an update.
  std::unique_ptr<ReplicationConnection> connection_;
  TimePoint update_time_;
  /// Both as of the start of the last update.
  uint64_t catalog_xmin_ = 0;
  bool is_complete_ = false;
  bool is_unused_ = false;
  std::string problem_;
};

}  // namespace walwitness::postgres

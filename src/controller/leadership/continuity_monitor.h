#pragma once

#include "controller/reconfiguration/status_collector.h"

namespace walwitness {

/// Adds each new process of the registry's store to ClusterRecord::process_ids: at once while a
/// listed one still runs, and otherwise once log hosts with more than half of the votes have no
/// mark above the stream records. Standbys run it too, since they may use other members.
///
/// The hosts that stored a lost term can have lost their votes or disks. So unless every host that
/// had a vote answers with its marks, each stream stays in ClusterRecord::unconfirmed_streams until
/// its own nodes have answered.
class ContinuityMonitor {
 public:
  /// Streams are confirmed only while `is_leader` is true.
  ContinuityMonitor(const ControlContext& context, ClusterState& cluster, const bool& is_leader);

 private:
  void list_processes();
  void check_continuity(const std::vector<uint64_t>& process_ids);
  void list_marks();
  void compare_marks(const std::vector<RegistryEntry>& entries);
  /// Of the registry, and those that an answering host remembers.
  std::vector<Voter> list_former_voters() const;
  void probe_streams();
  void start_probes();
  void confirm_probed_record(const StreamRecord& record);
  void write_record();
  void schedule_check();

  ControlContext context_;
  ClusterState& cluster_;
  const bool& is_leader_;
  /// The key as it was when the review began, and its next value.
  RegistryEntry entry_;
  ClusterRecord record_;
  bool is_continuous_ = true;
  bool has_enough_votes_ = true;
  /// The hosts that have answered with their marks hold most of the votes of list_former_voters.
  bool has_former_majority_ = false;
  /// Streams whose nodes have answered while the votes did not suffice, and the store's processes
  /// at the last review.
  std::set<std::string> confirmed_streams_;
  std::vector<uint64_t> running_ids_;
  /// Of the log hosts that have answered.
  std::map<std::string, ListMarksResponse> listings_;
  size_t outstanding_count_ = 0;
  std::vector<std::string> unprobed_streams_;
  std::map<std::string, std::unique_ptr<StatusCollector>> probes_;
  std::unique_ptr<Timer> check_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness

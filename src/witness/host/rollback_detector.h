#pragma once

#include "witness/host/mark_store.h"

namespace walwitness {

/// Raises a log host's marks to the stream records that it sees. While a mark supersedes its
/// record, the host's shutdown key reports a rollback, which stops every reconfiguration. Used only
/// on the control loop.
class RollbackDetector {
 public:
  RollbackDetector(EventLoop& loop, Registry& registry, MarkStore& store, std::string host);

  /// `record` is null if the key was deleted.
  void observe_record(const std::string& stream, const StreamRecord* record);
  /// The marks say nothing about the registry of another cluster.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  /// Set while the host belongs to a cluster and the registry names none.
  void set_cluster_id_missing(bool is_missing) { is_cluster_id_missing_ = is_missing; }
  /// Call it after each notification of the watch, the first of which lists every record.
  void schedule_check();

 private:
  void check_marks();
  void check_unless_recovering(Task check);
  void read_cluster_id();
  void read_record(const RegistryMark& known);
  void report_rollback(const std::string& reason);
  void withdraw_report();
  /// Passes the entry on, with revision 0 if the key is missing. An error repeats the check.
  void read_key(const std::string& key, std::function<void(const RegistryEntry&)> on_read);
  void finish_check(Duration delay);

  Registry& registry_;
  MarkStore& store_;
  const std::string host_;
  /// The marks of the records as they were last seen, which can lag behind the registry.
  std::map<std::string, RegistryMark> observed_marks_;
  /// Of kRecoveryKey, as read before the running check.
  int64_t recovery_revision_ = 0;
  bool is_enabled_ = true;
  bool is_cluster_id_missing_ = false;
  bool is_checking_ = false;
  /// The shutdown key may hold a report, also one of an earlier process.
  bool may_have_report_ = true;
  bool has_logged_report_ = false;
  std::unique_ptr<Timer> check_timer_;
  std::unique_ptr<Timer> recheck_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness

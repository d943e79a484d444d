#pragma once

#include "controller/backoff.h"
#include "controller/reconfiguration/notification.h"
#include "controller/stream_update.h"
#include "controller/supervision.h"

namespace walwitness {

/// The work on one stream that needs no new term: it updates addresses, prunes previous witnesses,
/// cancels abandoned replica removals, keeps the database's archive complete, and sends the
/// configuration again to members that seem to lack it.
class StreamMaintenance {
 public:
  explicit StreamMaintenance(Supervision& supervision);

  /// Call it when the active configuration has changed.
  void restart();
  /// `status` is nullptr if the listed witness `host` did not list the stream.
  void handle_report(const StoredStream& stream, const std::string& host,
                     const StreamStatus* status);
  /// Call it if a member's NodeRecord may have changed.
  void mark_addresses_changed() { may_addresses_differ_ = true; }
  bool has_work() const { return may_addresses_differ_; }
  void update_addresses(const StoredStream& stream);
  /// Needs no report, so that it also works while the witness is down.
  void supervise_cluster_manager(const Configuration& active);
  /// Sends the configuration to `nodes`, unless that was done a short while ago.
  void resend_configuration(const Configuration& configuration, const std::vector<Member>& nodes);

 private:
  /// Permits an immediate resend once `node` has connected again.
  void track_connection(const std::string& node, bool is_connected);
  void maintain_archive(const Configuration& active, const StreamStatus& status);
  void cancel_abandoned_removal(const StoredStream& stream);
  void start_edit(const StoredStream& stream, Configuration edited, std::string description);

  Supervision& supervision_;
  bool may_addresses_differ_ = true;
  /// When the witness first reported a prepared removal for the active configuration.
  std::optional<TimePoint> removal_time_;
  /// The nodes that have acknowledged a resend of the active configuration.
  std::set<std::string> configured_nodes_;
  /// Those with a running resend. Another would need a login, and then wait for the node's lock.
  std::set<std::string> awaited_nodes_;
  std::set<std::string> disconnected_nodes_;
  /// Those that have connected again, until they acknowledge a resend.
  std::set<std::string> reconnected_nodes_;
  Backoff edit_backoff_;
  Backoff resend_backoff_;
  ConcurrencyLimit::Permit edit_permit_;
  std::unique_ptr<StreamUpdate> update_;
  std::unique_ptr<Notification> notification_;
  /// When maintain_archive is due. nullopt while it runs, and if the stream has no archive.
  std::optional<TimePoint> archive_time_ = TimePoint{};
  std::string archive_error_;
  Lifetime archive_lifetime_;
  /// When supervise_cluster_manager is due. TimePoint::max() while it runs.
  TimePoint cluster_manager_time_;
  std::string cluster_manager_error_;
  Lifetime configuration_lifetime_;
  Lifetime lifetime_;
};

}  // namespace walwitness

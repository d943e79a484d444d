#include "controller/maintenance/stream_maintenance.h"

#include "base/logging.h"
#include "protocol/database_traits.h"
#include "protocol/log_gap.h"
#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

constexpr Duration kClusterManagerInterval = std::chrono::milliseconds(500);

}  // namespace

StreamMaintenance::StreamMaintenance(Supervision& supervision)
    : supervision_(supervision),
      edit_backoff_(supervision.times.poll_interval, 5 * supervision.times.failure_timeout,
                    supervision.times.failure_timeout),
      resend_backoff_(supervision.times.poll_interval, 30 * supervision.times.failure_timeout,
                      supervision.times.failure_timeout) {}

void StreamMaintenance::restart() {
  may_addresses_differ_ = true;
  removal_time_.reset();
  archive_lifetime_.reset();
  archive_time_ = TimePoint{};
  configured_nodes_.clear();
  awaited_nodes_.clear();
  configuration_lifetime_.reset();
  // Whoever changed the configuration is sending it right now.
  resend_backoff_.reset();
  resend_backoff_.record_event(supervision_.context.loop.get_time());
}

void StreamMaintenance::handle_report(const StoredStream& stream, const std::string& host,
                                      const StreamStatus* status) {
  const Configuration& active = stream.record.active;
  if (!supervision_.may_act || stream.record.pending) return;
  if (!status ||
      std::tie(status->term, status->revision) < std::tie(active.term, active.revision)) {
    return resend_configuration(active, {*find_witness(active, host), active.primary});
  }
  if (host != active.witness.name) {
    if (!status->is_primary_connected) resend_configuration(active, {active.primary});
    return;
  }
  if (can_prune_witnesses(active, *status)) {
    Configuration edited = active;
    edited.previous_witnesses.clear();
    start_edit(stream, std::move(edited), "released the previous witnesses");
  }
  if (is_log_gap_closed(active, *status)) {
    Configuration edited = active;
    kLogGapEndField.clear_value(edited);
    start_edit(stream, std::move(edited), "a replica has resynced past the gap in the log");
  }
  if (status->is_primary_connected) maintain_archive(active, *status);
  if (status->has_prepared_removal) cancel_abandoned_removal(stream);
  const bool stores_configuration = get_database_traits(active).embeds_client_library;
  if (!stores_configuration) track_connection(active.primary.name, status->is_primary_connected);
  std::vector<Member> disconnected_nodes;
  if (!status->is_primary_connected) disconnected_nodes.push_back(active.primary);
  for (const SlotStatus& slot : status->slots) {
    // A cluster manager connects a former primary that has not received the configuration. After a
    // data loss, a replica is usable only once the driver has verified its log. Another database's
    // driver can need the replica's connection for that.
    if (!stores_configuration) track_connection(slot.slot.replica, slot.is_connected);
    const bool is_configured =
        slot.is_connected && !has_external_leader(active) &&
        !reconnected_nodes_.contains(slot.slot.replica) &&
        (!kDataLossLsnField.has_value(active) || configured_nodes_.contains(slot.slot.replica));
    const Member* replica =
        is_configured ? nullptr : find_member(active.replicas, slot.slot.replica);
    if (replica) disconnected_nodes.push_back(*replica);
  }
  if (!disconnected_nodes.empty()) resend_configuration(active, disconnected_nodes);
}

void StreamMaintenance::track_connection(const std::string& node, bool is_connected) {
  if (!is_connected) {
    disconnected_nodes_.insert(node);
  } else if (disconnected_nodes_.erase(node) > 0) {
    reconnected_nodes_.insert(node);
    resend_backoff_.reset();
  }
}

void StreamMaintenance::maintain_archive(const Configuration& active, const StreamStatus& status) {
  const ControlContext& context = supervision_.context;
  if (!archive_time_ || context.loop.get_time() < *archive_time_) return;
  archive_time_.reset();
  auto on_done = [this, name = active.stream](const Result<std::optional<Duration>>& delay) {
    const std::string error = delay ? "" : delay.error().message;
    if (std::exchange(archive_error_, error) != error && !delay) {
      log_warning("stream {}: cannot maintain the archive: {}", name, error);
    }
    if (const auto interval = delay.value_or(supervision_.times.failure_timeout)) {
      archive_time_ = supervision_.context.loop.get_time() + *interval;
    }
  };
  context.nodes.get_driver(active.database)
      .maintain_archive(active, status, archive_lifetime_.guard(on_done));
}

void StreamMaintenance::supervise_cluster_manager(const Configuration& active) {
  const ControlContext& context = supervision_.context;
  if (!supervision_.may_act || !has_external_leader(active) || active.term == Term{} ||
      context.loop.get_time() < cluster_manager_time_) {
    return;
  }
  cluster_manager_time_ = TimePoint::max();
  auto on_done = [this, name = active.stream](const Status& status) {
    const std::string error = status ? "" : status.error().message;
    if (std::exchange(cluster_manager_error_, error) != error && !status) {
      log_warning("stream {}: cannot supervise the cluster manager: {}", name, error);
    }
    cluster_manager_time_ = supervision_.context.loop.get_time() + kClusterManagerInterval;
  };
  context.nodes.get_driver(active.database)
      .supervise_cluster_manager(active, lifetime_.guard(on_done));
}

/// Any new revision ends the preparation, and makes a delayed edit of the command fail.
void StreamMaintenance::cancel_abandoned_removal(const StoredStream& stream) {
  const TimePoint now = supervision_.context.loop.get_time();
  if (!removal_time_) removal_time_ = now;
  if (now - *removal_time_ < 5 * supervision_.times.failure_timeout) return;
  start_edit(stream, stream.record.active, "canceled an unfinished replica removal");
}

void StreamMaintenance::update_addresses(const StoredStream& stream) {
  if (!may_addresses_differ_) return;
  Configuration edited = stream.record.active;
  // An activation stores the registered addresses too.
  may_addresses_differ_ = supervision_.cluster.refresh_addresses(edited) && !stream.record.pending;
  if (may_addresses_differ_) start_edit(stream, std::move(edited), "updated addresses");
}

void StreamMaintenance::resend_configuration(const Configuration& configuration,
                                             const std::vector<Member>& nodes) {
  const ControlContext& context = supervision_.context;
  if (!supervision_.may_act || !resend_backoff_.is_ready(context.loop.get_time())) return;
  const ConcurrencyLimit::Permit permit = supervision_.notification_limit.try_acquire();
  if (!permit) return;
  resend_backoff_.record_event(context.loop.get_time());
  for (const Member& node : nodes) {
    const bool has_lock = get_database_traits(configuration).needs_login;
    if (has_lock && !awaited_nodes_.insert(node.name).second) continue;
    auto on_applied = [this, permit, name = node.name](const Status& status) {
      awaited_nodes_.erase(name);
      if (!status) return log_debug("cannot send a configuration to {}: {}", name, status.error());
      configured_nodes_.insert(name);
      reconnected_nodes_.erase(name);
    };
    context.nodes.apply_configuration(node, configuration, context.options.request_timeout,
                                      configuration_lifetime_.guard(on_applied));
  }
}

void StreamMaintenance::start_edit(const StoredStream& stream, Configuration edited,
                                   std::string description) {
  const ControlContext& context = supervision_.context;
  if (!supervision_.may_act || edit_permit_ || !edit_backoff_.is_ready(context.loop.get_time())) {
    return;
  }
  edit_permit_ = supervision_.edit_limit.try_acquire();
  if (!edit_permit_) return;
  const std::string name = edited.stream;
  auto replace_configuration = [base = stream.record.active,
                                edited = std::move(edited)](Configuration& active) -> Result<bool> {
    // Another configuration, even this edit's own, is reviewed afresh.
    if (!is_same_configuration(active, base)) return false;
    active = edited;
    return true;
  };
  auto on_updated = [this, name, description](const Result<StoredStream>& updated) {
    edit_permit_.reset();
    edit_backoff_.record_event(supervision_.context.loop.get_time());
    if (!updated) return log_debug("stream {}: cannot edit: {}", name, updated.error());
    const Configuration& active = updated->record.active;
    log_info("stream {}: {}; term={} revision={}", name, description, active.term, active.revision);
    ++supervision_.statistics.edit_count;
    supervision_.cluster.store_stream(*updated);
    notification_ = std::make_unique<Notification>(supervision_.context, active, [] {});
  };
  update_ = std::make_unique<StreamUpdate>(
      context, name, stream, make_configuration_edit(name, std::move(replace_configuration)),
      std::move(on_updated), ChangeOrigin{"maintenance"});
}

}  // namespace walwitness

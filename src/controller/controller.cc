#include "controller/controller.h"

#include "base/logging.h"
#include "base/units.h"
#include "controller/detection/host_monitor.h"
#include "controller/detection/stream_supervisor.h"
#include "controller/events/event_recorder.h"
#include "controller/leadership/cluster_record_writer.h"
#include "controller/leadership/connection_keeper.h"
#include "controller/leadership/continuity_monitor.h"
#include "controller/leadership/leader_election.h"
#include "controller/leadership/leader_monitor.h"
#include "controller/maintenance/offload_recorder.h"
#include "controller/readiness/readiness_monitor.h"

namespace walwitness {
namespace {

/// In the order of WorkClass. journal/control-plane.md has the reasons.
SchedulerLimits make_scheduler_limits(size_t max_reconfiguration_count) {
  const size_t min_count = std::min<size_t>(2, max_reconfiguration_count);
  return {{{.total = {0, max_reconfiguration_count},
            .per_machine = {0, Scheduler::kMaxPromotionsPerMachine}},
           // An addition of a witness runs a full check on the machine of a serving primary.
           {.total = {min_count, max_reconfiguration_count}, .per_machine = {2, 8}},
           // Planned moves copy log.
           {.total = {2, 8}, .per_machine = {2, 8}},
           // A full check makes three logins, and starts two clients on the standby. The
           // ReadinessMonitor sets the total maximum.
           {.total = {.min_count = 4}, .per_machine = {1, 4}}}};
}

std::string_view find_activation_cause(const StreamRecord& record) {
  for (size_t index = 0; index < kCauseCount; ++index) {
    const std::string_view name = get_cause_name(static_cast<Cause>(index));
    if (record.activation_cause == name) return name;
  }
  return "";
}

class ControllerImpl final : public Controller {
 public:
  ControllerImpl(EventLoop& loop, Registry& registry, const ControllerOptions& options)
      : loop_(loop),
        options_(options),
        nodes_(loop, options.reconfiguration.driver_factories),
        supervision_{
            .context = {loop, registry, nodes_, options_.reconfiguration},
            .options = options_,
            .times = DetectionTimes(options.failure_timeout),
            .scheduler = Scheduler(loop, make_scheduler_limits(options.max_reconfiguration_count)),
            .probe_limit = ConcurrencyLimit(options.max_request_count),
            .edit_limit = ConcurrencyLimit(options.max_request_count),
            .notification_limit = ConcurrencyLimit(options.max_request_count),
            .get_contact = std::bind_front(&ControllerImpl::get_contact, this),
            .on_suspected =
                [this](const Configuration& active) {
                  if (readiness_monitor_) readiness_monitor_->defer_inspections(active);
                }},
        cluster_(supervision_.cluster),
        election_(loop, registry,
                  {.controller = options.name,
                   .machine_names = options.machine_names,
                   .failure_domain = options.failure_domain},
                  options.lease_time_to_live, options.failure_timeout),
        tick_time_(loop.get_time()),
        tick_timer_(loop.create_timer([this] { handle_tick(); })) {
    // Most failovers then end before their first heartbeat, which every log host would receive.
    options_.reconfiguration.heartbeat_interval = options.reconfiguration.pending_timeout / 2;
    if (options_.reconfiguration.actor.empty()) {
      options_.reconfiguration.actor = "controller:" + options.name;
    }
    options_.reconfiguration.list_stored_events =
        std::bind_front(&EventRecorder::list_stored_events, &event_recorder_);
    registry.start_monitoring();
    // One watch, so that a stream is never seen before the nodes that it names.
    watch_ = registry.watch(kRootKeyPrefix, Registry::Match::kPrefix,
                            [this](const auto& entries) { apply_entries(entries); });
    tick_timer_->start(supervision_.times.tick_interval);
  }

  ControllerStatistics get_statistics() const override {
    ControllerStatistics statistics = supervision_.statistics;
    statistics.is_leader = election_.is_leader();
    statistics.stream_count = supervisors_.size();
    statistics.host_count = monitors_.size();
    statistics.unreachable_host_count = count_silent_hosts(supervision_.times.host_timeout);
    statistics.running_reconfiguration_count = count_reconfigurations();
    statistics.registry = {supervision_.context.registry.get_health(),
                           cluster_.get_rollback_reason()};
    return statistics;
  }

  std::vector<StreamStatistics> list_stream_statistics() const override {
    std::vector<StreamStatistics> streams;
    for (const auto& [name, supervisor] : supervisors_) {
      const StoredStream* stream = cluster_.find_stream(name);
      if (!stream) continue;
      const auto failures = supervision_.failure_counts.find(name);
      const Configuration& active = stream->record.active;
      streams.push_back({name, active.term, find_activation_cause(stream->record),
                         failures == supervision_.failure_counts.end() ? 0 : failures->second,
                         list_counted_witnesses(active).size(), active.witness_count,
                         event_recorder_.get_override_time(name)});
    }
    return streams;
  }

  void stop(Task on_stopped) override {
    on_stopped_ = std::move(on_stopped);
    stop_deadline_ = loop_.get_time() + options_.reconfiguration.request_timeout;
    supervision_.may_act = is_leader_ = false;
    readiness_monitor_.reset();
  }

 private:
  void apply_entries(const std::vector<RegistryEntry>& entries) {
    has_registry_view_ = true;
    bool have_nodes_changed = false;
    for (const RegistryEntry& entry : entries) {
      if (const Status status = cluster_.apply_entry(entry); !status) {
        log_error("ignoring a registry entry: {}", status.error());
      } else if (entry.key.starts_with(kStreamKeyPrefix)) {
        update_supervisor(entry.key.substr(kStreamKeyPrefix.size()));
      } else if (entry.key.starts_with(kNodeKeyPrefix)) {
        have_nodes_changed = true;
        handle_node_change(entry.key.substr(kNodeKeyPrefix.size()));
      }
      event_recorder_.apply_entry(entry);
    }
    if (have_nodes_changed) update_monitors();
    detect_enabled_domains();
    detect_rollback();
  }

  /// The end of a rolling upgrade lets the configurations name their members' domains.
  void detect_enabled_domains() {
    const bool are_enabled = cluster_.are_failure_domains_enabled();
    if (std::exchange(are_domains_enabled_, are_enabled) || !are_enabled) return;
    for (const auto& [name, supervisor] : supervisors_) {
      supervisor->mark_addresses_changed();
      unsettled_streams_.insert(name);
    }
  }

  void detect_rollback() {
    cluster_.set_store_id(supervision_.context.registry.get_store_id());
    const std::string reason = cluster_.get_rollback_reason();
    if (std::exchange(is_rolled_back_, !reason.empty()) == !reason.empty()) return;
    is_rolled_back_ ? log_error("{}", describe_rollback(reason))
                    : log_info("the registry is recovered");
  }

  void update_supervisor(const std::string& name) {
    if (readiness_monitor_) readiness_monitor_->follow_record(name);
    const StoredStream* stream = cluster_.find_stream(name);
    if (stream && !nodes_.has_driver(stream->record.active.database)) {
      log_error("stream {} is not supervised: no driver for its kind of database", name);
      stream = nullptr;
    }
    if (!stream) {
      supervisors_.erase(name);
      supervision_.failure_counts.erase(name);
      return;
    }
    if (!supervisors_.contains(name)) {
      supervisors_[name] = std::make_unique<StreamSupervisor>(supervision_, *stream, [this, name] {
        loop_.defer(lifetime_.guard([this, name] { supervise_stream(name); }));
      });
    }
    unsettled_streams_.insert(name);
  }

  void handle_node_change(const std::string& name) {
    const NodeRecord* node = cluster_.find_node(name);
    if (!node) return;
    const bool is_witness = node->kind == NodeKind::kWitness;
    for (const std::string& stream :
         is_witness ? list_streams_naming(name) : std::vector{node->stream}) {
      if (!supervisors_.contains(stream)) continue;
      supervisors_.at(stream)->mark_addresses_changed();
      unsettled_streams_.insert(stream);
    }
  }

  std::vector<std::string> list_streams_naming(const std::string& host) const {
    std::vector<std::string> names;
    for (const auto& [name, stream] : cluster_.get_streams()) {
      const Configuration& active = stream.record.active;
      if (find_witness(active, host) || find_member(active.previous_witnesses, host)) {
        names.push_back(name);
      }
    }
    return names;
  }

  /// A host that has streams but no NodeRecord is monitored too, and counts as silent.
  void update_monitors() {
    for (const auto& [name, host] : cluster_.get_hosts()) {
      if (!host.node && host.streams.empty()) {
        monitors_.erase(name);
      } else if (!monitors_.contains(name)) {
        monitors_[name] = std::make_unique<HostMonitor>(
            supervision_.context, cluster_, supervision_.times, name,
            std::bind_front(&ControllerImpl::handle_poll, this, name));
      }
    }
  }

  void handle_poll(const std::string& host, TimePoint request_time,
                   const Result<HostStatus>& status) {
    if (is_tick_overdue()) return;
    std::map<std::string_view, const StreamStatus*> reports;
    if (status) {
      for (const StreamStatus& stream : status->streams) reports[stream.stream] = &stream;
      if (readiness_monitor_) readiness_monitor_->record_host_status(*status);
      leader_monitor_.record_status(loop_.get_time(), *status);
      if (supervision_.may_act) offload_recorder_.record_host_status(*status);
      supervision_.disk_monitor.record_status(loop_.get_time(), *status);
    }
    // A review can end a reservation on this host.
    const std::set<std::string> names = cluster_.get_hosts().at(host).streams;
    for (const std::string& name : names) {
      const StoredStream* stream = cluster_.find_stream(name);
      const auto supervisor = supervisors_.find(name);
      if (!stream || supervisor == supervisors_.end()) continue;
      if (!find_witness(stream->record.active, host)) continue;
      if (status) supervisor->second->record_report(*stream, host, request_time, reports[name]);
      if (reports[name]) event_recorder_.record_report(request_time, *reports[name]);
      if (supervisor->second->supervise_stream(*stream)) unsettled_streams_.insert(name);
    }
  }

  void supervise_stream(const std::string& name) {
    const StoredStream* stream = cluster_.find_stream(name);
    const auto supervisor = supervisors_.find(name);
    if (!stream || supervisor == supervisors_.end()) return;
    if (is_tick_overdue() || supervisor->second->supervise_stream(*stream)) {
      unsettled_streams_.insert(name);
    }
  }

  HostContact get_contact(const std::string& host) const {
    const auto monitor = monitors_.find(host);
    return monitor == monitors_.end() ? HostContact{} : monitor->second->get_contact();
  }

  /// After a pause, timeouts fire for answers that arrived in time, and silence means nothing.
  bool is_tick_overdue() const {
    return loop_.get_time() - tick_time_ >= supervision_.times.probe_timeout;
  }

  void handle_tick() {
    if (is_tick_overdue()) restart_observation();
    tick_time_ = loop_.get_time();
    tick_timer_->start(supervision_.times.tick_interval);
    supervision_.first_contact_count = 0;
    detect_rollback();
    update_leadership();
    if (supervision_.may_act) cluster_record_writer_.update_record();
    if (!is_leader_ && !stop_deadline_) {
      connection_keeper_.handle_tick(supervision_.times.tick_interval);
    }
    for (const auto& [name, monitor] : monitors_) {
      monitor->handle_tick(
          {.leadership = election_.get_own_leadership(),
           .should_test_disk =
               is_leader_ && supervision_.disk_monitor.should_test_disk(name, tick_time_)});
      if (!monitor->get_contact().is_suspected) continue;
      const std::set<std::string>& streams = cluster_.get_hosts().at(name).streams;
      unsettled_streams_.insert(streams.begin(), streams.end());
    }
    supervise_unsettled_streams();
    if (!is_rolled_back_) {
      event_recorder_.write_events(
          {is_leader_, supervision_.scheduler.count_running(WorkClass::kFailover) > 0});
    }
    if (on_stopped_ && (!election_.is_holding_key() || loop_.get_time() >= *stop_deadline_)) {
      std::exchange(on_stopped_, {})();
    }
  }

  /// Starts at a random stream, so that none is always the last to ask for a limited resource.
  void supervise_unsettled_streams() {
    if (unsettled_streams_.empty()) return;
    std::vector<std::string> names(unsettled_streams_.begin(), unsettled_streams_.end());
    unsettled_streams_.clear();
    std::ranges::rotate(names, names.begin() + loop_.generate_random() % names.size());
    for (const std::string& name : names) supervise_stream(name);
  }

  void restart_observation() {
    log_warning("the controller did not run for {}; discarding its observations",
                format_duration(loop_.get_time() - tick_time_));
    for (const auto& [name, monitor] : monitors_) monitor->restart_observation();
    for (const auto& [name, supervisor] : supervisors_) {
      if (const StoredStream* stream = cluster_.find_stream(name)) {
        supervisor->restart_observation(*stream);
      }
    }
  }

  void update_leadership() {
    // A controller that reaches the registry but no log host would only block the standbys.
    const bool is_cut_off =
        !monitors_.empty() &&
        count_silent_hosts(2 * supervision_.times.host_timeout) == monitors_.size();
    const bool is_finished = stop_deadline_ && count_reconfigurations() == 0;
    election_.set_eligible(has_registry_view_ && !is_cut_off && !is_finished);
    if (leader_monitor_.is_leader_lost(election_.get_leadership(), cluster_.list_voters(),
                                       loop_.get_time())) {
      election_.replace_leader();
    }
    const bool is_leader = election_.is_leader() && !stop_deadline_;
    supervision_.may_act = is_leader && !is_rolled_back_;
    if (std::exchange(is_leader_, is_leader) == is_leader) return;
    supervision_.statistics.leadership_count += is_leader;
    readiness_monitor_.reset();
    if (is_leader) {
      readiness_monitor_.emplace(supervision_.context, cluster_, options_, supervision_.scheduler);
    }
    log_info("controller {} is {}", options_.name, is_leader ? "the leader" : "a standby");
  }

  size_t count_reconfigurations() const {
    const Scheduler& scheduler = supervision_.scheduler;
    return scheduler.count_running(WorkClass::kFailover) +
           scheduler.count_running(WorkClass::kRepair) +
           scheduler.count_running(WorkClass::kPlanned);
  }

  size_t count_silent_hosts(Duration min_silence) const {
    return std::ranges::count_if(monitors_, [&](const auto& entry) {
      return entry.second->get_contact().silence >= min_silence;
    });
  }

  EventLoop& loop_;
  ControllerOptions options_;
  NodeClient nodes_;
  Supervision supervision_;
  ClusterState& cluster_;
  LeaderElection election_;
  ClusterRecordWriter cluster_record_writer_{supervision_.context, cluster_};
  ContinuityMonitor continuity_monitor_{supervision_.context, cluster_, supervision_.may_act};
  EventRecorder event_recorder_{supervision_.context, cluster_};
  OffloadRecorder offload_recorder_{supervision_.context, cluster_,
                                    options_.offload_record_interval};
  ConnectionKeeper connection_keeper_{supervision_.context, cluster_};
  LeaderMonitor leader_monitor_{supervision_.times};
  std::map<std::string, std::unique_ptr<HostMonitor>> monitors_;
  std::map<std::string, std::unique_ptr<StreamSupervisor>> supervisors_;
  std::optional<ReadinessMonitor> readiness_monitor_;
  /// Reviewed at every tick. The others are reviewed only when their host answers a poll.
  std::set<std::string> unsettled_streams_;
  bool has_registry_view_ = false;
  bool is_leader_ = false;
  bool is_rolled_back_ = false;
  bool are_domains_enabled_ = true;
  TimePoint tick_time_;
  std::optional<TimePoint> stop_deadline_;
  Task on_stopped_;
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<RegistryWatch> watch_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Controller> create_controller(EventLoop& loop, Registry& registry,
                                              const ControllerOptions& options) {
  return std::make_unique<ControllerImpl>(loop, registry, options);
}

}  // namespace walwitness

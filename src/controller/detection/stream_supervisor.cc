#include "controller/detection/stream_supervisor.h"

#include "base/logging.h"
#include "controller/detection/recovery_policy.h"
#include "controller/maintenance/witness_rules.h"
#include "controller/placement/placement.h"
#include "protocol/colocation.h"
#include "protocol/database_traits.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

/// After this many terms in a row in which a running primary did not commit, the fault is its own.
constexpr int kMaxIneffectiveTermCount = 3;
/// A command that has written a new stream still has to read the registry and place it.
constexpr int kUnclaimedTimeoutFactor = 5;
/// The running failovers from which on ReconfigurationRequest::is_mass_failover is set.
constexpr size_t kMassFailoverCount = 16;

bool keeps_running_primary(std::optional<Cause> cause) {
  return cause == Cause::kLinkFailed || cause == Cause::kNotServing;
}

bool is_primary_lost(const Diagnosis& diagnosis) {
  return diagnosis.cause == Cause::kPrimaryFailed && !diagnosis.is_primary_running;
}

/// Returns an empty string if the reads of every witness complete.
std::string find_witness_with_hung_reads(const ClusterState& cluster, const Configuration& active) {
  for (const Member& witness : list_witnesses(active)) {
    if (cluster.get_hosts().at(witness.name).streams_with_hung_reads.contains(active.stream)) {
      return witness.name;
    }
  }
  return "";
}

WorkClass classify_work(const ReconfigurationRequest& request) {
  // A controller promotes on request only after a cluster manager's election.
  if (is_planned(request.cause) && request.cause != Cause::kPromote) return WorkClass::kPlanned;
  return request.changes_witnesses ? WorkClass::kRepair : WorkClass::kFailover;
}

/// Returns the addresses of the database nodes, one of which will do most of the work.
std::vector<std::string> list_loaded_addresses(const Configuration& active, Cause cause) {
  if (cause != Cause::kPrimaryFailed && cause != Cause::kPrimaryStalled &&
      cause != Cause::kPromote) {
    return {active.primary.address};
  }
  std::vector<std::string> addresses;
  std::ranges::transform(active.replicas, std::back_inserter(addresses), &Member::address);
  return addresses;
}

void count_result(CauseStatistics& statistics, const ReconfigurationResult& result) {
  if (result.configuration) {
    ++statistics.activated_count;
    statistics.duration_microseconds.record(result.duration / std::chrono::microseconds(1));
  } else if (result.configuration.error().code == ErrorCode::kConflict) {
    ++statistics.superseded_count;
  } else {
    ++(result.attempt_id == 0 ? statistics.refused_count : statistics.failed_count);
  }
}

}  // namespace

StreamSupervisor::StreamSupervisor(Supervision& supervision, const StoredStream& stream,
                                   std::function<void()> request_check)
    : supervision_(supervision),
      request_check_(std::move(request_check)),
      detector_(supervision.times, stream.record.active, get_time()),
      witness_policy_(supervision),
      maintenance_(supervision),
      asynchrony_tracker_(supervision),
      logged_term_(stream.record.active.term),
      flapping_backoff_(supervision.times.failure_timeout, 30 * supervision.times.failure_timeout,
                        5 * supervision.times.failure_timeout),
      failover_backoff_(flapping_backoff_),
      retry_backoff_(supervision.times.tick_interval, 2 * supervision.times.failure_timeout,
                     supervision.times.failure_timeout),
      placement_backoff_(5 * supervision.times.failure_timeout,
                         300 * supervision.times.failure_timeout,
                         60 * supervision.times.failure_timeout) {
  follow_record(stream);
}

void StreamSupervisor::follow_record(const StoredStream& stream) {
  if (std::exchange(record_revision_, stream.revision) == stream.revision) return;
  record_time_ = get_time();
  const Configuration& active = stream.record.active;
  if (reconfiguration_ && stream.record.pending) {
    const Member* candidate = find_member(active.replicas, stream.record.pending->primary);
    if (candidate) ticket_->assign_machine(candidate->address);
  }
  const auto previous = std::exchange(configuration_version_, {active.term, active.revision});
  if (previous != configuration_version_) maintenance_.restart();
  witness_policy_.follow_record(stream.record, get_time());
  const Member& leading = get_leading_witness(active);
  if (std::exchange(leading_witness_, leading).added_revision != leading.added_revision) {
    detector_ = FailureDetector(supervision_.times, active, get_time());
  }
  if (previous.first == active.term) return;
  if (previous.first != Term{}) setup_deadline_ = get_time() + supervision_.times.setup_timeout;
  restart_observation(stream);
  if (previous.first != Term{}) {
    supervision_.term_starts.record_start(active, get_time());
    other_term_count_ = 0;
  }
  update_setup_load(active);
  retry_backoff_.reset();
  placement_backoff_.restart(get_time());
  last_blocking_reason_.clear();
}

void StreamSupervisor::update_setup_load(const Configuration& active) {
  if (!other_term_count_) return;
  TermStarts& starts = supervision_.term_starts;
  other_term_count_ = std::max(*other_term_count_, starts.count_other_starts(active, get_time()));
  detector_.mark_term_new(*other_term_count_,
                          starts.is_machine_answering(active.primary, get_time()));
}

TimePoint& StreamSupervisor::get_late_answer_time(const Member& primary) {
  return supervision_.late_answer_times[std::string(get_machine_name(primary.address))];
}

void StreamSupervisor::restart_observation(const StoredStream& stream) {
  detector_ = FailureDetector(supervision_.times, stream.record.active, get_time());
  witness_policy_.restart_observation(stream.record, get_time());
  record_time_ = get_time();
  probe_lifetime_.reset();
  probe_permit_.reset();
}

void StreamSupervisor::record_report(const StoredStream& stream, const std::string& host,
                                     TimePoint request_time, const StreamStatus* status) {
  follow_record(stream);
  witness_policy_.get_monitor().record_report(stream.record.active, host, request_time, status);
  if (host == leading_witness_.name) {
    detector_.record_report(request_time, status);
    if (const std::optional<TimePoint> time = detector_.get_late_answer_time()) {
      TimePoint& machine_time = get_late_answer_time(stream.record.active.primary);
      machine_time = std::max(machine_time, *time);
    }
  }
  if (status && status->is_primary_connected &&
      status->primary_silence < supervision_.times.failure_timeout) {
    supervision_.term_starts.record_answer(stream.record.active, request_time);
    if (status->term == stream.record.active.term && host == leading_witness_.name) {
      supervision_.term_starts.record_setup_end(stream.record.active.stream);
      other_term_count_.reset();
    }
  }
  asynchrony_tracker_.record_report(stream.record.active, host, status);
  if (reconfiguration_ || request_time < record_time_) return;
  maintenance_.handle_report(stream, host, status);
}

bool StreamSupervisor::supervise_stream(const StoredStream& stream) {
  is_ticket_requested_ = false;
  const bool is_unsettled = act_on_observations(stream);
  if (!reconfiguration_ && !is_ticket_requested_) ticket_.reset();
  return is_unsettled;
}

bool StreamSupervisor::act_on_observations(const StoredStream& stream) {
  follow_record(stream);
  maintenance_.supervise_cluster_manager(stream.record.active);
  // Also during a reconfiguration, since waiting commits are why an operator overrides the module.
  if (get_database_traits(stream.record.active).can_be_asynchronous && supervision_.may_act &&
      stream.record.active.term != Term{} && !probe_permit_ &&
      (detector_.is_routine_probe_due(get_time()) || asynchrony_tracker_.is_probe_due())) {
    is_primary_contacted_ = is_primary_contacted_ || ++supervision_.first_contact_count <=
                                                         DatabaseDriver::kMaxFirstContactCount;
    if (is_primary_contacted_) probe_primary(stream.record.active);
  }
  is_primary_contacted_ &= supervision_.may_act;
  if (reconfiguration_ && reconfiguration_->may_claim_term()) return false;
  log_activation(stream.record);
  if (stream.record.pending || stream.record.active.term == Term{}) {
    replace_abandoned_claim(stream);
    return true;
  }
  if (handle_promotion_requests(stream)) return true;
  maintenance_.update_addresses(stream);
  const HostContact host = supervision_.get_contact(leading_witness_.name);
  const bool is_suspected = detector_.is_suspected(host);
  if (is_suspected) handle_failures(stream, host);
  if (reconfiguration_ && reconfiguration_->may_claim_term()) return true;
  if (maintain_witnesses(stream) || is_suspected) return true;
  are_replicas_contacted_ = false;
  if (get_time() - record_time_ > 5 * supervision_.times.failure_timeout)
    ineffective_term_count_ = 0;
  replace_slow_witness(stream);
  if (!reconfiguration_) improve_placement(stream);
  if (!reconfiguration_) balance_load(stream);
  return maintenance_.has_work();
}

void StreamSupervisor::log_activation(const StreamRecord& record) {
  const Configuration& active = record.active;
  if (active.term <= logged_term_) return;
  logged_term_ = active.term;
  log_info("stream {}: observed term={} primary={} log_host={} start_lsn={} {}", active.stream,
           active.term, active.primary.name, active.witness.name,
           format_position(active.database, active.history.back().start_lsn),
           record.activation_summary);
}

void StreamSupervisor::replace_abandoned_claim(const StoredStream& stream) {
  const StreamRecord& record = stream.record;
  const bool is_unclaimed = record.active.term == Term{} && record.creation_revision == 0;
  const Duration timeout =
      supervision_.context.options.pending_timeout * (is_unclaimed ? kUnclaimedTimeoutFactor : 1);
  const bool is_own = record.pending && record.pending->attempt_id == own_attempt_id_;
  if (is_own || get_time() - record_time_ >= timeout) {
    if (!handle_promotion_requests(stream)) start_reconfiguration(stream, {Cause::kUnfinished});
    return;
  }
  // Another process renews its claim while it waits for a primary that has failed meanwhile.
  if (record.active.term == Term{} || record.pending->primary != record.active.primary.name) {
    return;
  }
  const HostContact host = supervision_.get_contact(leading_witness_.name);
  const Diagnosis diagnosis = detector_.diagnose(get_time(), host);
  if (diagnosis.cause == Cause::kPrimaryFailed && !diagnosis.is_primary_running) {
    start_reconfiguration(stream, diagnosis);
  }
  if (!reconfiguration_ && !probe_permit_ && detector_.is_probe_due(get_time(), host)) {
    probe_primary(record.active);
  }
}

/// The attempt checks that the cluster manager has elected the node.
bool StreamSupervisor::handle_promotion_requests(const StoredStream& stream) {
  const Configuration& active = stream.record.active;
  if (!supervision_.may_act || !has_external_leader(active)) return false;
  for (const Member& node : list_database_nodes(active)) {
    const NodeRecord* record = supervision_.cluster.find_node(node.name);
    if (!record || !record->promotion_request) continue;
    const PromotionRequest request = *record->promotion_request;
    if (request.term != active.term || request.id == promotion_request_ids_[node.name]) continue;
    run_request(stream, {Cause::kPromote},
                {.cause = Cause::kPromote, .assignments = {{node.name, ""}}, .may_place = true});
    if (!reconfiguration_) return false;
    promotion_request_ids_[node.name] = request.id;
    return true;
  }
  return false;
}

void StreamSupervisor::handle_failures(const StoredStream& stream, HostContact host) {
  const Configuration& active = stream.record.active;
  update_setup_load(active);
  detector_.record_late_neighbor(get_late_answer_time(active.primary));
  const bool is_committing =
      witness_policy_.get_monitor().has_healthy_witness(get_time(), leading_witness_.name);
  Diagnosis diagnosis = is_committing ? Diagnosis{} : detector_.diagnose(get_time(), host);
  if (keeps_running_primary(diagnosis.cause) &&
      ineffective_term_count_ == kMaxIneffectiveTermCount && !has_external_leader(active)) {
    diagnosis.cause = Cause::kPrimaryFailed;
    diagnosis.is_primary_running = true;
  }
  if (diagnosis.cause) {
    start_reconfiguration(stream, diagnosis);
  } else if (!diagnosis.blocking_reason.empty()) {
    report_blocking_reason(active.stream,
                           fmt::format("cannot be reconfigured: {}", diagnosis.blocking_reason));
  }
  if (reconfiguration_ && reconfiguration_->may_claim_term()) return;
  if (!probe_permit_ && detector_.is_probe_due(get_time(), host)) probe_primary(active);
  contact_replicas(active);
  if (host.is_suspected && detector_.is_primary_behind()) {
    maintenance_.resend_configuration(active, {active.primary});
  }
}

bool StreamSupervisor::maintain_witnesses(const StoredStream& stream) {
  if (!supervision_.may_act) return false;
  if (witness_policy_.is_change_stuck() && !reconfiguration_) {
    start_reconfiguration(stream, {Cause::kUnfinished});
    if (reconfiguration_) return true;
  }
  WitnessPolicy::Decision decision =
      witness_policy_.decide(stream.record, get_time(), reconfiguration_ != nullptr);
  if (!decision.blocking_reason.empty()) {
    report_blocking_reason(stream.record.active.stream, decision.blocking_reason);
  }
  if (decision.request) {
    const Cause cause = decision.request->cause;
    if (cause == Cause::kLinkFailed || cause == Cause::kWitnessSlow) {
      avoid_node(decision.request->removed_witness);
    }
    start_witness_change(stream, std::move(*decision.request));
  }
  return reconfiguration_ || decision.is_waiting;
}

/// Replaces a slow witness like a silent one, so that no step waits for its disk.
void StreamSupervisor::replace_slow_witness(const StoredStream& stream) {
  const Configuration& active = stream.record.active;
  if (!supervision_.may_act || !supervision_.options.is_auto_failover_enabled ||
      !active.mirrors.empty() || !placement_backoff_.is_ready(get_time())) {
    return;
  }
  const std::optional<std::string> target =
      supervision_.disk_monitor.choose_faster_host(active, list_avoided_nodes(), get_time());
  if (!target) return;
  ClusterState& cluster = supervision_.cluster;
  const bool is_zone_kept = cluster.get_zone(*target) == cluster.get_zone(active.witness.name);
  ReconfigurationRequest request{
      .cause = Cause::kWitnessSlow,
      .assignments = {{active.primary.name, *target}},
      .is_foreign_zone_intended = is_zone_kept && !stream.record.is_placement_temporary};
  request.unreachable_nodes = {active.witness.name};
  run_request(stream, {Cause::kWitnessSlow}, std::move(request));
  // The host's other streams choose before this attempt has probed its nodes.
  if (reconfiguration_) cluster.reserve_host(active.stream, *target);
}

void StreamSupervisor::improve_placement(const StoredStream& stream) {
  if (!supervision_.may_act || !supervision_.options.is_auto_failover_enabled ||
      !placement_backoff_.is_ready(get_time())) {
    return;
  }
  const ClusterState& cluster = supervision_.cluster;
  const Configuration& active = stream.record.active;
  const std::string hung_witness = find_witness_with_hung_reads(cluster, active);
  // With such a witness, the primary's failure would stop the stream, so any zone is better.
  const std::string unsafe_witness =
      hung_witness.empty() ? find_colocated_witness(cluster, active) : hung_witness;
  ReconfigurationRequest request{
      .cause = hung_witness.empty() ? Cause::kReturnToZone : Cause::kMove,
      .assignments = {{active.primary.name, ""}},
      .may_place = true,
      .avoided_nodes = list_avoided_nodes(),
      .removed_witness =
          unsafe_witness.empty() ? find_misplaced_witness(cluster, stream.record) : unsafe_witness};
  if (request.removed_witness.empty()) return;
  // Only a witness that one machine's failure would lose may move into the primary's failure
  // domain.
  const Member primary = locate_node(cluster, active.primary.name);
  const Member removed = locate_node(cluster, request.removed_witness);
  if (hung_witness.empty() && !are_on_same_machine(primary.address, removed.address)) {
    request.excluded_nodes = list_colocated_hosts(cluster, primary.name);
  }
  request.excluded_nodes.insert(removed.name);
  const Result<std::string> host = choose_joining_host(request, active, cluster);
  const bool is_usable = host && !cluster.get_hosts().at(*host).has_hung_reads;
  const bool is_better = is_usable &&
                         cluster.get_zone(*host) == cluster.get_zone(active.primary.name) &&
                         !cluster.get_hosts().at(*host).is_unstable;
  if (is_better || (is_usable && !unsafe_witness.empty())) {
    start_witness_change(stream, std::move(request));
  } else if (is_only_colocated_witness(cluster, active, removed.name)) {
    start_witness_change(stream, {.cause = Cause::kReturnToZone, .removed_witness = removed.name});
  } else {
    placement_backoff_.restart(get_time());
  }
}

void StreamSupervisor::balance_load(const StoredStream& stream) {
  if (!supervision_.may_act || !supervision_.options.is_auto_failover_enabled) return;
  const Configuration& active = stream.record.active;
  for (const Member& witness : list_witnesses(active)) {
    const std::optional<std::string> target = supervision_.load_balancer.choose_target_host(
        supervision_.cluster, active, witness.name, get_time());
    if (!target) continue;
    return start_witness_change(stream,
                                {.cause = Cause::kOverload,
                                 .assignments = {{active.primary.name, *target}},
                                 .is_foreign_zone_intended = !stream.record.is_placement_temporary,
                                 .removed_witness = witness.name});
  }
}

void StreamSupervisor::start_witness_change(const StoredStream& stream,
                                            ReconfigurationRequest request) {
  request.changes_witnesses = true;
  request.avoided_nodes = list_avoided_nodes();
  request.unreachable_nodes = list_silent_witnesses(stream.record.active);
  const Diagnosis diagnosis{request.cause};
  run_request(stream, diagnosis, std::move(request));
}

void StreamSupervisor::probe_primary(const Configuration& active) {
  // The logins of standby controllers would slow a machine that is promoting many nodes.
  if (!supervision_.may_act && get_time() < setup_deadline_) return;
  probe_permit_ = supervision_.probe_limit.try_acquire();
  if (!probe_permit_) return;
  NodeClient& nodes = supervision_.context.nodes;
  const Duration timeout = detector_.get_probe_timeout();
  auto on_status = [this, request_time = get_time(), active,
                    track_result = asynchrony_tracker_.begin_probe(active)](
                       const Result<DatabaseStatus>& status) {
    probe_permit_.reset();
    if (status) {
      track_result(*status);
      supervision_.term_starts.record_answer(active, get_time());
    }
    detector_.record_probe(request_time, status);
    request_check_();
  };
  nodes.get_database_status(active, active.primary, timeout, probe_lifetime_.guard(on_status));
}

/// Opens the connections that a reconfiguration will need, while the timeout is still running.
void StreamSupervisor::contact_replicas(const Configuration& active) {
  if (!supervision_.may_act || std::exchange(are_replicas_contacted_, true)) return;
  supervision_.on_suspected(active);
  for (const Member& replica : active.replicas) {
    supervision_.context.nodes.get_database_status(
        active, replica, supervision_.times.probe_timeout, [](const Result<DatabaseStatus>&) {});
  }
}

void StreamSupervisor::start_reconfiguration(const StoredStream& stream, Diagnosis diagnosis) {
  const Backoff& backoff = is_primary_lost(diagnosis) ? failover_backoff_ : flapping_backoff_;
  if (!supervision_.may_act || !retry_backoff_.is_ready(get_time()) ||
      (diagnosis.is_inferred && !backoff.is_ready(get_time()))) {
    return;
  }
  const Configuration& active = stream.record.active;
  const Cause cause = *diagnosis.cause;
  std::optional<ReconfigurationRequest> request =
      make_recovery_request(stream.record, cause, supervision_.options.is_auto_failover_enabled);
  if (!request) {
    return report_blocking_reason(
        active.stream,
        fmt::format("cause={} is left to the {}", get_cause_name(cause),
                    has_external_leader(active) ? "cluster manager or the operator" : "operator"));
  }
  // A blocked change of witnesses or claim is no failure of the primary, which may only be busy.
  const std::optional<PendingConfiguration>& pending = stream.record.pending;
  if (cause == Cause::kUnfinished && (!pending || (pending->primary == active.primary.name &&
                                                   detector_.is_primary_heard(get_time())))) {
    request->may_promote = false;
  }
  request->is_primary_running = diagnosis.is_primary_running;
  request->avoided_nodes = list_avoided_nodes();
  request->unreachable_nodes = list_silent_witnesses(active);
  if (cause == Cause::kPrimaryFailed && detector_.is_primary_unreachable()) {
    request->unreachable_nodes.insert(active.primary.name);
  }
  run_request(stream, diagnosis, std::move(*request));
}

void StreamSupervisor::run_request(const StoredStream& stream, Diagnosis diagnosis,
                                   ReconfigurationRequest request) {
  const Configuration& active = stream.record.active;
  if (reconfiguration_) {
    witness_policy_.record_interruption(get_time());
    // A change of witnesses can be resumed from the record.
    reconfiguration_.reset();
    ticket_.reset();
  }
  const WorkClass work_class = classify_work(request);
  // One review can make several requests, and the first is the most urgent.
  if (std::exchange(is_ticket_requested_, true) && ticket_ && ticket_->get_class() <= work_class) {
    return;
  }
  witness_policy_.record_start(request);
  if (!ticket_ || ticket_->get_class() != work_class) {
    ticket_ = supervision_.scheduler.request_ticket_for_any(
        work_class, list_loaded_addresses(active, request.cause), request_check_);
  }
  if (!ticket_->is_granted()) return;
  for (const Member& replica : active.replicas) {
    if (ticket_->should_avoid(replica.address)) request.busy_nodes.insert(replica.name);
  }
  request.is_mass_failover =
      supervision_.scheduler.count_running(WorkClass::kFailover) >= kMassFailoverCount;

  reconfiguration_ = std::make_unique<Reconfiguration>(
      supervision_.context, supervision_.cluster, stream, std::move(request),
      [name = active.stream](const std::string& line) { log_info("stream {}: {}", name, line); },
      [this, diagnosis, active](ReconfigurationResult result) {
        handle_result(diagnosis, active, std::move(result));
      });
}

void StreamSupervisor::handle_result(Diagnosis diagnosis, const Configuration& base,
                                     ReconfigurationResult result) {
  const Cause cause = *diagnosis.cause;
  count_result(supervision_.statistics.reconfigurations[cause], result);
  if (!result.configuration && result.configuration.error().code != ErrorCode::kConflict) {
    ++supervision_.failure_counts[base.stream];
  }
  witness_policy_.record_result(result, get_time());
  if (result.attempt_id != 0) own_attempt_id_ = result.attempt_id;
  for (const std::string& node : result.failed_nodes) avoid_node(node);
  if (cause == Cause::kReturnToZone || cause == Cause::kMove ||
      (cause == Cause::kWitnessSlow && reconfiguration_->may_claim_term())) {
    placement_backoff_.record_event(get_time());
  }
  if (diagnosis.is_inferred && result.attempt_id != 0) {
    flapping_backoff_.record_event(get_time());
    if (is_primary_lost(diagnosis)) failover_backoff_.record_event(get_time());
  }
  if (result.configuration) {
    log_info("{}", result.summary);
    logged_term_ = result.configuration->term;
    const bool is_promotion = result.configuration->primary.name != base.primary.name;
    if (is_promotion) avoid_node(base.primary.name);
    if (result.attempt_id != 0) {
      if (cause == Cause::kLinkFailed && !is_promotion) avoid_node(get_leading_witness(base).name);
      ineffective_term_count_ =
          keeps_running_primary(cause) && !is_promotion ? ineffective_term_count_ + 1 : 0;
    }
  } else {
    if (reconfiguration_->may_claim_term()) retry_backoff_.record_event(get_time());
    if (ineffective_term_count_ == kMaxIneffectiveTermCount) ineffective_term_count_ = 0;
    if (result.attempt_id != 0) {
      log_warning("{}", result.summary);
    } else if (result.configuration.error().code != ErrorCode::kConflict ||
               reconfiguration_->may_claim_term()) {
      report_blocking_reason(base.stream,
                             fmt::format("cause={} cannot be repaired: {}", get_cause_name(cause),
                                         result.configuration.error().message));
    }
  }
  reconfiguration_.reset();
  ticket_.reset();
  request_check_();
}

std::set<std::string> StreamSupervisor::list_avoided_nodes() const {
  std::set<std::string> names;
  for (const auto& [name, backoff] : avoided_nodes_) {
    if (!backoff.is_ready(get_time())) names.insert(name);
  }
  return names;
}

std::set<std::string> StreamSupervisor::list_silent_witnesses(const Configuration& active) const {
  std::set<std::string> names;
  for (const Member& witness : list_witnesses(active)) {
    if (supervision_.get_contact(witness.name).silence >= supervision_.times.host_timeout) {
      names.insert(witness.name);
    }
  }
  return names;
}

void StreamSupervisor::avoid_node(const std::string& name) {
  const Duration unit = supervision_.times.failure_timeout;
  avoided_nodes_.try_emplace(name, 30 * unit, 600 * unit, 120 * unit)
      .first->second.record_event(get_time());
}

void StreamSupervisor::report_blocking_reason(const std::string& stream,
                                              const std::string& message) {
  const bool is_recent =
      !last_blocking_reason_.empty() &&
      get_time() - last_blocking_reason_time_ < 10 * supervision_.times.failure_timeout;
  if (!supervision_.may_act || message == last_blocking_reason_ || is_recent) return;
  last_blocking_reason_ = message;
  last_blocking_reason_time_ = get_time();
  log_warning("stream {}: {}", stream, message);
}

}  // namespace walwitness

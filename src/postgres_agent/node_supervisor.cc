#include "postgres_agent/node_supervisor.h"

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "io/local_files.h"
#include "operator/command.h"
#include "postgres/module_protocol.h"
#include "postgres_control/archive/archive_barrier.h"
#include "postgres_control/node/backup_requests.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/readiness/failover_slots.h"
#include "postgres_control/rejoin/wal_completion.h"
#include "protocol/protection.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;
using std::chrono::seconds;

constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
/// For a server that reports a connection to the witness, which spares the registry.
constexpr Duration kStreamCheckInterval = seconds(10);
constexpr Duration kBarrierCheckInterval = seconds(5);
/// A server that has run for this long did not fail because of its data.
constexpr Duration kStableInterval = seconds(30);
constexpr Duration kStallTimeout = seconds(15);
constexpr Duration kStartTimeout = seconds(5);
constexpr Duration kWitnessStartTimeout = seconds(30);
constexpr Duration kLocalQueryTimeout = seconds(2);
/// The example haproxy.cfg leaves a primary after three failed checks. These take up to 4.5 s if
/// the server hangs, and 1.5 s if it is stopped.
constexpr Duration kMaxRoutingDuration = seconds(5);
constexpr Duration kStoppedRoutingDuration = seconds(2);

constexpr std::string_view kConnectionQuery = R"(
SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')
  OR EXISTS (SELECT FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')))";

constexpr std::string_view kTemporaryCopyQuery = R"(
SELECT string_agg(slot_name, ',' ORDER BY slot_name) FROM pg_replication_slots
WHERE synced AND temporary)";

}  // namespace

NodeSupervisor::NodeSupervisor(ClusterClient& client, RejoinRequest request,
                               const std::atomic<TimePoint>& primary_time)
    : client_(client),
      request_(std::move(request)),
      primary_time_(primary_time),
      directory_(make_data_directory(request_)),
      repair_marker_(directory_.get_sibling(".agent")),
      blocked_standby_(client, directory_, request_.node),
      publisher_(client, request_.node),
      backoff_(seconds(1), std::chrono::minutes(5), seconds(10)) {}

void NodeSupervisor::supervise_node() {
  try {
    observe_and_repair();
  } catch (const filesystem::filesystem_error& error) {
    set_progress(error.what());
  }
  publisher_.publish_progress(progress_);
  client_.sleep_for(kCheckInterval);
}

void NodeSupervisor::observe_and_repair() {
  if (is_rejoin_running(directory_)) {
    // Otherwise the node would stay stopped for up to 5 minutes after 'rejoin --no-start'.
    backoff_.reset();
    return set_progress("an operator's rejoin is running");
  }
  if (const Status status = blocked_standby_.restore_signal_file(); !status) {
    return set_progress(status.error().message);
  }
  // A promotion removes this file after its activation, so the file is read before the registry.
  NodeObservation node{observe_server(), directory_.has_file("standby.signal")};
  if (lock_file_ && lock_file_->phase == LockFile::Phase::kReady) {
    filesystem::remove(repair_marker_);
    if (!node.is_standby && get_time() >= next_barrier_check_time_) {
      next_barrier_check_time_ = get_time() + kBarrierCheckInterval;
      remove_expired_barriers(directory_.get_path() / "pg_wal");
      if (const Status status = answer_backups(); !status) {
        log_warning("node {}: cannot let a base backup end: {}", request_.node, status.error());
      }
    }
    if (!ready_time_) ready_time_ = get_time();
    if (get_time() - *ready_time_ >= kStableInterval) {
      start_count_ = 0;
      has_replaced_data_ = false;
    }
    if (progress_.empty() && !stall_time_ && get_time() < next_stream_check_time_ &&
        is_serving_locally()) {
      start_count_ = 0;
      return;
    }
  } else {
    ready_time_.reset();
  }
  if (node.server == ServerState::kStopping && directory_.is_demoted()) {
    const Status status = directory_.stop_server();
    return set_progress(status ? "" : status.error().message);
  }
  // A controller stops a diverged standby with a fast shutdown, as an operator would.
  if (node.server == ServerState::kShutDown &&
      directory_.read_setting("primary_slot_name").value_or("") == kDivergedSlotName) {
    node.server = ServerState::kStopped;
    node.defect = "a controller has stopped it as diverged";
  }
  if (!lock_file_ && node.server != ServerState::kNoData && directory_.is_demoted()) {
    node.server = ServerState::kStopped;
    // After a failed rejoin the server starts as it is.
    if (progress_.empty()) node.defect = "a switchover has stopped it";
  }
  node.start_count = start_count_;
  node.has_replaced_data = has_replaced_data_;
  observe_stream(node);

  const RepairAction action = choose_repair(node);
  // A silent witness must not delay the first start.
  if (configuration_ && node.membership != Membership::kManaged &&
      (action.kind != RepairAction::Kind::kStart || start_count_ > 0)) {
    log_reporter_.update_log_report(*configuration_);
  }
  if (action.kind == RepairAction::Kind::kNone || action.kind == RepairAction::Kind::kWait) {
    set_progress(action.reason);
  } else if (backoff_.is_ready(get_time())) {
    const Status status = run_repair(action);
    backoff_.record_event(get_time());
    set_progress(
        status ? "" : fmt::format("{}; retrying after: {}", action.reason, status.error().message));
    if (!status) {
      log_info("node {}: the next repair can start in {}", request_.node,
               format_duration(backoff_.get_delay()));
    }
  } else if (progress_.empty()) {
    set_progress(action.reason + "; waiting before the next repair");
  }
}

ServerState NodeSupervisor::observe_server() {
  lock_file_ = read_lock_file(directory_.get_path());
  if (lock_file_) {
    return lock_file_->phase == LockFile::Phase::kStopping ? ServerState::kStopping
                                                           : ServerState::kRunning;
  }
  if (directory_.is_empty() || is_rejoin_incomplete(directory_)) return ServerState::kNoData;
  if (filesystem::exists(repair_marker_) || directory_.has_file("postmaster.pid")) {
    return ServerState::kStopped;
  }
  const Result<ControlData> data = directory_.read_control_data();
  return data && data->is_shut_down ? ServerState::kShutDown : ServerState::kStopped;
}

bool NodeSupervisor::is_serving_locally() {
  if (!configuration_) return false;
  const Member* replica = find_member(configuration_->replicas, request_.node);
  const Result<PqResult> result =
      client_.run_query(*configuration_, replica ? *replica : configuration_->primary,
                        std::string(kConnectionQuery), kLocalQueryTimeout);
  return result && result->get_text(0, 0) == "t";
}

/// A controller does the same, but none may be running.
Status NodeSupervisor::answer_backups() {
  const auto is_request = [](const filesystem::directory_entry& entry) {
    return entry.path().filename().string().starts_with(kBackupRequestPrefix);
  };
  if (!configuration_ || configuration_->primary.name != request_.node ||
      std::ranges::none_of(filesystem::directory_iterator(directory_.get_path()), is_request)) {
    return {};
  }
  const Member& node = configuration_->primary;
  ASSIGN_OR_RETURN(const NodeState state, client_.read_state(*configuration_, node));
  ASSIGN_OR_RETURN(const StreamRecord record, client_.read_stream_record(request_.stream));
  for (const std::string& statement : plan_backup_answer(record, state)) {
    RETURN_IF_ERROR(client_.run_query(*configuration_, node, statement));
  }
  return {};
}

void NodeSupervisor::observe_stream(NodeObservation& node) {
  const Result<StreamRecord> record = client_.read_stream_record(request_.stream);
  if (!record) {
    if (record.error().code == ErrorCode::kNotFound) node.membership = Membership::kNone;
    log_debug("cannot read stream {}: {}", request_.stream, record.error());
    return;
  }
  next_stream_check_time_ = get_time() + kStreamCheckInterval;
  const Configuration& active = record->active;
  const bool is_replica = find_member(active.replicas, request_.node) != nullptr;
  // The cause of earlier failures may be gone.
  if (configuration_ && configuration_->term != active.term) backoff_.reset();
  configuration_ = active;
  if (has_external_leader(active)) {
    node.membership = Membership::kManaged;
  } else if (active.primary.name == request_.node ||
             (is_replica && !node.is_standby && directory_.find_slot_term() > active.term)) {
    // After a restore of the registry, 'registry recover' needs the primary of the later term.
    node.membership = Membership::kPrimary;
  } else if (!is_replica) {
    node.membership = Membership::kNone;
  } else if (!record->pending) {
    node.membership = Membership::kReplica;
  }
  if (node.membership == Membership::kPrimary && !node.is_standby) blocked_standby_.clear_fork();
  node.must_fork = node.membership != Membership::kManaged && node.is_standby &&
                   blocked_standby_.must_fork(active, lock_file_);
  if (node.membership == Membership::kReplica && node.server == ServerState::kRunning) {
    find_defect(active, node);
  } else {
    stall_time_.reset();
  }
  if (node.membership == Membership::kReplica && node.server == ServerState::kStopped &&
      start_count_ > 0) {
    const Result<StreamStatus> witness = client_.get_stream_status(active);
    node.has_primary = witness && witness->is_primary_connected;
    // A failover can be waiting for this node.
    if (std::exchange(had_primary_, node.has_primary) && !node.has_primary) backoff_.reset();
  }
}

void NodeSupervisor::find_defect(const Configuration& active, NodeObservation& node) {
  const Result<StreamStatus> witness = client_.get_stream_status(active);
  if (!witness) return stall_time_.reset();
  if (blocked_standby_.has_forked()) {
    if (witness->is_primary_connected) node.defect = "it has forked a timeline of its own";
    return stall_time_.reset();
  }
  const auto slot = std::ranges::find(witness->slots, request_.node,
                                      [](const SlotStatus& entry) { return entry.slot.replica; });
  if (slot == witness->slots.end()) return stall_time_.reset();
  if (slot->is_connected) {
    find_unusable_slot_copy(active, *witness, node);
    node.may_restart = node.is_standby && node.defect.empty() && backoff_.is_ready(get_time()) &&
                       restart_lock_.acquire_for_restart(active, *witness);
    return;
  }
  if (slot->slot.state == SlotState::kBroken) {
    node.defect = "its slot is broken";
    return;
  }
  // No controller can repoint a standby that accepts no connection.
  if (lock_file_->phase == LockFile::Phase::kStarting) {
    const std::string file = find_replayed_file(*lock_file_);
    if (file.empty()) return stall_time_.reset();
    if (is_recovery_stalled_at(file)) node.defect = "its recovery is stalled in " + file;
    return;
  }
  if (const ServerActivity activity = read_server_activity(*lock_file_);
      activity.has_waiting_login && !activity.has_receiver && witness->is_primary_connected) {
    if (is_stalled_at("")) node.defect = "a replayed lock blocks logins, and it does not stream";
    return;
  }
  const Result<NodeState> state =
      client_.read_state(active, *find_member(active.replicas, request_.node));
  if (!state || !state->is_in_recovery) return;
  node.defect = describe_divergence(active, *state);
  // A restarted standby knows the end of its log only once it has replayed that.
  const Lsn needed_lsn = get_segment_start(state->flush_lsn, state->metadata.segment_bytes);
  if (is_recovery_stalled_at(format_lsn(state->replay_lsn)) && node.defect.empty() &&
      !state->is_replay_delayed && !state->is_replay_blocked && !witness->is_backfilling &&
      needed_lsn < witness->start_lsn) {
    node.defect = "the witness no longer has the log from " + format_lsn(needed_lsn);
    node.needs_new_data = true;
  }
}

/// PostgreSQL makes a new copy of a failover slot usable only once its consumer advances, whereas a
/// rejoin does at once. That restarts the standby, so only one does it, and only if no other could
/// take over.
void NodeSupervisor::find_unusable_slot_copy(const Configuration& active,
                                             const StreamStatus& witness, NodeObservation& node) {
  std::string candidate;
  for (const SlotStatus& entry : witness.slots) {
    const std::string& name = entry.slot.replica;
    if (describe_unpromotable(witness, name).empty()) {
      copied_slots_.clear();
      return stall_time_.reset();
    }
    const ReplicaReadiness* finding = find_replica_readiness(witness, name);
    if (candidate.empty() && finding && finding->needs_slot_copies && entry.is_connected) {
      candidate = name;
    }
  }
  if (candidate != request_.node) return stall_time_.reset();
  const Result<PqResult> copies =
      client_.run_query(active, *find_member(active.replicas, request_.node),
                        std::string(kTemporaryCopyQuery), kLocalQueryTimeout);
  const std::string names = copies ? copies->get_text(0, 0) : "";
  if (names.empty() || names == copied_slots_) return stall_time_.reset();
  const Result<PqResult> positions = client_.run_query(
      active, active.primary, make_slot_position_query(names), kLocalQueryTimeout);
  if (!positions || positions->get_text(0, 0).empty()) return stall_time_.reset();
  if (!is_stalled_at(positions->get_text(0, 0)) || !backoff_.is_ready(get_time())) return;
  copied_slots_ = names;
  node.defect = "it has no usable copy of the idle failover slot " + names;
}

bool NodeSupervisor::is_stalled_at(const std::string& position) {
  if (std::exchange(stall_position_, position) != position || !stall_time_) {
    stall_time_ = get_time();
  }
  return get_time() - *stall_time_ >= kStallTimeout;
}

/// A segment, and even a record, can need any number of reads, so a stall is a recovery that
/// neither advances nor works.
bool NodeSupervisor::is_recovery_stalled_at(const std::string& position) {
  const ProcessSample sample = read_server_activity(*lock_file_).recovery;
  if (sample.shows_work_since(std::exchange(recovery_sample_, sample))) stall_time_.reset();
  return is_stalled_at(position);
}

Status NodeSupervisor::run_repair(const RepairAction& action) {
  const auto report_step = [&](const std::string& step) {
    progress_ = fmt::format("{}; {}", action.reason, step);
    publisher_.publish_progress(progress_);
  };
  const bool is_start =
      action.kind != RepairAction::Kind::kRejoin && action.kind != RepairAction::Kind::kReplaceData;
  set_progress(action.reason + (is_start ? "; starting it" : "; rejoining it"));
  publisher_.publish_progress(progress_);
  ready_time_.reset();
  stall_time_.reset();
  if (action.kind == RepairAction::Kind::kFork) {
    RETURN_IF_ERROR(write_file(repair_marker_, ""));
    RETURN_IF_ERROR(blocked_standby_.fork_timeline(*configuration_));
  }
  if (action.kind == RepairAction::Kind::kRestart) {
    RETURN_IF_ERROR(write_file(repair_marker_, ""));
    RETURN_IF_ERROR(directory_.stop_server());
  }
  if (is_start) {
    RETURN_IF_ERROR(complete_wal());
    return start_server();
  }
  RejoinRequest request = request_;
  request.needs_base_backup = action.kind == RepairAction::Kind::kReplaceData;
  request.should_start = false;
  request.on_stopping = [this]() -> Status {
    RETURN_IF_ERROR(blocked_standby_.mark_diverged());
    return write_file(repair_marker_, "");
  };
  request.on_progress = report_step;
  // A demoted primary starts without a witness, and then answers for itself.
  Status status = lock_file_ || directory_.is_demoted() ? Status{} : wait_for_witness();
  if (status) status = rejoin_node(client_, request);
  if (!status) {
    // Data that cannot be replaced gets another start.
    if (request.needs_base_backup) start_count_ = std::max(start_count_ - 1, 0);
    return status;
  }
  blocked_standby_.clear_fork();
  has_replaced_data_ |= request.needs_base_backup;
  return start_server();
}

/// Fails if the node must not start as a primary now. A witness that has lost power together with
/// it gets some time to start, since no commit is possible without its answer anyway.
Status NodeSupervisor::complete_wal() {
  if (!configuration_ || !configuration_->has_parallel_flush ||
      directory_.has_file("standby.signal")) {
    return {};
  }
  RETURN_IF_ERROR(
      client_.wait_until(kStartTimeout, [this] { return check_no_orphan(directory_.get_path()); }));
  Status completion;
  std::ignore = client_.wait_until(kWitnessStartTimeout, [&] {
    completion = complete_primary_wal(client_, *configuration_, directory_);
    return completion || is_transient(completion.error()) ? completion : Status{};
  });
  if (completion || completion.error().code == ErrorCode::kStaleTerm) return completion;
  log_warning("node {}: starting without the end of the witness's log: {}", request_.node,
              completion.error());
  return {};
}

/// A rejoin would wait for this too, but the witness's next term can need the node's log report.
Status NodeSupervisor::wait_for_witness() {
  return client_.wait_until(request_.timeout, [this]() -> Status {
    ASSIGN_OR_RETURN(const StreamRecord record, client_.read_stream_record(request_.stream));
    log_reporter_.update_log_report(record.active);
    RETURN_IF_ERROR(client_.get_stream_status(record.active));
    return {};
  });
}

/// A server that needs longer is observed like any other that runs.
Status NodeSupervisor::start_server() {
  ++start_count_;
  // A load balancer must not take the standby for the primary that it was.
  if (directory_.has_file("standby.signal") &&
      get_time() < primary_time_.load() + kMaxRoutingDuration) {
    client_.sleep_for(kStoppedRoutingDuration);
  }
  if (directory_.has_begun_demotion()) RETURN_IF_ERROR(convert_failover_slots(directory_));
  const Status status = directory_.start_server(kStartTimeout);
  if (status) filesystem::remove(repair_marker_);
  return read_lock_file(directory_.get_path()) ? Status() : status;
}

void NodeSupervisor::set_progress(std::string text) {
  if (text == progress_) return;
  progress_ = std::move(text);
  log_info("node {}: {}", request_.node, progress_.empty() ? "no repair is needed" : progress_);
}

}  // namespace walwitness::postgres

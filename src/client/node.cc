#include "client/node.h"

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"

namespace walwitness {
namespace {

constexpr Duration kMaintenanceDelay = std::chrono::milliseconds(10);
constexpr Duration kMinStallTimeout = std::chrono::milliseconds(100);

Status validate_options(const DatabaseNodeOptions& options) {
  RETURN_IF_ERROR(validate_name("node", options.name));
  RETURN_IF_ERROR(validate_name("stream", options.stream));
  RETURN_IF_ERROR(validate_name("zone", options.zone));
  if (options.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "data_directory is empty");
  }
  if (options.snapshot_part_bytes == 0 || options.snapshot_part_bytes > ReadSnapshot::kMaxBytes) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot_part_bytes={} is not in [1, {}]",
                      options.snapshot_part_bytes, ReadSnapshot::kMaxBytes);
  }
  if (options.stall_timeout < kMinStallTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "stall_timeout={} is below {}",
                      format_duration(options.stall_timeout), format_duration(kMinStallTimeout));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<DatabaseNode>> open_database_node(EventLoop& loop, Registry& registry,
                                                         StateMachine& state_machine,
                                                         const DatabaseNodeOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  auto node = std::make_unique<Node>(loop, state_machine, options);
  RETURN_IF_ERROR(node->open(registry));
  return std::unique_ptr<DatabaseNode>(std::move(node));
}

Node::Node(EventLoop& loop, StateMachine& state_machine, DatabaseNodeOptions options)
    : loop_(loop),
      state_machine_(state_machine),
      options_(std::move(options)),
      incarnation_{loop.generate_random() | 1},
      maintenance_timer_(loop.create_timer([this] { maintain_log(); })),
      stall_timer_(loop.create_timer([this] { detect_stall(); })),
      replica_retry_timer_(loop.create_timer([this] { reconcile(); })),
      server_(loop) {}

Status Node::open(Registry& registry) {
  ASSIGN_OR_RETURN(log_, NodeLog::open(loop_, options_,
                                       {.on_flushed = [this] { handle_flush(); },
                                        .on_failed = [this](const Error& error) { fail(error); },
                                        .on_damaged =
                                            [this](Lsn begin_lsn, Lsn end_lsn) {
                                              state_->record_log_damage(begin_lsn, end_lsn);
                                            }}));
  state_.emplace(loop_, options_, *log_, state_machine_,
                 NodeState::Handlers{.on_applied = [this] { handle_applied_records(); },
                                     .on_changed = [this] { reconcile(); }});
  RETURN_IF_ERROR(state_->recover());
  snapshot_server_.emplace(loop_, *state_, options_.snapshot_part_bytes);
  max_log_bytes_ = log_->get_usable_bytes() / 8 * 7;
  max_record_bytes_ = log_->get_max_usable_bytes() / 16 * 7;
  detect_stall();
  ASSIGN_OR_RETURN(auto background_loop, loop_.create_background_loop());
  if (background_loop)
    busy_reporter_.emplace(loop_, std::move(background_loop), options_.busy_timeout);

  add_request_handlers();
  RETURN_IF_ERROR(server_.listen(options_.listen_address));
  const std::string address =
      options_.advertise_address.empty() ? server_.get_address() : options_.advertise_address;
  registration_.emplace(loop_, registry, server_,
                        NodeRecord{options_.name, NodeKind::kDatabase, options_.zone, address,
                                   options_.client_address, options_.stream},
                        std::bind_front(&Node::fail, this));
  record_verifier_.emplace(loop_, registry, options_.name, options_.stream,
                           std::bind_front(&Node::receive_verified_record, this));
  watch_ = registry.watch(kStreamKeyPrefix + options_.stream, Registry::Match::kKey,
                          std::bind_front(&Node::receive_registry_entries, this));
  const std::string unusable_reason = get_unusable_reason();
  log_info("node {} of stream {} listens on {} with checkpoint_lsn={} and flush_lsn={}{}{}",
           options_.name, options_.stream, address, state_->get_checkpoint_lsn(),
           log_->get_positions().record_end_lsn,
           unusable_reason.empty() ? "" : "; unusable: ", unusable_reason);
  return {};
}

Result<Lsn> Node::append(std::string_view payload) {
  if (role_ != NodeRole::kPrimary || !writer_) {
    return make_error(ErrorCode::kNotPrimary, "node {} is not the primary of stream {}",
                      options_.name, options_.stream);
  }
  // A record is released only after it is applied, so a larger one could fill the log for good.
  if (payload.size() > max_record_bytes_) {
    return make_error(ErrorCode::kLimitExceeded,
                      "record has size={}; the local log's capacity permits {} bytes",
                      payload.size(), max_record_bytes_);
  }
  ASSIGN_OR_RETURN(appended_lsn_, writer_->append(payload));
  return appended_lsn_;
}

bool Node::is_full() const {
  const bool is_full = writer_ && (writer_->is_full() || writer_->is_at_cap() || is_log_full());
  is_space_awaited_ |= is_full;
  // max_log_bytes_ may date from a full file system, and an idle node has no other event.
  if (is_full) schedule_maintenance();
  return is_full;
}

void Node::confirm_term(Callback<void> on_done) {
  if (role_ != NodeRole::kPrimary || !writer_) {
    return loop_.defer(lifetime_.guard([this, on_done = std::move(on_done)] {
      on_done(make_error(ErrorCode::kNotPrimary, "node {} is not the primary", options_.name));
    }));
  }
  confirmations_.push_back(std::move(on_done));
  // The writer confirms in order. If it fails, the role changes, which fails the callbacks.
  writer_->confirm_term([this](const Status& status) {
    if (!status || confirmed_lsns_.size() == confirmations_.size()) return;
    confirmed_lsns_.push_back(state_->get_applier().get_commit_lsn());
    complete_confirmations();
  });
}

/// A replica can already show committed log that this node has not applied yet.
void Node::complete_confirmations() {
  while (!confirmed_lsns_.empty() && confirmed_lsns_.front() <= state_->get_applied_lsn()) {
    const Callback<void> on_confirmed = std::move(confirmations_.front());
    confirmations_.pop_front();
    confirmed_lsns_.pop_front();
    on_confirmed({});
  }
}

DatabaseNodeStatus Node::get_status() const {
  return {role_, log_->get_active_term(), log_->get_positions().record_end_lsn,
          state_->get_applied_lsn()};
}

void Node::handle_flush() {
  state_->get_applier().schedule_delivery();
  if (receiver_) receiver_->handle_progress();
  schedule_maintenance();
}

void Node::handle_applied_records() {
  if (receiver_) receiver_->handle_progress();
  if (role_ != NodeRole::kPrimary) update_role();
  complete_confirmations();
  report_available_space();
  schedule_maintenance();
}

void Node::receive_slots(const std::vector<Slot>& slots) {
  // A new term ends the sessions of the previous one.
  slot_report_ = {configuration_->term, slots};
  schedule_maintenance();
}

void Node::schedule_maintenance() const {
  if (!maintenance_timer_->is_started()) maintenance_timer_->start(kMaintenanceDelay);
}

void Node::maintain_log() {
  if (is_stopped() || !state_->get_invalid_reason().empty()) return;
  state_->start_checkpoint_if_due();
  const uint64_t usable_bytes = log_->get_usable_bytes();
  max_log_bytes_ = usable_bytes / 8 * 7;
  if (!configuration_) return;
  const ReportedSlots empty_report{configuration_->term};
  log_->get_store().release(
      get_retention_lsn({.node_name = options_.name,
                         .is_primary = configuration_->primary.name == options_.name,
                         .term = configuration_->term,
                         .report = configuration_->replicas.empty() ? empty_report : slot_report_,
                         .checkpoint_lsn = state_->get_checkpoint_lsn(),
                         .write_lsn = log_->get_positions().write_lsn,
                         .usable_bytes = usable_bytes,
                         .require_replica = configuration_->require_replica}));
  report_available_space();
  // The journal's usable space can grow without an event.
  if (is_space_awaited_) schedule_maintenance();
}

bool Node::is_log_full() const {
  return writer_ && appended_lsn_ - log_->get_positions().start_lsn > max_log_bytes_;
}

void Node::report_available_space() {
  if (!is_space_awaited_ || is_full()) return;
  is_space_awaited_ = false;
  state_machine_.handle_space_available();
}

void Node::detect_stall() {
  stall_timer_->start(options_.stall_timeout / StallDetector::kSampleCount);
  // max_log_bytes_ may date from a full file system, and an idle node has no other event.
  if (is_log_full()) maintain_log();
  const LogPositions& positions = log_->get_positions();
  const PrimaryStall previous_stall = stall_detector_.get_stall();
  stall_detector_.record_sample(
      {.write_lsn = positions.write_lsn,
       .flush_lsn = positions.flush_lsn,
       .is_log_full = is_log_full(),
       .is_log_retained = positions.start_lsn < state_->get_checkpoint_lsn(),
       .checkpoint_part_count = state_->get_checkpoint_part_count(),
       .checkpoint_error = state_->get_checkpoint_error()});
  const PrimaryStall stall = stall_detector_.get_stall();
  if (writer_) writer_->set_stall(stall);
  if (stall == PrimaryStall::kDisk && stall != previous_stall) {
    log_error("node {}: the disk has made no progress for stall_timeout={}: {}", options_.name,
              format_duration(options_.stall_timeout), stall_detector_.get_disk_problem());
  }
}

void Node::fail(const Error& error) {
  if (failure_) return;
  log_error("node {} stops: {}", options_.name, error);
  failure_ = error;
  state_->invalidate(error.message);
  reconcile();
  loop_.defer(lifetime_.guard([this, error] { state_machine_.handle_failure(error); }));
}

}  // namespace walwitness

#include "client/storage_monitor.h"

#include "base/arithmetic.h"
#include "base/logging.h"
#include "base/units.h"

namespace walwitness {
namespace {

constexpr Duration kMaintenanceDelay = std::chrono::milliseconds(10);
/// Larger than any file system, so the log shrinks to its minimum.
constexpr uint64_t kMaxReservedBytes = UINT64_MAX / 2;

}  // namespace

StorageMonitor::StorageMonitor(NodeContext context, const PrimaryRole& primary,
                               const ReplicaRole& replica)
    : context_(context),
      primary_(primary),
      replica_(replica),
      max_log_bytes_(context.log.get_usable_bytes() / 8 * 7),
      maintenance_timer_(context.loop.create_timer([this] { maintain_log(); })),
      stall_timer_(context.loop.create_timer([this] { detect_stall(); })) {
  detect_stall();
}

bool StorageMonitor::is_blocked() const {
  const LogWriter* writer = primary_.find_writer();
  return writer && (writer->is_full() || writer->is_at_cap() || is_log_full() ||
                    primary_.get_admission().is_congested(context_.loop.get_time()));
}

bool StorageMonitor::is_overloaded() const {
  return primary_.find_writer() && primary_.get_admission().is_overloaded(context_.loop.get_time());
}

bool StorageMonitor::is_full() const {
  const bool is_full = is_blocked() && !is_overloaded();
  is_space_awaited_ |= is_full;
  // max_log_bytes_ may date from a full file system, and an idle node has no other event.
  if (is_full) schedule_maintenance();
  return is_full;
}

Status StorageMonitor::check_record_size(size_t size) const {
  const uint64_t max_bytes =
      context_.log.get_max_record_bytes(context_.state.estimate_state_bytes());
  if (size <= max_bytes) return primary_.check_record_size(size);
  return make_error(ErrorCode::kLimitExceeded,
                    "record has size={}; the local log's usable space permits {} bytes", size,
                    max_bytes);
}

void StorageMonitor::receive_slots(const std::vector<Slot>& slots) {
  // A new term ends the sessions of the previous one.
  slot_report_ = {context_.membership.configuration->term, slots};
  schedule_maintenance();
}

void StorageMonitor::schedule_maintenance() const {
  if (!maintenance_timer_->is_started()) maintenance_timer_->start(kMaintenanceDelay);
}

void StorageMonitor::maintain_log() {
  if (context_.membership.is_stopped() || !context_.state.get_invalid_reason().empty()) return;
  context_.state.start_checkpoint_if_due();
  reserve_checkpoint_space();
  const uint64_t usable_bytes = context_.log.get_usable_bytes();
  max_log_bytes_ = usable_bytes / 8 * 7;
  if (!context_.membership.configuration) return;
  const Configuration& configuration = *context_.membership.configuration;
  const ReportedSlots empty_report{configuration.term};
  context_.log.get_store().release(
      get_retention_lsn({.node_name = context_.options.name,
                         .is_primary = configuration.primary.name == context_.options.name,
                         .term = configuration.term,
                         .report = configuration.replicas.empty() ? empty_report : slot_report_,
                         .checkpoint_lsn = context_.state.get_checkpoint_lsn(),
                         .write_lsn = context_.log.get_positions().write_lsn,
                         .usable_bytes = usable_bytes,
                         .require_replica = configuration.require_replica}));
  report_available_space();
  // The journal's usable space can grow without an event.
  if (is_space_awaited_) schedule_maintenance();
}

/// Only a checkpoint releases log, so the log must not take its space. An incomplete record that
/// is above the limit may, because nothing is applied before it ends.
void StorageMonitor::reserve_checkpoint_space() const {
  // The size of a donor's snapshot is unknown until it is complete.
  if (replica_.has_resync_lacked_space())
    return context_.log.reserve_file_system_space(kMaxReservedBytes);
  const LogPositions& positions = context_.log.get_positions();
  const uint64_t excess_bytes = subtract_saturating(positions.flush_lsn - positions.record_end_lsn,
                                                    context_.log.get_usable_bytes() / 2);
  context_.log.reserve_file_system_space(
      subtract_saturating(context_.state.estimate_checkpoint_space(), 2 * excess_bytes));
}

bool StorageMonitor::is_log_full() const {
  return primary_.find_writer() &&
         primary_.get_appended_lsn() - context_.log.get_positions().start_lsn > max_log_bytes_;
}

void StorageMonitor::report_available_space() {
  if (!is_space_awaited_ || is_full()) return;
  is_space_awaited_ = false;
  context_.state_machine.handle_space_available();
}

void StorageMonitor::report_stall() const {
  LogWriter* writer = primary_.find_writer();
  if (!writer) return;
  const PrimaryStall stall = stall_detector_.get_stall();
  writer->set_stall(stall == PrimaryStall::kNone && primary_.is_replaying() ? PrimaryStall::kReplay
                                                                            : stall);
}

void StorageMonitor::detect_stall() {
  const DatabaseNodeOptions& options = context_.options;
  stall_timer_->start(options.stall_timeout / StallDetector::kSampleCount);
  // max_log_bytes_ may date from a full file system, and an idle node has no other event.
  if (is_log_full() || replica_.has_resync_lacked_space()) maintain_log();
  reserve_checkpoint_space();
  const LogPositions& positions = context_.log.get_positions();
  const PrimaryStall previous_stall = stall_detector_.get_stall();
  stall_detector_.record_sample(
      {.write_lsn = positions.write_lsn,
       .flush_lsn = positions.flush_lsn,
       .is_log_full = is_log_full(),
       .is_log_retained = positions.start_lsn < context_.state.get_checkpoint_lsn(),
       .checkpoint_part_count = context_.state.get_checkpoint_part_count(),
       .checkpoint_error = context_.state.get_checkpoint_error()});
  const PrimaryStall stall = stall_detector_.get_stall();
  report_stall();
  if (stall == PrimaryStall::kDisk && stall != previous_stall) {
    log_error("node {}: the disk has made no progress for stall_timeout={}: {}", options.name,
              format_duration(options.stall_timeout), stall_detector_.get_disk_problem());
  }
}

}  // namespace walwitness

#include "postgres/cluster_view.h"

#include <algorithm>

#include "base/check.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"
#include "witness/retention/slot_table.h"

namespace walwitness::postgres {

void ClusterView::reload_metadata() {
  if (metadata_version_ > 0 && encoded_metadata_ == stream_.get_adapter_metadata()) return;
  encoded_metadata_ = stream_.get_adapter_metadata();
  ++metadata_version_;
  if (encoded_metadata_.empty()) {
    metadata_ = make_error(ErrorCode::kUnavailable,
                           "stream {}: the witness has not reached the primary yet", get_name());
  } else {
    metadata_ = decode_metadata(encoded_metadata_);
  }
}

Status ClusterView::check_session(SessionKind kind) const {
  const Configuration& configuration = stream_.get_configuration();
  return stream_.check_session(kind, configuration.system_id, configuration.term);
}

std::string ClusterView::get_own_name() const {
  const Configuration& configuration = stream_.get_configuration();
  const Member* member = find_witness(configuration, stream_.get_host_name());
  if (!member || member->state != WitnessState::kCounted) return "";
  return get_witness_name(configuration.term, member->added_revision);
}

bool ClusterView::is_stale_and_sealed() const {
  if (stream_.has_loaded_offloaded_log()) return true;
  const auto fails_with = [this](SessionKind kind, ErrorCode code) {
    const Status status = check_session(kind);
    return !status && status.error().code == code;
  };
  return stream_.get_role() == WitnessRole::kStale &&
         fails_with(SessionKind::kReader, ErrorCode::kWrongIncarnation) &&
         fails_with(SessionKind::kWriter, ErrorCode::kStaleTerm);
}

TimelineId ClusterView::get_served_timeline() const {
  return get_timeline_at(*metadata_, Lsn{get_end_lsn() - Lsn{1}}).timeline;
}

Lsn ClusterView::get_reported_end_lsn(uint64_t request_index, TimelineId timeline) const {
  const bool is_confirmed =
      is_term_confirmed(request_index) && metadata_ && timeline == metadata_->timeline;
  return Lsn{encode_end_lsn(get_end_lsn().value, is_confirmed)};
}

Status ClusterView::check_serving() const {
  if (!is_stale_and_sealed()) RETURN_IF_ERROR(check_session(SessionKind::kReader));
  RETURN_IF_ERROR(metadata_);
  return {};
}

bool ClusterView::is_transient(const Error& error) const {
  const WitnessRole role = stream_.get_role();
  if (error.code == ErrorCode::kUnavailable) return role != WitnessRole::kServing || !is_mirror();
  if (error.code == ErrorCode::kStaleTerm) return role != WitnessRole::kRetired;
  return error.code == ErrorCode::kNotFound && role == WitnessRole::kSealed;
}

/// A standby always asks for a segment start. At a segment boundary, the previous segment is kept
/// for the overlap check, unless that would need a backfill.
Lsn ClusterView::get_retained_lsn(Lsn slot_lsn) const {
  const History& history = stream_.get_configuration().history;
  if (!metadata_ || history.empty()) return slot_lsn;
  const uint64_t segment_bytes = metadata_->segment_bytes;
  const Lsn overlap_lsn = get_segment_start(Lsn{slot_lsn - Lsn{1}}, segment_bytes);
  return std::min(
      get_segment_start(slot_lsn, segment_bytes),
      std::max(overlap_lsn, get_segment_start(history.back().start_lsn, segment_bytes)));
}

Lsn ClusterView::get_standby_floor_lsn() const {
  Lsn floor_lsn = stream_.get_commit_lsn();
  for (const Slot& slot : stream_.get_durable_slots()) {
    if (slot.state != SlotState::kBroken) floor_lsn = std::min(floor_lsn, slot.flush_lsn);
  }
  return get_retained_lsn(floor_lsn);
}

void ClusterView::set_replica_feedback(const std::string& replica, Feedback feedback) {
  replica_feedback_[replica] = feedback;
}

Feedback ClusterView::collect_replica_feedback() {
  std::erase_if(replica_feedback_, [&](const auto& entry) {
    const Slot* slot = find_slot(stream_.get_durable_slots(), entry.first);
    return is_mirror() || !slot || slot->state != SlotState::kActive;
  });
  Feedback merged;
  for (const auto& [replica, feedback] : replica_feedback_) {
    merged = merge_feedback(merged, feedback);
  }
  return merged;
}

bool ClusterView::has_complete_feedback() const {
  return !is_mirror() && std::ranges::all_of(stream_.get_durable_slots(), [&](const Slot& slot) {
    return slot.state != SlotState::kActive || replica_feedback_.contains(slot.replica);
  });
}

}  // namespace walwitness::postgres

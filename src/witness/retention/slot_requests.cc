#include "witness/retention/slot_requests.h"

#include <algorithm>

#include "base/logging.h"
#include "protocol/database_traits.h"

namespace walwitness {
namespace {

constexpr size_t kMaxReaderCount = 2 * kMaxReplicaCount;

auto make_missing_slot_error(const Configuration& configuration, const std::string& replica) {
  return make_error(ErrorCode::kNotFound, "stream {}: revision={} of term={} has no replica {}",
                    configuration.stream, configuration.revision, configuration.term, replica);
}

}  // namespace

/// Log from the floor is stored or being backfilled. A reader without a slot waits for neither.
Status SlotRequests::check_reader_range(const ReaderRequest& request) const {
  if (request.start_lsn > context_.log.get_end_lsn()) {
    return make_error(ErrorCode::kLogGap, "stream {}: start_lsn={} exceeds flush_lsn={}",
                      context_.get_name(), request.start_lsn, context_.log.get_end_lsn());
  }
  const std::optional<LsnRange> gap =
      context_.log.find_gap({request.start_lsn, request.replica.empty() ? context_.get_commit_lsn()
                                                                        : slots_.get_floor_lsn()});
  if (!gap) return {};
  return make_error(ErrorCode::kLogNotRetained,
                    "stream {}: start_lsn={} needs the log in [{}, {}), which is not stored",
                    context_.get_name(), request.start_lsn, gap->begin_lsn, gap->end_lsn);
}

/// A snapshot can take a replica past the log of a lagging owner, which refuses it until that log
/// has caught up. Meanwhile its slot must not hold the log back.
void SlotRequests::advance_slot_of_leading_replica(Slot& slot) {
  if (context_.metadata.configuration.mirrors.empty() || context_.is_frozen()) return;
  slot.flush_lsn = std::max(slot.flush_lsn, context_.get_commit_lsn());
  if (std::exchange(slot.state, SlotState::kActive) != SlotState::kActive) context_.store.save();
}

/// Updates the slot in memory. Succeeds also if the slot is broken. Idempotent.
Status SlotRequests::move_slot_to_reader(const ReaderRequest& request) {
  Slot* slot = slot_table_.find_slot(request.replica);
  if (!slot) return make_missing_slot_error(context_.metadata.configuration, request.replica);
  if (slot->state == SlotState::kBroken) return {};
  // A broken slot's removal needed no substitute, so it must not become the last usable replica.
  if (slot->state != SlotState::kActive && slots_.is_removal_prepared(*slot)) {
    return make_error(ErrorCode::kUnavailable, "stream {}: replica {} is being removed",
                      context_.get_name(), slot->replica);
  }
  LogCursor* earlier_reader = forwarder_.find_reader(request.replica);
  if (Status range = check_reader_range(request); !range) {
    if (range.error().code == ErrorCode::kLogGap && request.is_replica_position && !earlier_reader)
      advance_slot_of_leading_replica(*slot);
    if (!request.is_replica_position || range.error().code != ErrorCode::kLogNotRetained)
      return range;
    // While the replica has a live session, this request may be a late one from before it.
    if (context_.is_frozen() || earlier_reader) {
      return make_error(ErrorCode::kUnavailable, "{}; the slot cannot break now",
                        range.error().message);
    }
    slots_.break_slot(*slot, range.error().message);
    return {};
  }
  if (earlier_reader) {
    earlier_reader->close({ErrorCode::kUnavailable, "a newer reader session replaced this one"});
  }
  if (slot->state != SlotState::kActive) {
    log_info("stream {}: slot {} is active at start_lsn={}", context_.get_name(), slot->replica,
             request.start_lsn);
  }
  slot->state = SlotState::kActive;
  if (request.is_replica_position)
    slot->flush_lsn = std::min(request.start_lsn, context_.get_commit_lsn());
  return {};
}

void SlotRequests::open_reader(const ReaderRequest& request,
                               Callback<std::unique_ptr<StreamReader>> on_done) {
  if (request.replica.empty() && forwarder_.get_reader_count() >= kMaxReaderCount) {
    return on_done(make_error(ErrorCode::kLimitExceeded, "stream {}: the limit is {} readers",
                              context_.get_name(), kMaxReaderCount));
  }
  const Status status =
      request.replica.empty() ? check_reader_range(request) : move_slot_to_reader(request);
  if (!status) return on_done(make_error(status.error()));
  if (const Slot* slot = slot_table_.find_slot(request.replica)) {
    const Slot* durable = find_slot(context_.store.get_durable_slots(), request.replica);
    if (!durable || durable->state != slot->state || durable->flush_lsn > slot->flush_lsn) {
      return context_.store.save(
          [this, token = lifetime_.get_token(), request, on_done](const Status& saved) {
            if (!saved) return on_done(make_error(saved.error()));
            if (token.expired())
              return on_done(make_error(ErrorCode::kUnavailable, "the term ended"));
            open_reader(request, on_done);
          });
    }
    if (slot->state == SlotState::kBroken) {
      return on_done(make_error(make_broken_slot_error(context_.get_name(), *slot)));
    }
  }
  on_done(forwarder_.add_reader(request));
}

Status SlotRequests::check_dispensable(const Slot& slot) const {
  SlotSet substitutes = retention_.find_usable_slots();
  substitutes.reset(&slot - slot_table_.slots.data());
  if (slot.state == SlotState::kBroken || !context_.metadata.configuration.require_replica ||
      substitutes.any())
    return {};
  // A reconfiguration gives this state to an intact replica whose position no member knew.
  if (slot.state == SlotState::kResyncing) {
    return make_error(ErrorCode::kUnavailable,
                      "{} may be the last usable replica of stream {}: it has not reported its "
                      "position, and no other replica is connected and current",
                      slot.replica, context_.get_name());
  }
  return make_error(ErrorCode::kUnavailable,
                    "{} is the last usable replica of stream {}, so commits would wait and the "
                    "primary would hold the only copy of the database",
                    slot.replica, context_.get_name());
}

void SlotRequests::prepare_removal(const std::string& replica, Callback<EmptyResponse> on_done) {
  const Slot* slot = slot_table_.find_slot(replica);
  if (!slot) return on_done(make_missing_slot_error(context_.metadata.configuration, replica));
  if (const Status status = check_dispensable(*slot); !status) {
    return on_done(make_error(status.error()));
  }
  if (!slots_.is_removal_prepared(*slot)) context_.metadata.prepared_removals.push_back(replica);
  log_info("stream {}: the removal of slot {} is prepared", context_.get_name(), replica);
  context_.store.save([on_done](const Status& saved) {
    saved ? on_done(EmptyResponse{}) : on_done(make_error(saved.error()));
  });
}

void SlotRequests::report_table(Callback<GetSlotTableResponse> on_done) {
  const StreamMetadata& metadata = context_.metadata;
  // Every change other than an advancing position starts a save. A mirror releases the log below
  // the reported positions. If a crash moved them back, it would lack log that the slots need, and
  // stop acknowledging.
  const bool is_saving = context_.store.is_saving();
  GetSlotTableResponse table{
      .revision = metadata.configuration.revision,
      .slots = is_saving ? slot_table_.slots : context_.store.get_durable_slots(),
      .resync_counts = slot_table_.resync_counts,
      .prepared_removals = metadata.prepared_removals,
      .archive = metadata.archive,
      .adapter_metadata = metadata.adapter_metadata,
      .commit_lsn = context_.get_commit_lsn(),
      .offload = metadata.offload};
  for (const Slot& slot : slot_table_.slots) {
    if (slots_.is_connected(slot)) table.connected_replicas.push_back(slot.replica);
  }
  if (!is_saving) return on_done(std::move(table));
  context_.store.save([table = std::move(table), on_done](const Status& saved) {
    saved ? on_done(table) : on_done(make_error(saved.error()));
  });
}

void SlotRequests::begin_resync(const BeginResync& request, Callback<BeginResyncResponse> on_done) {
  const std::string& replica = request.replica;
  Slot* slot = slot_table_.find_slot(replica);
  if (!slot) return on_done(make_missing_slot_error(context_.metadata.configuration, replica));
  if (context_.is_sealed()) {
    return on_done(
        make_error(ErrorCode::kUnavailable,
                   "stream {}: promised_term={} is not active yet, so no slot can change",
                   context_.get_name(), context_.metadata.promised_term));
  }
  const Status dispensability = check_dispensable(*slot);
  if (request.requires_substitute && !dispensability) {
    return on_done(make_error(dispensability.error()));
  }
  if (LogCursor* reader = forwarder_.find_reader(replica)) {
    reader->close({ErrorCode::kUnavailable, "a resync of the replica began"});
  }
  const Lsn pinned_lsn = context_.get_commit_lsn();
  const Lsn previous_lsn = slot->flush_lsn;
  slot_table_.begin_resync(*slot, pinned_lsn);
  // Without a substitute, the replica's old state and the log from its slot are the second copy of
  // the database until it has a snapshot. Only a native reader moves its slot when it connects.
  if (!dispensability && get_database_traits(context_.metadata.configuration).embeds_client_library)
    slot->flush_lsn = std::min(previous_lsn, pinned_lsn);
  log_info("stream {}: slot {} at flush_lsn={} is resyncing from pinned_lsn={}",
           context_.get_name(), replica, slot->flush_lsn, pinned_lsn);
  context_.store.save([pinned_lsn, on_done](const Status& saved) {
    if (!saved) return on_done(make_error(saved.error()));
    on_done(BeginResyncResponse{pinned_lsn});
  });
}

}  // namespace walwitness

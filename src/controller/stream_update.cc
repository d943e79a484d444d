#include "controller/stream_update.h"

#include "base/check.h"
#include "base/codec.h"
#include "registry/event_log.h"

namespace walwitness {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

StreamUpdate::StreamUpdate(const ControlContext& context, const std::string& stream,
                           std::optional<StoredStream> known, Edit edit,
                           Callback<StoredStream> on_done, ChangeOrigin origin)
    : context_(context),
      key_(kStreamKeyPrefix + stream),
      edit_(std::move(edit)),
      on_done_(std::move(on_done)),
      origin_(std::move(origin)),
      should_read_reports_(!known),
      store_id_(context.registry.get_store_id()),
      deadline_(context.loop.get_time() + context.options.registry_timeout),
      retry_timer_(context.loop.create_timer([this] { read_record(); })) {
  if (!known) {
    read_record();
    return;
  }
  context_.loop.defer(lifetime_.guard([this, known = std::move(*known)] {
    // If another release encoded the record, the write conflicts and the record is read.
    edit_record(known, encode_record(known.record));
  }));
}

void StreamUpdate::read_record() {
  std::vector keys = {key_};
  if (should_read_reports_)
    keys.insert(keys.end(), {kRecoveryKey, kShutdownKeyPrefix, kClusterKey});
  const auto unread_count = std::make_shared<size_t>(keys.size());
  const auto stream = std::make_shared<Result<StoredStream>>();
  const auto value = std::make_shared<std::string>();
  auto on_read = [=, this](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) {
      lifetime_.reset();
      return retry_update(entries.error());
    }
    for (const RegistryEntry& entry : *entries) {
      if (entry.key == key_ && *stream) {
        *stream = decode_stream_entry(entry);
        *value = entry.value;
      }
      const std::string reason =
          entry.key == kClusterKey
              ? describe_restore(decode_cluster_entry(entry), context_.registry.get_store_id())
              : decode_rollback_reason(entry);
      if (!reason.empty()) {
        *stream = make_error(ErrorCode::kDataLoss, "{}", describe_rollback(reason));
      }
    }
    if (--*unread_count > 0) return;
    should_read_reports_ = false;
    *stream ? edit_record(std::move(**stream), std::move(*value)) : finish(std::move(*stream));
  };
  for (const std::string& key : keys) {
    context_.registry.read(key,
                           key.ends_with('/') ? Registry::Match::kPrefix : Registry::Match::kKey,
                           lifetime_.guard(on_read));
  }
}

void StreamUpdate::edit_record(StoredStream stream, std::string value) {
  const uint64_t store_id = context_.registry.get_store_id();
  if (const std::string reason = describe_restore({.store_id = store_id_}, store_id);
      !reason.empty()) {
    return finish(make_error(ErrorCode::kDataLoss, "{}", describe_rollback(reason)));
  }
  store_id_ = store_id;
  const StreamRecord before = stream.record;
  const Result<bool> is_changed = edit_(stream);
  if (!is_changed) return finish(make_error(is_changed.error()));
  if (!*is_changed) return finish(std::move(stream));
  if (const Status status = validate_configuration(stream.record.active); !status) {
    return finish(make_error(status.error()));
  }
  update_events(before, stream.record);
  RegistryWrite request{key_, encode_record(stream.record), stream.revision};
  if (stream.revision != 0) request.expected_value = std::move(value);
  auto on_written = [this, record = std::move(stream.record)](const Result<int64_t>& revision) {
    if (!revision) return retry_update(revision.error());
    finish(StoredStream{record, *revision});
  };
  context_.registry.write(std::move(request), lifetime_.guard(std::move(on_written)));
}

void StreamUpdate::update_events(const StreamRecord& before, StreamRecord& record) const {
  // An edit that replaces the whole record must not drop them.
  EventLog events = before.recent_events;
  if (!events.empty() && context_.options.list_stored_events) {
    const EventLog stored_events = context_.options.list_stored_events(record.active.stream);
    std::erase_if(events,
                  [&](const StreamEvent& event) { return find_event(stored_events, event); });
  }
  if (std::optional<StreamEvent> event = describe_change(before, record, origin_)) {
    event->time = std::chrono::floor<std::chrono::milliseconds>(context_.loop.get_unix_time());
    event->actor = context_.options.actor;
    events.push_back(std::move(*event));
  }
  record.recent_events = merge_events({}, events, kMaxRecentEventCount);
}

void StreamUpdate::retry_update(const Error& error) {
  if (error.code != ErrorCode::kConflict && error.code != ErrorCode::kUnavailable &&
      error.code != ErrorCode::kTimeout) {
    return finish(make_error(error));
  }
  // The first failure is always followed by a read: after a pause it shows that a write succeeded.
  if (++failure_count_ == 1) return read_record();
  if (context_.loop.get_time() < deadline_) return retry_timer_->start(kRetryDelay);
  finish(make_error(ErrorCode::kTimeout, "the update of {} has an unknown outcome: {}", key_,
                    error.message));
}

void StreamUpdate::finish(Result<StoredStream> result) {
  std::exchange(on_done_, {})(std::move(result));
}

Status check_stream_exists(const std::string& name, const StoredStream& stream) {
  if (stream.revision != 0 && !stream.record.is_deleted) return {};
  return make_error(ErrorCode::kNotFound, "stream {} does not exist", name);
}

std::string describe_concurrent_change(const StreamRecord& record) {
  return fmt::format(
      "another change came first: the registry has term={} revision={} claimed_term={}",
      record.active.term, record.active.revision, record.claimed_term);
}

StreamUpdate::Edit make_configuration_edit(const std::string& stream,
                                           std::function<Result<bool>(Configuration&)> change) {
  return [stream, change = std::move(change)](StoredStream& stored) -> Result<bool> {
    RETURN_IF_ERROR(check_stream_exists(stream, stored));
    ASSIGN_OR_RETURN(const bool is_changed, change(stored.record.active));
    if (!is_changed) return false;
    if (stored.record.pending) {
      return make_error(ErrorCode::kConflict, "stream {} is being reconfigured (cause={})", stream,
                        stored.record.pending->cause);
    }
    ++stored.record.active.revision;
    return true;
  };
}

bool is_same_configuration(const Configuration& active, const Configuration& checked) {
  return encode_struct(active) == encode_struct(checked);
}

bool can_prune_witnesses(const Configuration& configuration, const StreamStatus& status) {
  return !configuration.previous_witnesses.empty() && status.role == WitnessRole::kServing &&
         status.term == configuration.term && status.revision == configuration.revision &&
         status.incarnation == configuration.witness.incarnation && !status.is_backfilling;
}

}  // namespace walwitness

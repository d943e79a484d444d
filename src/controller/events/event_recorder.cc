#include "controller/events/event_recorder.h"

#include "base/logging.h"
#include "base/units.h"
#include "controller/events/change_description.h"

namespace walwitness {
namespace {

/// One write then usually covers all edits of a move, or a term and its pause.
constexpr Duration kWriteDelay = std::chrono::seconds(1);
/// The delay while failovers need etcd, and that of a standby, whose leader can be of release
/// 0.3.0.
constexpr Duration kMaxWriteDelay = std::chrono::seconds(15);
/// Every log host receives each write.
constexpr size_t kMaxWriteCount = 4;

/// Release 0.3.0 writes no events, and gives the cause only in the summary of a term.
ChangeOrigin infer_origin(const StreamRecord& before, const StreamRecord& after) {
  if (after.is_deleted) return {"delete"};
  if (after.active.term == before.active.term) return {};
  const std::string_view prefix = "cause=";
  const std::string& summary = after.activation_summary;
  if (!summary.starts_with(prefix)) return {"unknown"};
  return {summary.substr(prefix.size(), summary.find(' ') - prefix.size())};
}

Duration find_override_time(const EventLog& log, Duration time) {
  for (const StreamEvent& event : log) {
    if (!event.override_flag.empty()) time = std::max(time, event.time);
  }
  return time;
}

}  // namespace

void EventRecorder::apply_entry(const RegistryEntry& entry) {
  if (entry.key.starts_with(kHistoryKeyPrefix)) {
    const std::string stream = entry.key.substr(kHistoryKeyPrefix.size());
    StreamState& state = streams_[stream];
    state.history_entry = entry;
    state.override_time = find_override_time(list_stored_events(stream), state.override_time);
  } else if (entry.key.starts_with(kStreamKeyPrefix)) {
    const auto stream = cluster_.get_streams().find(entry.key.substr(kStreamKeyPrefix.size()));
    if (stream != cluster_.get_streams().end()) follow_record(stream->first, stream->second.record);
  }
}

void EventRecorder::follow_record(const std::string& stream, const StreamRecord& record) {
  StreamState& state = streams_[stream];
  const std::optional<StreamRecord> before = std::exchange(state.record, record);
  if (record.is_deleted) state.pause_meter = {};
  EventLog events = merge_events({}, record.recent_events);
  if (before) {
    std::erase_if(
        events, [&](const StreamEvent& event) { return find_event(before->recent_events, event); });
    // The actor's own event takes precedence.
    if (auto event = describe_change(*before, record, infer_origin(*before, record))) {
      event->time = std::chrono::floor<std::chrono::milliseconds>(context_.loop.get_unix_time());
      events = merge_events(std::move(events), {*event});
    }
  }
  if (events.empty()) return;
  const EventLog stored_events = list_stored_events(stream);
  for (const StreamEvent& event : events) {
    if (find_event(stored_events, event)) continue;
    const std::string line = fmt::format("stream {}: {}", stream, format_event(event));
    event.override_flag.empty() ? log_info("{}", line) : log_warning("{}", line);
    add_event(stream, event);
  }
  state.override_time = find_override_time(events, state.override_time);
}

void EventRecorder::add_event(const std::string& stream, const StreamEvent& event) {
  StreamState& state = streams_[stream];
  if (state.unstored_events.empty()) {
    state.wait_start_time = context_.loop.get_time();
    queued_streams_.push_back(stream);
  }
  state.unstored_events = merge_events(std::move(state.unstored_events), {event});
}

void EventRecorder::record_report(TimePoint request_time, const StreamStatus& report) {
  StreamState& state = streams_[report.stream];
  // The watch has yet to deliver the term's event.
  if (!state.record || report.term > state.record->active.term) return;
  const std::optional<Duration> pause =
      state.pause_meter.record_report(request_time, context_.loop.get_time(), report);
  if (!pause) return;
  log_info("stream {}: commits paused for at most {} before term={}", report.stream,
           format_duration(*pause), report.term);
  const EventLog log = merge_events(list_stored_events(report.stream), state.unstored_events);
  const auto activation = std::ranges::find(log, report.term, &StreamEvent::term);
  if (activation == log.end()) return;
  StreamEvent event = *activation;
  event.pause = pause;
  add_event(report.stream, event);
}

void EventRecorder::write_events(Activity activity) {
  const TimePoint now = context_.loop.get_time();
  const Duration delay =
      activity.is_leader && !activity.has_failover ? kWriteDelay : kMaxWriteDelay;
  while (!queued_streams_.empty() && write_count_ < kMaxWriteCount) {
    StreamState& state = streams_.at(queued_streams_.front());
    if (now - state.wait_start_time < delay) return;
    std::string stream = std::move(queued_streams_.front());
    queued_streams_.pop_front();
    if (start_write(stream, state)) {
      // Only the watch shows that the events are stored, so a failed write is repeated.
      state.wait_start_time = now;
      queued_streams_.push_back(std::move(stream));
    } else {
      state.unstored_events.clear();
    }
  }
}

bool EventRecorder::start_write(const std::string& stream, StreamState& state) {
  const RegistryEntry& entry = state.history_entry;
  const Result<EventLog> stored = entry.revision == 0 ? EventLog{} : decode_event_log(entry.value);
  if (!stored) {
    const bool is_newer = stored.error().code == ErrorCode::kUnsupportedVersion;
    log_warning("{} {}: {}", is_newer ? "not updating" : "replacing", entry.key, stored.error());
    if (is_newer) return false;
  }
  const EventLog log = merge_events(stored.value_or(EventLog{}), state.unstored_events);
  if (stored && log == *stored) return false;
  RegistryWrite request{kHistoryKeyPrefix + stream, encode_event_log(log), entry.revision};
  if (entry.revision != 0) request.expected_value = entry.value;
  ++write_count_;
  context_.registry.write(
      std::move(request), lifetime_.guard([this, stream](const Result<int64_t>& revision) {
        --write_count_;
        if (revision) return;
        log_debug("stream {}: cannot store events: {}", stream, revision.error());
      }));
  return true;
}

EventLog EventRecorder::list_stored_events(const std::string& stream) const {
  const auto state = streams_.find(stream);
  if (state == streams_.end() || state->second.history_entry.revision == 0) return {};
  return decode_event_log(state->second.history_entry.value).value_or(EventLog{});
}

Duration EventRecorder::get_override_time(const std::string& stream) const {
  const auto state = streams_.find(stream);
  return state == streams_.end() ? Duration{} : state->second.override_time;
}

}  // namespace walwitness

#pragma once

#include "registry/schema.h"

/// The past terms and edits of a stream. See docs/history.md.
namespace walwitness {

/// Followed by a stream name; the value is an encoded event log. Written by controllers.
inline const std::string kHistoryKeyPrefix = "/walwitness/history/";

/// Bounds a stream's event log.
inline constexpr size_t kMaxEventCount = 100;
/// Bounds StreamRecord::recent_events, which fills only while no controller runs.
inline constexpr size_t kMaxRecentEventCount = 16;
/// Bounds each string of an event.
inline constexpr size_t kMaxEventTextBytes = 512;

/// Ordered by (term, revision), which identifies an event.
using EventLog = std::vector<StreamEvent>;

/// The value of a history key. Every log host and most commands read all keys, so the events are
/// compressed.
struct HistoryRecord {
  /// Base64 of one zstd frame, which holds the wire encoding of a struct with the list of events.
  std::string events;
  WALWITNESS_FIELDS(events)
};

/// Returns nullptr unless `log` has an event with the term and revision of `event`.
const StreamEvent* find_event(const EventLog& log, const StreamEvent& event);

/// Adds the events that `log` lacks, and the pauses that it lacks. Then drops the oldest events
/// beyond `max_count`, except the newest overrides, which may take half of that count.
EventLog merge_events(EventLog log, const std::vector<StreamEvent>& events,
                      size_t max_count = kMaxEventCount);

std::string encode_event_log(const EventLog& log);
/// Fails with kUnsupportedVersion or kCorruption.
Result<EventLog> decode_event_log(std::string_view value);

}  // namespace walwitness

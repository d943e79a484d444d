#include "registry/event_log.h"

#include <zstd.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "io/base64.h"

namespace walwitness {
namespace {

/// Leaves room for fields of later releases.
constexpr size_t kMaxEncodedBytes = 2 * kMaxEventCount * 4 * kMaxEventTextBytes;

struct EventList {
  EventLog events;
  WALWITNESS_FIELDS(events)
};

std::pair<Term, uint64_t> get_event_key(const StreamEvent& event) {
  return {event.term, event.revision};
}

bool has_override(const StreamEvent& event) {
  return !event.override_flag.empty();
}

}  // namespace

const StreamEvent* find_event(const EventLog& log, const StreamEvent& event) {
  const auto found = std::ranges::lower_bound(log, get_event_key(event), {}, get_event_key);
  return found != log.end() && get_event_key(*found) == get_event_key(event) ? &*found : nullptr;
}

EventLog merge_events(EventLog log, const std::vector<StreamEvent>& events, size_t max_count) {
  for (StreamEvent event : events) {
    const auto stored = std::ranges::lower_bound(log, get_event_key(event), {}, get_event_key);
    for (std::string* text : {&event.cause, &event.actor, &event.override_flag, &event.change}) {
      text->resize(std::min(text->size(), kMaxEventTextBytes));
    }
    if (stored == log.end() || get_event_key(*stored) != get_event_key(event)) {
      log.insert(stored, std::move(event));
      continue;
    }
    // A controller that has missed the actor's event records the change without an actor.
    if (stored->actor.empty() && !event.actor.empty()) std::swap(*stored, event);
    if (!stored->pause) stored->pause = event.pause;
  }
  size_t override_count = std::ranges::count_if(log, has_override);
  for (auto event = log.begin(); log.size() > max_count;) {
    if (has_override(*event) && override_count <= max_count / 2) {
      ++event;
      continue;
    }
    override_count -= has_override(*event);
    event = log.erase(event);
  }
  return log;
}

std::string encode_event_log(const EventLog& log) {
  const std::string encoded = encode_struct(EventList{log});
  std::string frame(ZSTD_compressBound(encoded.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), encoded.data(), encoded.size(),
                                    ZSTD_CLEVEL_DEFAULT);
  CHECK(!ZSTD_isError(size), "ZSTD_compress failed: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return encode_record(HistoryRecord{encode_base64(frame)});
}

Result<EventLog> decode_event_log(std::string_view value) {
  ASSIGN_OR_RETURN(const HistoryRecord record, decode_record<HistoryRecord>(value));
  const std::string frame = decode_base64(record.events).value_or("");
  // The results for an invalid frame and for an unknown size exceed the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size <= kMaxEncodedBytes) {
    std::string encoded(size, '\0');
    if (ZSTD_decompress(encoded.data(), size, frame.data(), frame.size()) == size) {
      const Result<EventList> list = decode_struct<EventList>(encoded);
      if (list) return merge_events({}, list->events);
    }
  }
  return make_error(ErrorCode::kCorruption, "event log of size={} is malformed", value.size());
}

}  // namespace walwitness

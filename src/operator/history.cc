#include "operator/history.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/units.h"
#include "operator/status_format.h"

namespace walwitness {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kHistoryVersion = 1;

/// RFC 3339, in UTC.
std::string format_time(Duration unix_time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(unix_time);
  const auto milliseconds = std::chrono::floor<std::chrono::milliseconds>(unix_time) - seconds;
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(seconds.count()),
                     milliseconds.count());
}

std::string format_pause(std::optional<Duration> pause) {
  if (!pause) return "?";
  return *pause == Duration{} ? "-" : format_duration(*pause);
}

Result<EventLog> decode_events(const RegistryEntry& entry) {
  if (entry.key.starts_with(kHistoryKeyPrefix)) return decode_event_log(entry.value);
  ASSIGN_OR_RETURN(StreamRecord record, decode_record<StreamRecord>(entry.value));
  return std::move(record.recent_events);
}

}  // namespace

Result<std::vector<HistoryEntry>> collect_history(
    const std::vector<RegistryEntry>& entries, const std::string& stream,
    const std::function<void(const std::string& message)>& on_ignored) {
  std::map<std::string, EventLog> logs;
  for (const RegistryEntry& entry : entries) {
    for (const std::string& prefix : {kHistoryKeyPrefix, kStreamKeyPrefix}) {
      if (!entry.key.starts_with(prefix)) continue;
      const std::string name = entry.key.substr(prefix.size());
      if (!stream.empty() && name != stream) continue;
      const Result<EventLog> events = decode_events(entry);
      if (!events) on_ignored(fmt::format("ignoring {}: {}", entry.key, events.error().message));
      logs[name] = merge_events(std::move(logs[name]), events.value_or(EventLog{}));
    }
  }
  if (!stream.empty() && logs.empty()) {
    return make_error(ErrorCode::kNotFound, "stream {} does not exist", stream);
  }
  // The actors' clocks can differ, so an event is sorted by the latest time so far in its stream.
  std::multimap<Duration, HistoryEntry> sorted_entries;
  for (auto& [name, log] : logs) {
    Duration latest_time = Duration::min();
    for (StreamEvent& event : log) {
      latest_time = std::max(latest_time, event.time);
      sorted_entries.emplace(latest_time, HistoryEntry{name, std::move(event)});
    }
  }
  std::vector<HistoryEntry> history;
  for (auto& [time, entry] : sorted_entries) history.push_back(std::move(entry));
  return history;
}

std::string format_history_json(const std::vector<HistoryEntry>& history) {
  const auto convert_optional = [](const std::string& text) {
    return text.empty() ? Json() : Json(text);
  };
  Json events = Json::array();
  for (const auto& [stream, event] : history) {
    Json pause_seconds;
    if (event.pause) pause_seconds = std::chrono::duration<double>(*event.pause).count();
    events.push_back({{"time", format_time(event.time)},
                      {"stream", stream},
                      {"term", event.term.value},
                      {"revision", event.revision},
                      {"cause", event.cause},
                      {"actor", event.actor.empty() ? "unknown" : event.actor},
                      {"override", convert_optional(event.override_flag)},
                      {"pause_seconds", pause_seconds},
                      {"change", event.change}});
  }
  const Json json = {{"version", kHistoryVersion}, {"events", std::move(events)}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_history_table(const std::vector<HistoryEntry>& history) {
  if (history.empty()) return "no events\n";
  std::vector<std::vector<std::string>> rows = {
      {"TIME", "STREAM", "TERM", "CAUSE", "ACTOR", "OVERRIDE", "PAUSE", "CHANGE"}};
  for (const auto& [stream, event] : history) {
    const std::string pause = format_pause(event.pause);
    rows.push_back({format_time(event.time), stream, std::to_string(event.term.value), event.cause,
                    event.actor.empty() ? "unknown" : event.actor,
                    event.override_flag.empty() ? "-" : event.override_flag, pause, event.change});
  }
  return format_table(rows);
}

}  // namespace walwitness

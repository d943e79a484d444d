#pragma once

#include "registry/event_log.h"

/// The output of `walwitness history`.
namespace walwitness {

struct HistoryEntry {
  std::string stream;
  StreamEvent event;
};

/// Returns the events in the history keys and stream records among `entries`, of all streams or
/// only of a nonempty `stream`. They are ordered by time, except that each stream's keep their own
/// order. A key that does not decode is reported to `on_ignored`. Fails with kNotFound if `stream`
/// has no key.
Result<std::vector<HistoryEntry>> collect_history(
    const std::vector<RegistryEntry>& entries, const std::string& stream,
    const std::function<void(const std::string& message)>& on_ignored);

/// Returns one line.
std::string format_history_json(const std::vector<HistoryEntry>& history);
std::string format_history_table(const std::vector<HistoryEntry>& history);

}  // namespace walwitness

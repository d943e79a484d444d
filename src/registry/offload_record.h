#pragma once

#include <algorithm>

#include "protocol/offload_state.h"
#include "registry/schema.h"

namespace walwitness {

/// Followed by a stream name; the value is an OffloadRecord. Written by the leading controller.
inline const std::string kOffloadKeyPrefix = "/walwitness/offload/";

/// What must outlive a witness that has offloaded log. A stream uploads only while it has one.
struct OffloadRecord {
  SystemId system_id;
  /// The active term of the owner that reported the values.
  Term term;
  /// Objects that end at or below it may be deleted. Controllers only raise it. All objects of a
  /// deleted stream may be deleted.
  Lsn floor_lsn;
  OffloadState offload;
  std::vector<Slot> slots;
  WALWITNESS_FIELDS(system_id, term, floor_lsn, offload, slots)
  bool operator==(const OffloadRecord&) const = default;
};

/// Returns false for the record of a former stream of the same name, and of a later term.
inline bool is_record_of_stream(const OffloadRecord& record, const Configuration& configuration) {
  return record.system_id == configuration.system_id && !configuration.history.empty() &&
         configuration.history.front().term <= record.term && record.term <= configuration.term;
}

/// Returns the floor for `configuration`, of whose stream `record` must be. An override can start
/// a later term below the record's floor, which says nothing about that term's log.
inline Lsn get_recorded_floor(const OffloadRecord& record, const Configuration& configuration) {
  const History& history = configuration.history;
  const auto next = std::ranges::upper_bound(history, record.term, {}, &Timeline::term);
  return next == history.end() ? record.floor_lsn : std::min(record.floor_lsn, next->start_lsn);
}

/// Returns the part of `record`, which must be of the stream of `configuration`, that no later term
/// has dropped from the history.
OffloadRecord clip_record(OffloadRecord record, const Configuration& configuration);

}  // namespace walwitness

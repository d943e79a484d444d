#pragma once

#include <optional>
#include <string>

#include "walwitness/types.h"

namespace walwitness {

/// Objects begin and end at multiples of this many LSNs, except at the start of a run and at both
/// ends of a term. It is part of the format: only the simulator passes another value.
inline constexpr uint64_t kObjectGridBytes = 16 * kMiB;

/// Names the log [begin_lsn, end_lsn) that `term` wrote. See docs/disk-format.md.
struct ObjectId {
  uint64_t cluster_id = 0;
  std::string stream;
  SystemId system_id;
  Term term;
  Lsn begin_lsn;
  Lsn end_lsn;
  friend bool operator==(const ObjectId&, const ObjectId&) = default;
};

/// Returns "v1/CLUSTER_ID/STREAM/", with which all keys of the stream start.
std::string format_stream_prefix(uint64_t cluster_id, std::string_view stream);
/// Returns "v1/CLUSTER_ID/STREAM/SYSTEM_ID/TERM/BEGIN_LSN-END_LSN".
std::string format_object_key(const ObjectId& id);
/// Returns nullopt unless format_object_key gives exactly `key` for a nonempty range.
std::optional<ObjectId> parse_object_key(std::string_view key);

struct ObjectRange {
  Lsn begin_lsn;
  Lsn end_lsn;
  friend bool operator==(const ObjectRange&, const ObjectRange&) = default;
};

/// Returns the range of the object that contains `lsn`, in a run whose objects cover `run`.
/// Requires run.begin_lsn <= lsn < run.end_lsn.
ObjectRange get_object_range(ObjectRange run, Lsn lsn, uint64_t grid_bytes = kObjectGridBytes);

}  // namespace walwitness

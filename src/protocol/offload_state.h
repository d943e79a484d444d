#pragma once

#include <vector>

#include "walwitness/fields.h"
#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness {

/// The committed log in [begin_lsn, end_lsn), all of whose objects are in the object store.
struct OffloadedRun {
  /// The term that wrote the log, which need not be the uploader's.
  Term term;
  Lsn begin_lsn;
  Lsn end_lsn;
  /// The end of the last object. It exceeds end_lsn if an override has dropped the rest, or if the
  /// next run overlapped it.
  Lsn stored_end_lsn;
  WALWITNESS_FIELDS(term, begin_lsn, end_lsn, stored_end_lsn)
  bool operator==(const OffloadedRun&) const = default;
};

/// The part of a stream's log that is in an object store.
struct OffloadState {
  /// Two states fit a stream's metadata beside the largest values of its other fields.
  static constexpr size_t kMaxRunCount = 64;

  /// Identifies the store that holds `runs`. Not 0 if there are any.
  uint64_t store_id = 0;
  /// Their ranges [begin_lsn, end_lsn) are not empty, rise and do not overlap.
  std::vector<OffloadedRun> runs;
  WALWITNESS_FIELDS(store_id, runs)
  bool operator==(const OffloadState&) const = default;
};

/// Checks a state from the network, a disk or the registry.
Status validate_offload_state(const OffloadState& state);

}  // namespace walwitness

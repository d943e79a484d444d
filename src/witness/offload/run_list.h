#pragma once

#include <optional>

#include "object_store/object_key.h"
#include "protocol/offload_state.h"
#include "walwitness/history.h"

/// Operations on OffloadState::runs. They perform no I/O, and keep the runs sorted, nonempty and
/// disjoint. `grid_bytes` is StreamOptions::object_bytes.
namespace walwitness {

using OffloadedRuns = std::vector<OffloadedRun>;

inline OffloadedRun make_run_of(const ObjectId& id) {
  return {id.term, id.begin_lsn, id.end_lsn, id.end_lsn};
}

/// Returns the run that contains `lsn`, or nullptr.
const OffloadedRun* find_offloaded_run(const OffloadedRuns& runs, Lsn lsn);
/// Returns the first begin_lsn above `lsn`, or kMaxLsn.
Lsn find_next_run_start(const OffloadedRuns& runs, Lsn lsn);
/// Returns the first position from `lsn` on that no run contains.
Lsn skip_offloaded_log(const OffloadedRuns& runs, Lsn lsn);
uint64_t count_offloaded_bytes(const OffloadedRuns& runs);

/// Returns the union, which can exceed OffloadState::kMaxRunCount. `added` can be in any order.
OffloadedRuns merge_runs(OffloadedRuns runs, const OffloadedRuns& added, uint64_t grid_bytes);
/// Drops the objects that hold no log from `lsn` on.
void drop_runs_below(OffloadedRuns& runs, Lsn lsn, uint64_t grid_bytes);
void truncate_runs(OffloadedRuns& runs, Lsn end_lsn, uint64_t grid_bytes);
/// Drops the object that contains `lsn`. If that splits a run of a full list, the first run goes
/// too.
void drop_object(OffloadedRuns& runs, Lsn lsn, uint64_t grid_bytes);

/// Returns where the timeline of `term` ends, which is kMaxLsn for the last one, or nullopt if
/// `history` does not list it.
std::optional<Lsn> find_timeline_end(const History& history, Term term);
/// Returns the parts of `runs` that hold the log of `history`, or are of terms that it has pruned.
OffloadedRuns clip_runs(const OffloadedRuns& runs, const History& history, uint64_t grid_bytes);

}  // namespace walwitness

#include "witness/offload/run_list.h"

#include <algorithm>

namespace walwitness {
namespace {

Lsn round_down(Lsn lsn, uint64_t grid_bytes) {
  return Lsn{lsn.value - lsn.value % grid_bytes};
}

/// Requires run.begin_lsn < end_lsn. The last object keeps its key.
void truncate_run(OffloadedRun& run, Lsn end_lsn, uint64_t grid_bytes) {
  if (end_lsn >= run.end_lsn) return;
  run.end_lsn = end_lsn;
  run.stored_end_lsn =
      get_object_range({run.begin_lsn, run.stored_end_lsn}, Lsn{end_lsn.value - 1}, grid_bytes)
          .end_lsn;
}

}  // namespace

const OffloadedRun* find_offloaded_run(const OffloadedRuns& runs, Lsn lsn) {
  const auto run = std::ranges::upper_bound(runs, lsn, {}, &OffloadedRun::end_lsn);
  return run != runs.end() && run->begin_lsn <= lsn ? &*run : nullptr;
}

Lsn find_next_run_start(const OffloadedRuns& runs, Lsn lsn) {
  const auto run = std::ranges::upper_bound(runs, lsn, {}, &OffloadedRun::begin_lsn);
  return run == runs.end() ? kMaxLsn : run->begin_lsn;
}

Lsn skip_offloaded_log(const OffloadedRuns& runs, Lsn lsn) {
  while (const OffloadedRun* run = find_offloaded_run(runs, lsn)) lsn = run->end_lsn;
  return lsn;
}

uint64_t count_offloaded_bytes(const OffloadedRuns& runs) {
  uint64_t byte_count = 0;
  for (const OffloadedRun& run : runs) byte_count += run.end_lsn - run.begin_lsn;
  return byte_count;
}

OffloadedRuns merge_runs(OffloadedRuns runs, const OffloadedRuns& added, uint64_t grid_bytes) {
  runs.insert(runs.end(), added.begin(), added.end());
  std::ranges::stable_sort(runs, [](const OffloadedRun& left, const OffloadedRun& right) {
    return std::tie(left.begin_lsn, right.end_lsn) < std::tie(right.begin_lsn, left.end_lsn);
  });
  OffloadedRuns merged;
  for (const OffloadedRun& run : runs) {
    if (merged.empty()) {
      merged.push_back(run);
      continue;
    }
    OffloadedRun& last = merged.back();
    if (run.end_lsn <= last.end_lsn) continue;
    // One run can continue another only at a grid line, where both have an object boundary.
    if (run.term == last.term && run.begin_lsn <= round_down(last.end_lsn, grid_bytes)) {
      last.end_lsn = run.end_lsn;
      last.stored_end_lsn = run.stored_end_lsn;
    } else {
      truncate_run(last, run.begin_lsn, grid_bytes);
      merged.push_back(run);
    }
  }
  return merged;
}

void drop_runs_below(OffloadedRuns& runs, Lsn lsn, uint64_t grid_bytes) {
  std::erase_if(runs, [&](const OffloadedRun& run) { return run.end_lsn <= lsn; });
  if (runs.empty()) return;
  runs.front().begin_lsn = std::max(runs.front().begin_lsn, round_down(lsn, grid_bytes));
}

void truncate_runs(OffloadedRuns& runs, Lsn end_lsn, uint64_t grid_bytes) {
  std::erase_if(runs, [&](const OffloadedRun& run) { return run.begin_lsn >= end_lsn; });
  if (!runs.empty()) truncate_run(runs.back(), end_lsn, grid_bytes);
}

void drop_object(OffloadedRuns& runs, Lsn lsn, uint64_t grid_bytes) {
  const OffloadedRun* run = find_offloaded_run(runs, lsn);
  if (!run) return;
  const ObjectRange range = get_object_range({run->begin_lsn, run->end_lsn}, lsn, grid_bytes);
  OffloadedRuns later_runs = runs;
  drop_runs_below(later_runs, range.end_lsn, grid_bytes);
  truncate_runs(runs, range.begin_lsn, grid_bytes);
  runs.insert(runs.end(), later_runs.begin(), later_runs.end());
  if (runs.size() > OffloadState::kMaxRunCount) runs.erase(runs.begin());
}

std::optional<Lsn> find_timeline_end(const History& history, Term term) {
  const auto timeline = std::ranges::find(history, term, &Timeline::term);
  if (timeline == history.end() || term == Term{}) return std::nullopt;
  return std::next(timeline) == history.end() ? kMaxLsn : std::next(timeline)->start_lsn;
}

OffloadedRuns clip_runs(const OffloadedRuns& runs, const History& history, uint64_t grid_bytes) {
  OffloadedRuns clipped;
  for (OffloadedRun run : runs) {
    const Lsn end_lsn = run.term < get_pruned_term(history)
                            ? kMaxLsn
                            : find_timeline_end(history, run.term).value_or(Lsn{});
    if (run.begin_lsn >= std::min(end_lsn, run.end_lsn)) continue;
    truncate_run(run, end_lsn, grid_bytes);
    clipped.push_back(run);
  }
  return clipped;
}

}  // namespace walwitness

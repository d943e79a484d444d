#include "journal/read_plan.h"

namespace walwitness::journal {

Result<Extent> locate_lsn(const Catalog& catalog, LogId log_id, Lsn lsn) {
  const LogState* log = catalog.find_log(log_id);
  if (log == nullptr || lsn < log->marks.start_lsn || lsn >= log->flush_lsn) {
    return make_error(ErrorCode::kLogNotRetained, "log {} does not retain lsn={}", log_id, lsn);
  }
  const auto next = log->find_extent(lsn);
  if (next != log->extents.end() && next->begin_lsn <= lsn) return *next;
  const Lsn end_lsn = next != log->extents.end() ? next->begin_lsn : log->flush_lsn;
  return Extent{lsn, static_cast<uint32_t>(std::min<uint64_t>(end_lsn - lsn, UINT32_MAX))};
}

RawRead plan_read(const LogRange& range, const Extent& extent, const SegmentIndex* index,
                  uint64_t max_span_bytes) {
  RawRead read{range, extent.begin_lsn, extent.get_end_lsn()};
  read.range.end_lsn = extent.get_end_lsn();
  if (index == nullptr) return read;
  const Extent requested = extent.clip(range.begin_lsn, range.end_lsn);
  read.entries = index->find_entries(range.log_id, requested, max_span_bytes);
  if (!read.entries.empty()) {
    read.range.end_lsn = std::min(requested.get_end_lsn(), read.entries.back().get_end_lsn());
  } else if (const auto gaps =
                 index->find_gaps(range.log_id, extent.clip(range.begin_lsn, kMaxLsn));
             !gaps.empty()) {
    read.range.end_lsn = gaps.front().end_lsn;
  }
  return read;
}

}  // namespace walwitness::journal

#include "journal/evictor.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness::journal {
namespace {

/// With less retained log, the shortage is one of fragmentation, and compaction has cheap victims.
constexpr double kMinUsedFraction = 0.7;
/// The same once compaction has failed to keep up, so that commits are about to wait for it.
constexpr double kMinUsedFractionWhenExhausted = 1.0 / 3;
/// Time for the release to free its segments.
constexpr Duration kEvictionInterval = std::chrono::milliseconds(250);
/// A segment counts as freed if at most this part of its live bytes stays for compaction.
constexpr uint64_t kRemainderDivisor = 6;

}  // namespace

std::vector<LogId> choose_logs_to_evict(const Catalog& catalog,
                                        const std::vector<LogId>& expendable_log_ids) {
  std::vector<std::pair<LogId, const LogState*>> logs;
  std::vector<uint64_t> expendable_bytes(catalog.get_segments().size());
  for (const LogId log_id : expendable_log_ids) {
    const LogState* log = catalog.find_log(log_id);
    if (log == nullptr) continue;
    logs.emplace_back(log_id, log);
    for (const Extent& extent : log->extents) expendable_bytes[extent.segment_id] += extent.size;
  }
  std::vector<Extent> best_extents;
  uint64_t best_bytes = 0;
  for (const auto& [log_id, log] : logs) {
    std::vector<Extent> extents;
    uint64_t freed_bytes = 0;
    for (const Extent& extent : log->extents) {
      const uint64_t live_bytes = catalog.get_segments()[extent.segment_id].live_bytes;
      if (live_bytes - expendable_bytes[extent.segment_id] > live_bytes / kRemainderDivisor)
        continue;
      extents.push_back(extent);
      freed_bytes += extent.size;
    }
    if (freed_bytes <= best_bytes) continue;
    best_bytes = freed_bytes;
    best_extents = std::move(extents);
  }
  if (best_extents.empty()) return {};

  // The first segments also hold the other lanes' log, so the median byte decides.
  auto median = best_extents.begin();
  for (uint64_t byte_count = median->size; 2 * byte_count < best_bytes;)
    byte_count += (++median)->size;
  const SegmentId typical_id = median->segment_id;
  std::vector<LogId> log_ids;
  for (const auto& [log_id, log] : logs) {
    if (std::ranges::count(log->extents, typical_id, &Extent::segment_id) > 0) {
      log_ids.push_back(log_id);
    }
  }
  return log_ids;
}

bool Evictor::can_evict() const {
  const double min_fraction =
      pool_.is_exhausted() ? kMinUsedFractionWhenExhausted : kMinUsedFraction;
  return !has_failed_search_ && static_cast<double>(logs_.get_live_bytes()) >=
                                    min_fraction * static_cast<double>(context_.usable_bytes);
}

void Evictor::run_maintenance() {
  const TimePoint now = context_.loop.get_time();
  if (now < next_time_) return;
  has_failed_search_ = false;
  if (pool_.count_obtainable_segments() > pool_.get_low_segment_count() || !can_evict()) return;
  next_time_ = now + kEvictionInterval;
  const std::vector<LogId> log_ids =
      choose_logs_to_evict(context_.catalog, logs_.list_expendable_logs());
  has_failed_search_ = log_ids.empty();
  if (has_failed_search_) return;
  log_warning("journal {}: few segments are free; asking for the release of {} lagging logs",
              context_.options.directory, log_ids.size());
  for (const LogId log_id : log_ids) {
    logs_.request_eviction(log_id, context_.catalog.find_log(log_id)->flush_lsn);
  }
}

}  // namespace walwitness::journal

#include "journal/range_reader.h"

#include <utility>

#include "journal/read_plan.h"

namespace walwitness::journal {
namespace {

/// The part of a segment that one result comes from. The readers of a shared segment all complete
/// with the same device read, so this bounds what the lanes must verify and send at once.
constexpr uint64_t kMaxSpanBytes = 2 * kMiB;
constexpr uint64_t kReadAheadFactor = 4;

}  // namespace

void RangeReader::read_range(const ReadRequest& request, Callback<RawRead> on_done) {
  const LogRange& range = request.range;
  const Result<Extent> extent = locate_lsn(context_.catalog, range.log_id, range.begin_lsn);
  if (!extent) return on_done(make_error(extent.error()));
  if (extent->segment_id == kNoSegment) return on_done(plan_read(range, *extent, nullptr, 0));
  const bool is_loaded = context_.catalog.get_segment(extent->segment_id).index != nullptr;
  index_cache_.load_index(extent->segment_id, [this, request, extent = *extent, is_loaded,
                                               on_done = std::move(on_done)](const Status& status) {
    if (!status) return on_done(make_error(status.error()));
    // The extent may have been moved or released while the index was loaded.
    is_loaded ? read_extent(request, extent, on_done) : read_range(request, on_done);
  });
}

void RangeReader::read_extent(const ReadRequest& request, const Extent& extent,
                              Callback<RawRead> on_done) {
  const Segment& segment = context_.catalog.get_segment(extent.segment_id);
  const uint64_t span_bytes =
      std::min(kMaxSpanBytes * (request.is_read_ahead ? kReadAheadFactor : 1),
               context_.limits.cache_bytes / 8);
  const auto read =
      std::make_shared<RawRead>(plan_read(request.range, extent, segment.index.get(), span_bytes));
  read->has_read_error = segment.has_read_error;
  if (read->entries.empty()) return on_done(std::move(*read));

  const bool is_compaction = request.cursor == Consumer::kCompactionCursor;
  const LogId log_id = is_compaction ? kCompactionLogId : request.range.log_id;
  const Consumer consumer{request.target_log_id.value_or(log_id), request.cursor, log_id};
  budget_.record_reader(consumer, request.priority);
  const Lsn end_lsn = read->range.end_lsn;
  block_cache_.read_payloads(
      {extent.segment_id, consumer, record_demand(request, segment)}, read->entries,
      [this, consumer, read, &segment, is_read_ahead = request.is_read_ahead,
       on_done = std::move(on_done)](Result<std::vector<Bytes>> parts) {
        if (!parts) return on_done(make_error(parts.error()));
        if (!is_read_ahead)
          budget_.record_delivery(consumer, read->range.end_lsn - read->range.begin_lsn);
        read->parts = std::move(*parts);
        read->has_read_error = segment.has_read_error;
        on_done(std::move(*read));
      });
  if (request.is_sequential) read_ahead(request, end_lsn);
}

void RangeReader::read_ahead(const ReadRequest& request, Lsn begin_lsn) {
  const uint64_t cache_bytes = context_.limits.cache_bytes;
  if (budget_.get_queued_bytes() > cache_bytes / 2) return;
  const uint64_t size =
      std::min({kReadAheadFactor * (request.range.end_lsn - request.range.begin_lsn), kMiB,
                cache_bytes / 8, kMaxLsn - begin_lsn});
  read_range({{request.range.log_id, begin_lsn, begin_lsn + size},
              request.cursor,
              false,
              true,
              request.priority,
              request.target_log_id},
             [](const Result<RawRead>&) {});
}

double RangeReader::record_demand(const ReadRequest& request, const Segment& segment) {
  const auto get_share = [&](uint64_t byte_count) {
    return std::min(1.0, static_cast<double>(byte_count) / segment.data_bytes);
  };
  if (request.cursor == Consumer::kCompactionCursor) return get_share(segment.live_bytes);
  const LogId log_id = request.range.log_id;
  Demand& demand = demands_[segment.id];
  if (demand.log_ids.insert(log_id).second) {
    demand.byte_count += segment.index->get_log_bytes(log_id);
  }
  demand.density = get_share(demand.byte_count);

  // The readers of the log's previous segment are about to arrive in this one.
  const LogState& log = *context_.catalog.find_log(log_id);
  const auto extent = log.find_extent(request.range.begin_lsn);
  const SegmentId previous_id =
      extent == log.extents.begin() ? segment.id : std::prev(extent)->segment_id;
  double density = 0;
  for (const auto* demands : {&demands_, &previous_demands_}) {
    for (const SegmentId segment_id : {segment.id, previous_id}) {
      const auto found = demands->find(segment_id);
      if (found != demands->end()) density = std::max(density, found->second.density);
    }
  }
  return density;
}

void RangeReader::age_demand() {
  previous_demands_ = std::exchange(demands_, {});
}

}  // namespace walwitness::journal

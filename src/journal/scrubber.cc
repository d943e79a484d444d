#include "journal/scrubber.h"

#include "base/checksum.h"
#include "journal/part_joiner.h"

namespace walwitness::journal {
namespace {

constexpr uint64_t kStepBytes = 64 * kKiB;

}  // namespace

Scrubber::Scrubber(Context& context, IndexCache& index_cache, BlockCache& block_cache,
                   LogTable& logs)
    : context_(context),
      index_cache_(index_cache),
      block_cache_(block_cache),
      logs_(logs),
      timer_(context.loop.create_timer([this] { verify_next_step(); })) {}

void Scrubber::start_if_due() {
  const TimePoint now = context_.loop.get_time();
  const Duration interval = context_.options.scrub_interval;
  if (context_.options.scrub_bytes_per_second == 0 || segment_id_ != kNoSegment ||
      now < next_due_time_) {
    return;
  }
  const Segment* oldest = nullptr;
  for (const Segment& segment : context_.catalog.get_segments()) {
    if (segment.extent_count > 0 &&
        (oldest == nullptr || segment.scrub_time < oldest->scrub_time)) {
      oldest = &segment;
    }
  }
  if (oldest == nullptr) return;
  if (oldest->scrub_time != TimePoint() && now < oldest->scrub_time + interval) {
    next_due_time_ = oldest->scrub_time + interval;
    return;
  }
  segment_id_ = oldest->id;
  generation_ = oldest->generation;
  entry_position_ = 0;
  context_.catalog.get_segment(segment_id_).scrub_time = now;
  timer_->start({});
}

bool Scrubber::is_segment_unchanged() const {
  const Segment& segment = context_.catalog.get_segment(segment_id_);
  return segment.generation == generation_ && segment.extent_count > 0;
}

void Scrubber::verify_next_step() {
  if (context_.has_failed()) return;
  const auto finish_segment = [this] {
    segment_id_ = kNoSegment;
    start_if_due();
  };
  if (!is_segment_unchanged()) return finish_segment();
  index_cache_.load_index(segment_id_, [this, finish_segment](const Status& status) {
    if (!status) return finish_segment();
    const Segment& segment = context_.catalog.get_segment(segment_id_);
    if (entry_position_ == 0) report_gaps(segment);
    const std::span<const IndexEntry> all_entries = segment.index->get_entries();
    std::vector<IndexEntry> entries;
    uint64_t read_bytes = 0;
    for (; entry_position_ < all_entries.size() && read_bytes < kStepBytes; ++entry_position_) {
      const IndexEntry& entry = all_entries[entry_position_];
      if (!find_live_range(entry)) continue;
      const uint64_t gap_bytes =
          entries.empty() ? kBlockBytes : entry.offset - entries.back().get_end_offset();
      read_bytes += entry.get_stored_bytes() + std::min(gap_bytes, kBlockBytes);
      entries.push_back(entry);
    }
    if (entries.empty()) return finish_segment();
    const Duration pause =
        Duration(std::chrono::seconds(read_bytes)) / context_.options.scrub_bytes_per_second;
    block_cache_.read_payloads({segment_id_, {LogId{}, Consumer::kScrubCursor}, 0, true}, entries,
                               [this, entries, pause](const Result<std::vector<Bytes>>& parts) {
                                 if (parts) verify_payloads(entries, *parts);
                                 timer_->start(pause);
                               });
  });
}

void Scrubber::report_gaps(const Segment& segment) {
  for (const auto& [log_id, extent] : context_.catalog.list_extents(segment.id)) {
    for (const LogRange& gap : segment.index->find_gaps(log_id, extent)) logs_.post_damage(gap);
  }
}

std::optional<LogRange> Scrubber::find_live_range(const IndexEntry& entry) const {
  const LogState* log = context_.catalog.find_log(entry.log_id);
  if (log == nullptr) return std::nullopt;
  const auto extent = log->find_extent(entry.lsn);
  if (extent == log->extents.end() || extent->segment_id != segment_id_ ||
      entry.offset < extent->begin_offset || entry.offset >= extent->end_offset) {
    return std::nullopt;
  }
  const Extent live = extent->clip(entry.lsn, entry.get_end_lsn());
  if (live.size == 0) return std::nullopt;
  return LogRange{entry.log_id, live.begin_lsn, live.get_end_lsn()};
}

void Scrubber::verify_payloads(const std::vector<IndexEntry>& entries,
                               const std::vector<Bytes>& parts) {
  PartJoiner joiner(parts);
  for (const IndexEntry& entry : entries) {
    if (compute_checksum(joiner.take_bytes(entry.get_stored_bytes())) != entry.checksum) {
      if (const std::optional<LogRange> range = find_live_range(entry)) logs_.post_damage(*range);
    }
  }
}

}  // namespace walwitness::journal

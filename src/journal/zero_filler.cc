#include "journal/zero_filler.h"

namespace walwitness::journal {
namespace {

constexpr Duration kIdleDelay = std::chrono::milliseconds(100);
/// An append that arrives meanwhile waits for at most this much.
constexpr uint64_t kChunkBytes = 512 * kKiB;

}  // namespace

ZeroFiller::ZeroFiller(Context& context, SegmentPool& pool, const BatchWriter& writer,
                       const IoBudget& budget)
    : context_(context),
      pool_(pool),
      writer_(writer),
      budget_(budget),
      timer_(context.loop.create_timer([this] { fill_next_chunk(); })) {}

void ZeroFiller::run_maintenance() {
  if (pool_.filling_segment_id == kNoSegment && !timer_->is_started() &&
      find_unwritten_segment() != kNoSegment) {
    timer_->start(kIdleDelay);
  }
}

SegmentId ZeroFiller::find_unwritten_segment() const {
  std::vector<SegmentId> segment_ids = pool_.list_spare_segments();
  if (writer_.get_head_segment_id() != kNoSegment) {
    segment_ids.insert(segment_ids.begin(), writer_.get_head_segment_id());
  }
  uint64_t spare_bytes = 0;
  for (const SegmentId segment_id : segment_ids) {
    const Segment& segment = context_.catalog.get_segment(segment_id);
    if (spare_bytes >= context_.options.spare_bytes) break;
    if (segment.file && segment.written_bytes < context_.limits.segment_bytes) return segment_id;
    spare_bytes += context_.limits.segment_bytes;
  }
  return kNoSegment;
}

void ZeroFiller::fill_next_chunk() {
  const SegmentId segment_id = find_unwritten_segment();
  if (segment_id == kNoSegment || budget_.has_recent_batch(kIdleDelay)) {
    zeros_ = {};
    return run_maintenance();
  }
  const uint64_t segment_bytes = context_.limits.segment_bytes;
  if (zeros_.empty()) zeros_ = copy_to_blocks(std::string(std::min(kChunkBytes, segment_bytes), 0));
  // Every batch of the segment lies below written_bytes.
  const uint64_t offset = context_.catalog.change_segment(segment_id).written_bytes;
  pool_.filling_segment_id = segment_id;
  context_.write_segment(segment_id, offset, zeros_.slice(0, segment_bytes - offset), [this] {
    pool_.filling_segment_id = kNoSegment;
    // This starts the batch that was waiting for the chunk, if any.
    context_.run_maintenance();
    timer_->cancel();
    fill_next_chunk();
  });
}

}  // namespace walwitness::journal

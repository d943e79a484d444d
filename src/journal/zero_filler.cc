#include "journal/zero_filler.h"

namespace walwitness::journal {
namespace {

constexpr Duration kIdleDelay = std::chrono::milliseconds(100);
/// An append that arrives meanwhile waits for at most this much.
constexpr uint64_t kChunkBytes = 512 * kKiB;

}  // namespace

ZeroFiller::ZeroFiller(Context& context, SegmentPool& pool, const IoBudget& budget)
    : context_(context),
      pool_(pool),
      budget_(budget),
      timer_(context.loop.create_timer([this] { fill_next_chunk(); })) {}

void ZeroFiller::run_maintenance() {
  if (pool_.filling_segment_id == kNoSegment && !timer_->is_started() &&
      find_unwritten_segment() != kNoSegment) {
    timer_->start(kIdleDelay);
  }
}

SegmentId ZeroFiller::find_unwritten_segment() const {
  uint64_t spare_bytes = 0;
  for (const SegmentId segment_id : pool_.list_spare_segments()) {
    const Segment& segment = context_.catalog.get_segment(segment_id);
    if (spare_bytes >= context_.options.spare_bytes) break;
    if (segment.file && segment.written_bytes < context_.limits.segment_bytes) return segment_id;
    spare_bytes += context_.limits.segment_bytes;
  }
  return kNoSegment;
}

void ZeroFiller::fill_next_chunk() {
  const bool is_idle = !budget_.has_recent_batch(kIdleDelay) && context_.sequencer.try_pause();
  const SegmentId segment_id = is_idle ? find_unwritten_segment() : kNoSegment;
  if (segment_id == kNoSegment) {
    context_.sequencer.resume();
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
    const bool has_waiting_lane = context_.sequencer.resume();
    timer_->start(has_waiting_lane ? kIdleDelay : Duration{});
    context_.schedule_maintenance();
  });
}

}  // namespace walwitness::journal

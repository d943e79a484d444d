#include "journal/compactor.h"

#include <utility>

namespace walwitness::journal {
namespace {

/// Bounds both the time on the journal's loop and the delay that one write causes an append.
constexpr uint64_t kStepBytes = 256 * kKiB;

/// The highest live share of a victim. Copying a share s once amplifies writes by 1 + s.
constexpr double kMaxShareWithSpace = 1.0 / 6;
constexpr double kMaxShareAtCapacity = 0.5;
constexpr double kMaxShareWhenBlocking = 0.9;
/// Log with current replicas is released within this time, so a copy of it frees nothing.
constexpr Duration kTransientLifetime = std::chrono::seconds(1);

}  // namespace

Compactor::Compactor(Context& context, SegmentPool& pool, RangeReader& reader, IoBudget& budget,
                     LogTable& logs, const Evictor& evictor)
    : context_(context),
      pool_(pool),
      reader_(reader),
      budget_(budget),
      logs_(logs),
      evictor_(evictor),
      search_timer_(context.loop.create_timer([this] {
        if (std::exchange(is_search_due_, false)) context_.schedule_maintenance();
      })) {}

void Compactor::run_maintenance() {
  if (job_) {
    if (std::exchange(job_->is_suspended, false)) continue_job();
    return;
  }
  if (output_id_ != kNoSegment && context_.catalog.get_segment(output_id_).extent_count == 0) {
    close_output();
  }
  const bool has_spares = pool_.count_available_segments() >= pool_.get_spare_segment_count() + 2;
  if (pool_.has_victim() || (has_spares && !is_needed_for_appends())) return;
  is_search_due_ = search_timer_->is_started();
  if (is_search_due_) return;
  const SegmentId victim_id = choose_victim();
  if (victim_id == kNoSegment) {
    // A search reads every segment's state, so this keeps it under about 1% of the loop's time.
    return search_timer_->start(std::chrono::microseconds(context_.catalog.get_segments().size()));
  }
  const std::vector<LogExtent> extents = context_.catalog.list_extents(victim_id);
  job_ = Job{victim_id, {extents.begin(), extents.end()}};
  pool_.begin_compaction(victim_id);
  continue_job();
}

bool Compactor::is_needed_for_appends() const {
  return pool_.count_obtainable_segments() <= pool_.get_low_segment_count() &&
         !evictor_.can_evict();
}

SegmentId Compactor::choose_victim() {
  const Limits& limits = context_.limits;
  double max_share = 0;
  if (pool_.is_exhausted()) {
    max_share = kMaxShareWhenBlocking;
  } else if (is_needed_for_appends()) {
    max_share = kMaxShareAtCapacity;
  }
  const TimePoint now = context_.loop.get_time();
  const TimePoint settled_time = now - context_.options.compaction_delay;
  SegmentId victim_id = kNoSegment;
  // Recently closed segments come last, and otherwise those with the least live bytes first.
  std::pair victim_rank(true, 1.0);
  for (const Segment& segment : context_.catalog.get_segments()) {
    if (segment.state != SegmentState::kClosed || segment.extent_count == 0 ||
        segment.id == output_id_ || segment.has_read_error) {
      continue;
    }
    const double share =
        static_cast<double>(segment.live_bytes + segment.extent_count * kEntryOverheadBytes) /
        static_cast<double>(limits.get_segment_payload_bytes());
    // A segment whose log is still being released will soon be free without a copy.
    if (segment.live_bytes <= segment.stable_bytes / 2) {
      Segment& shrunk = context_.catalog.get_segment(segment.id);
      shrunk.stable_bytes = segment.live_bytes;
      shrunk.stable_time = now;
    }
    const bool is_settled = segment.stable_time <= settled_time;
    const std::pair rank(now - segment.close_time < kTransientLifetime, share);
    if (rank < victim_rank && share <= std::max(max_share, is_settled ? kMaxShareWithSpace : 0)) {
      victim_id = segment.id;
      victim_rank = rank;
    }
  }
  return victim_id;
}

void Compactor::continue_job() {
  if (context_.catalog.get_segment(job_->victim_id).extent_count == 0) job_->data = {};
  while (!context_.has_failed()) {
    if (job_->data.empty()) {
      skip_dead_sources();
      if (job_->sources.empty()) return batch_.entries.empty() ? finish_job() : write_batch();
      return read_source();
    }
    if (get_entry_capacity() > 0) {
      add_entry();
    } else if (!batch_.entries.empty()) {
      return write_batch();
    } else if (!switch_output()) {
      job_->is_suspended = true;
      return;
    }
  }
}

void Compactor::skip_dead_sources() {
  for (std::deque<LogExtent>& sources = job_->sources; !sources.empty(); sources.pop_front()) {
    auto& [log_id, source] = sources.front();
    const LogState* log = context_.catalog.find_log(log_id);
    if (log == nullptr || source.size == 0) continue;
    const auto current = log->find_extent(source.begin_lsn);
    if (current == log->extents.end() || !current->has_same_origin(source)) continue;
    source = source.clip(current->begin_lsn, current->get_end_lsn());
    if (source.size > 0) return;
  }
}

void Compactor::read_source() {
  const auto& [log_id, source] = job_->sources.front();
  const LogRange range{log_id, source.begin_lsn,
                       source.begin_lsn + std::min<uint64_t>(source.size, kStepBytes)};
  const bool is_urgent = is_needed_for_appends() || pool_.is_exhausted();
  reader_.read_range({range, Consumer::kCompactionCursor, source.size > kStepBytes, false,
                      is_urgent ? ReadPriority::kForeground : ReadPriority::kBackground},
                     [this](const Result<RawRead>& read) { handle_read(read); });
}

void Compactor::handle_read(const Result<RawRead>& read) {
  auto& [log_id, source] = job_->sources.front();
  if (read) {
    const VerifiedRead verified = verify_read(*read);
    job_->data = verified.data;
    if (verified.data.empty() && verified.has_read_error) {
      // The bytes stay in the victim, because a later read may succeed.
      logs_.post_damage(*verified.damaged_range);
      source = source.clip(verified.damaged_range->end_lsn, kMaxLsn);
    } else if (verified.data.empty()) {
      const Extent damaged = source.clip({}, verified.damaged_range->end_lsn);
      record_relocation({damaged.begin_lsn, damaged.size});
    }
  } else if (read.error().code != ErrorCode::kLogNotRetained) {
    // The victim's file cannot be opened now. The next maintenance tries again.
    job_->is_suspended = true;
    return;
  }
  // Cached reads complete at once, so the job yields here to other work.
  context_.loop.post(context_.guard([this] { continue_job(); }));
}

uint64_t Compactor::get_entry_capacity() const {
  if (output_id_ == kNoSegment) return 0;
  const Segment& output = context_.catalog.get_segment(output_id_);
  const uint64_t capacity_bytes =
      std::min(kStepBytes, compute_batch_capacity(context_.limits.segment_bytes, output.data_bytes,
                                                  output.index->get_entries().size()));
  const uint64_t used_bytes = sizeof(BatchHeader) + batch_.payload_bytes +
                              (batch_.entries.size() + 1) * kEntryOverheadBytes;
  return std::min(capacity_bytes - std::min(capacity_bytes, used_bytes), kMaxPayloadBytes);
}

void Compactor::add_entry() {
  const auto& [log_id, source] = job_->sources.front();
  const std::string_view payload = job_->data.view().substr(0, get_entry_capacity());
  const auto size = static_cast<uint32_t>(payload.size());
  const uint64_t position = sizeof(BatchHeader) + batch_.payload_bytes;
  if (batch_.entries.empty()) batch_.buffer = Buffer(kStepBytes);
  Entry entry{.log_id = log_id, .lsn = source.begin_lsn, .payload_bytes = size};
  std::ranges::copy(encoder_.encode_payload(entry, payload), batch_.buffer.data() + position);
  batch_.entries.push_back(entry);
  batch_.payload_bytes += entry.get_stored_bytes();
  job_->data.remove_prefix(size);
  const auto offset =
      static_cast<uint32_t>(context_.catalog.get_segment(output_id_).data_bytes + position);
  record_relocation(
      {source.begin_lsn, size, output_id_, offset, offset + entry.get_stored_bytes()});
}

void Compactor::record_relocation(const Extent& target) {
  auto& [log_id, source] = job_->sources.front();
  Relocation* last = job_->relocations.empty() ? nullptr : &job_->relocations.back();
  if (last != nullptr && last->source.has_same_origin(source) &&
      last->target.segment_id == target.segment_id &&
      last->target.get_end_lsn() == target.begin_lsn) {
    last->target.size += target.size;
    last->target.end_offset = target.end_offset;
  } else {
    job_->relocations.push_back({log_id, source, target});
  }
  source = source.clip(target.get_end_lsn(), kMaxLsn);
}

void Compactor::write_batch() {
  const Segment& output = context_.catalog.get_segment(output_id_);
  BatchHeader header{.offset = output.data_bytes, .generation = output.generation};
  const Bytes blocks = finish_batch(batch_.buffer, header, batch_.entries);
  auto on_written = [this, size = blocks.size()] {
    Segment& segment = context_.catalog.change_segment(output_id_);
    uint32_t offset = segment.data_bytes + sizeof(BatchHeader);
    for (const Entry& entry : batch_.entries) {
      segment.index->add_entry(entry, offset);
      offset += entry.get_stored_bytes();
    }
    segment.data_bytes += size;
    context_.add_to_statistic(&JournalStatistics::compacted_bytes, batch_.payload_bytes);
    batch_ = {};
    continue_job();
  };
  budget_.submit({kCompactionLogId, Consumer::kCompactionCursor}, blocks.size(), 0,
                 [this, blocks, on_written, offset = output.data_bytes](Task on_finished) {
                   context_.write_segment(output_id_, offset, blocks, [=] {
                     on_finished();
                     on_written();
                   });
                 });
}

bool Compactor::switch_output() {
  if (output_id_ != kNoSegment) {
    job_->filled_segment_ids.push_back(output_id_);
    pool_.close_segment(std::exchange(output_id_, kNoSegment));
  }
  const std::optional<SegmentId> segment_id = pool_.take_compaction_output();
  if (!segment_id) return false;
  output_id_ = *segment_id;
  return true;
}

void Compactor::finish_job() {
  Catalog& catalog = context_.catalog;
  for (const auto& [log_id, source, target] : job_->relocations) {
    for (const Extent& moved : catalog.relocate_extent(log_id, source, target)) {
      if (moved.segment_id != kNoSegment) continue;
      logs_.post_damage({log_id, moved.begin_lsn, moved.get_end_lsn()});
    }
  }
  for (const SegmentId id : job_->filled_segment_ids) pool_.return_compaction_output(id);
  job_.reset();
  pool_.finish_compaction();
}

void Compactor::close_output() {
  pool_.close_segment(output_id_);
  pool_.return_compaction_output(std::exchange(output_id_, kNoSegment));
}

}  // namespace walwitness::journal

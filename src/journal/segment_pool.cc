#include "journal/segment_pool.h"

#include <utility>

#include "base/arithmetic.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/file_removal.h"
#include "base/logging.h"

namespace walwitness::journal {
namespace {

/// The share of the pool that is usable. The rest keeps compaction productive at 100% use.
constexpr double kUsableFraction = 0.8;
/// Segments that the manifest names in advance for head 0, so that rotation does not wait for it.
constexpr size_t kSuccessorCount = 2;
/// See is_cycling_fast and journal/write-at-the-peak.md.
constexpr Duration kFastCyclePeriod = std::chrono::seconds(2);
/// Each one lets a manifest record cover another rotation, and adds a segment to a restart's scan.
constexpr uint64_t kMaxEarlySuccessorCount = 2;
/// With current replicas, a segment's log is released before its index is due. After a crash, a
/// deferred index is rebuilt from the batches when it is first needed.
constexpr Duration kIndexDelay = std::chrono::seconds(3);
/// Each holds a file descriptor.
constexpr size_t kMaxDeferredIndexCount = 64;
/// A damaged block of an inode table holds 16 files. With more than two such, the device has
/// failed.
constexpr size_t kMaxUnopenableSegmentCount = 32;

/// Returns the segments that appends can take while an eviction or a compaction frees others.
uint64_t get_margin_count(uint64_t segment_limit) {
  return std::clamp<uint64_t>(subtract_saturating(segment_limit / 6, kAppendThresholdCount), 1,
                              2 * kHeadCount);
}

}  // namespace

void SegmentPool::adopt_recovered_segments(const std::vector<SegmentId>& unlisted_segment_ids) {
  Catalog& catalog = context_.catalog;
  for (const SegmentId segment_id : unlisted_segment_ids) {
    static_cast<SegmentRecord&>(catalog.get_segment(segment_id)) = {.id = segment_id};
    catalog.set_segment_state(segment_id, SegmentState::kFree);
  }
  for (const SegmentId segment_id : std::vector(catalog.journal.active_segment_ids)) {
    close_segment(segment_id);
  }
  for (const Segment& segment : catalog.get_segments()) {
    if (segment.state != SegmentState::kAbsent) ++segment_count_;
    if (segment.state == SegmentState::kFree) add_free_segment(segment.id);
  }
}

uint64_t SegmentPool::get_segment_limit() const {
  return std::min(context_.limits.get_max_segment_count(manifest_bytes_), file_system_limit_);
}

uint64_t SegmentPool::count_available_without_successors() const {
  const Catalog& catalog = context_.catalog;
  uint64_t count = free_segment_ids_.size() + freed_segment_ids_.size() +
                   named_successor_ids_.size() + catalog.get_dead_segment_ids().size();
  if (victim_) {
    // A crash would make the victim live again, and free only the segment taken in exchange.
    count += victim_->is_exchanged ? 1 : 0;
    count -= catalog.get_dead_segment_ids().count(victim_->segment_id) +
             std::ranges::count(freed_segment_ids_, victim_->segment_id);
  }
  // Compaction's output is dead until its extents are moved, but is not available.
  for (const SegmentId segment_id : output_segment_ids_) {
    count -= catalog.get_dead_segment_ids().count(segment_id);
  }
  return count;
}

uint64_t SegmentPool::count_available_segments() const {
  return count_available_without_successors() + successor_count_;
}

uint64_t SegmentPool::count_obtainable_segments() const {
  return count_available_segments() + subtract_saturating(get_segment_limit(), segment_count_);
}

uint64_t SegmentPool::get_spare_segment_count() const {
  return context_.limits.spare_segment_count + 2 * (extra_head_count_ + count_early_successors());
}

bool SegmentPool::is_cycling_fast() const {
  const auto is_recent = [this](const std::optional<TimePoint>& time) {
    return time && context_.loop.get_time() - *time < kFastCyclePeriod;
  };
  return is_recent(rotation_times_[0]) && is_recent(early_release_time_) &&
         count_obtainable_segments() > get_low_segment_count() + get_segment_limit() / 3;
}

uint64_t SegmentPool::count_early_successors() const {
  if (!is_cycling_fast()) return 0;
  return std::min(kMaxEarlySuccessorCount,
                  context_.options.spare_bytes / context_.limits.segment_bytes / 2);
}

uint64_t SegmentPool::get_low_segment_count() const {
  return kAppendThresholdCount + get_short_lived_segment_count() +
         get_margin_count(get_segment_limit());
}

uint64_t SegmentPool::get_short_lived_segment_count() const {
  return get_margin_count(get_segment_limit()) / 2;
}

bool SegmentPool::is_exhausted() const {
  return count_obtainable_segments() <= kAppendThresholdCount + get_short_lived_segment_count();
}

void SegmentPool::publish_supply() {
  const uint64_t growth_count = subtract_saturating(get_segment_limit(), segment_count_);
  context_.sequencer.update_supply(
      std::exchange(new_successors_, {}), count_available_without_successors(),
      subtract_saturating(get_short_lived_segment_count(), growth_count));
  const std::vector<Head> retired_heads = context_.sequencer.access_heads([&](HeadTable& heads) {
    successor_count_ = heads.count_successors();
    extra_head_count_ = heads.count_extra_heads();
    heads.allow_early_retirement(is_cycling_fast());
    has_next_segment_ = !heads.list_next_segments().empty();
    auto taken_heads = heads.take_retired_heads(context_.catalog.journal.batch_sequence);
    has_retired_segment_ = heads.has_retired_segment();
    return taken_heads;
  });
  for (const Head& head : retired_heads) {
    head.is_transient ? close_transient_segment(head.segment_id) : close_segment(head.segment_id);
  }
}

void SegmentPool::run_maintenance() {
  store_deferred_indexes();
  if (is_file_operation_running_ || is_eviction_pending_) return;
  if (is_probe_due_) return probe_file_system();
  if (segment_count_ > get_segment_limit() && free_segment_ids_.size() > kAppendThresholdCount) {
    return remove_surplus_segment();
  }
  if (is_preparation_suspended_) return;
  if (const SegmentId segment_id = choose_segment_to_prepare(); segment_id != kNoSegment) {
    prepare_segment(segment_id);
  }
}

void SegmentPool::set_reserved_bytes(uint64_t byte_count) {
  const uint64_t count =
      (byte_count + context_.limits.segment_bytes - 1) / context_.limits.segment_bytes;
  if (std::exchange(reserved_segment_count_, count) == count) return;
  request_probe();
  context_.schedule_maintenance();
}

void SegmentPool::probe_file_system() {
  is_probe_due_ = false;
  is_file_operation_running_ = true;
  context_.run_blocking<uint64_t>(
      false,
      [&file_system = context_.loop.get_file_system(), directory = context_.options.directory] {
        return file_system.get_available_bytes(directory);
      },
      [this, reserved_count = reserved_segment_count_](const Result<uint64_t>& available_bytes) {
        is_file_operation_running_ = is_preparation_suspended_ = false;
        if (available_bytes) {
          const Limits& limits = context_.limits;
          const uint64_t count = segment_count_ + *available_bytes / limits.segment_bytes;
          const uint64_t min_count =
              kMinSegmentCount + limits.get_max_segment_count(manifest_bytes_) / 8;
          file_system_limit_ =
              std::max(subtract_saturating(count, reserved_count), std::min(count, min_count));
        }
        publish_space();
        context_.schedule_maintenance();
      });
}

SegmentId SegmentPool::choose_segment_to_prepare() {
  Catalog& catalog = context_.catalog;
  const uint64_t target_count =
      context_.is_opening() ? kAppendThresholdCount + 1 : get_spare_segment_count();
  for (size_t index = 0; index < std::min(free_segment_ids_.size(), target_count); ++index) {
    if (!catalog.get_segment(free_segment_ids_[index]).file) return free_segment_ids_[index];
  }
  const bool is_sufficient =
      count_available_segments() >= target_count && segment_count_ >= kMinSegmentCount;
  if (is_sufficient || !can_grow()) return kNoSegment;
  while (catalog.get_segment(lowest_unused_id_).state != SegmentState::kAbsent ||
         unopenable_segment_ids_.contains(lowest_unused_id_)) {
    ++lowest_unused_id_;
  }
  ++segment_count_;
  publish_space();
  return lowest_unused_id_;
}

void SegmentPool::prepare_segment(SegmentId segment_id) {
  is_file_operation_running_ = true;
  preparing_segment_id_ = segment_id;
  context_.run_blocking<PreparedFile>(
      true,
      [&file_system = context_.loop.get_file_system(), directory = context_.options.directory,
       record = SegmentRecord(context_.catalog.get_segment(segment_id)),
       segment_bytes = context_.limits.segment_bytes] {
        return prepare_segment_file(file_system, directory, record, segment_bytes);
      },
      [this, segment_id](const Result<PreparedFile>& prepared) {
        is_file_operation_running_ = false;
        preparing_segment_id_ = kNoSegment;
        finish_preparation(segment_id, prepared);
        publish_space();
        context_.schedule_maintenance();
      });
}

void SegmentPool::finish_preparation(SegmentId segment_id, const Result<PreparedFile>& prepared) {
  Segment& segment = context_.catalog.change_segment(segment_id);
  if (!prepared && prepared.error().code == ErrorCode::kNoSpace) {
    remove_from_pool(segment_id);
    file_system_limit_ = segment_count_;
    return;
  }
  if (!prepared && prepared.error().code == ErrorCode::kCorruption) {
    unopenable_segment_ids_.insert(segment_id);
    if (unopenable_segment_ids_.size() > kMaxUnopenableSegmentCount) {
      return context_.fail({ErrorCode::kIoError, prepared.error().message});
    }
    log_error("journal: replacing segment {}: {}", segment_id, prepared.error().message);
    context_.add_to_statistic(&JournalStatistics::recovery_problem_count, 1);
    remove_from_pool(segment_id);
    is_probe_due_ = true;
    return;
  }
  if (!prepared && prepared.error().code != ErrorCode::kUnavailable) {
    return context_.fail(prepared.error());
  }
  if (prepared) {
    if (prepared->was_allocated) segment.written_bytes = 0;
    segment.file = prepared->file;
  } else {
    log_warning("journal {}: cannot prepare segment {}: {}", context_.options.directory, segment_id,
                prepared.error());
    is_preparation_suspended_ = true;
    // The next attempt makes the name and size durable again.
    segment.written_bytes = 0;
  }
  if (segment.state == SegmentState::kAbsent) {
    context_.catalog.set_segment_state(segment_id, SegmentState::kFree);
    add_free_segment(segment_id);
  }
}

void SegmentPool::add_free_segment(SegmentId segment_id) {
  const auto is_written = [&](SegmentId id) {
    return context_.catalog.get_segment(id).written_bytes >= context_.limits.segment_bytes / 2;
  };
  auto position = free_segment_ids_.end();
  while (is_written(segment_id) && position != free_segment_ids_.begin() &&
         !is_written(*std::prev(position))) {
    --position;
  }
  // Otherwise appends would cycle through the whole pool after a backlog, and a device with a write
  // cache would stay at its sustained rate. The first segments stay in place: their files are open.
  if (is_written(segment_id) &&
      std::cmp_greater(position - free_segment_ids_.begin(), get_spare_segment_count())) {
    position = free_segment_ids_.begin() + static_cast<ptrdiff_t>(get_spare_segment_count());
  }
  free_segment_ids_.insert(position, segment_id);
}

void SegmentPool::remove_from_pool(SegmentId segment_id) {
  std::erase(free_segment_ids_, segment_id);
  std::erase(freed_segment_ids_, segment_id);
  context_.catalog.set_segment_state(segment_id, SegmentState::kAbsent);
  Segment& segment = context_.catalog.get_segment(segment_id);
  segment.file.reset();
  segment.written_bytes = 0;
  --segment_count_;
  lowest_unused_id_ = std::min(lowest_unused_id_, segment_id);
}

std::string SegmentPool::evict_segment(SegmentId segment_id) {
  remove_from_pool(segment_id);
  has_unrecorded_change_ = true;
  return get_segment_path(context_.options.directory, segment_id);
}

SegmentId SegmentPool::find_idle_free_segment() const {
  const auto found = std::find_if(
      free_segment_ids_.rbegin(), free_segment_ids_.rend(),
      [&](SegmentId id) { return id != filling_segment_id && id != preparing_segment_id_; });
  return found == free_segment_ids_.rend() ? kNoSegment : *found;
}

std::optional<std::string> SegmentPool::evict_for_manifest() {
  // Replay reaches the same releases, so the old manifest does not need a dead segment unless it
  // lists it as active, or lacks the move that emptied it.
  const auto dead = std::ranges::find_if(freed_segment_ids_, [&](SegmentId id) {
    return !recently_closed_ids_.contains(id) && !(victim_ && victim_->segment_id == id);
  });
  const SegmentId segment_id = dead != freed_segment_ids_.end() ? *dead : find_idle_free_segment();
  if (segment_id == kNoSegment) return std::nullopt;
  is_eviction_pending_ = true;
  return evict_segment(segment_id);
}

void SegmentPool::remove_surplus_segment() {
  is_file_operation_running_ = true;
  context_.run_blocking<void>(
      true,
      [&file_system = context_.loop.get_file_system(),
       path = evict_segment(find_idle_free_segment())] {
        return remove_file_if_present(file_system, path);
      },
      [this](const Status& status) {
        if (!status) return context_.fail(status.error());
        is_file_operation_running_ = false;
        is_probe_due_ = true;
        context_.schedule_maintenance();
      });
}

std::deque<SegmentId>::const_iterator SegmentPool::find_ready_segment() const {
  const auto end = free_segment_ids_.end();
  const auto search_end = free_segment_ids_.begin() +
                          std::min<size_t>(free_segment_ids_.size(), get_spare_segment_count());
  const auto found = std::find_if(free_segment_ids_.begin(), search_end, [&](SegmentId id) {
    return context_.catalog.get_segment(id).file && id != filling_segment_id;
  });
  return found == search_end ? end : found;
}

SegmentId SegmentPool::take_ready_segment(SegmentState state) {
  const auto position = find_ready_segment();
  const SegmentId segment_id = *position;
  free_segment_ids_.erase(position);
  Segment& segment = context_.catalog.get_segment(segment_id);
  segment.generation = context_.loop.generate_random();
  segment.data_bytes = segment.index_bytes = segment.index_checksum = 0;
  segment.index = std::make_shared<SegmentIndex>();
  segment.scrub_time = context_.loop.get_time();
  segment.has_read_error = false;
  context_.catalog.set_segment_state(segment_id, state);
  context_.schedule_maintenance();
  return segment_id;
}

std::optional<SegmentId> SegmentPool::take_compaction_output() {
  if (find_ready_segment() == free_segment_ids_.end()) return std::nullopt;
  const SegmentId segment_id = take_ready_segment(SegmentState::kClosed);
  pin_segment(context_, segment_id);
  output_segment_ids_.insert(segment_id);
  victim_->is_exchanged = true;
  return segment_id;
}

void SegmentPool::return_compaction_output(SegmentId segment_id) {
  output_segment_ids_.erase(segment_id);
  unpin_segment(context_, segment_id);
}

void SegmentPool::begin_compaction(SegmentId victim_id) {
  victim_ = Victim{victim_id};
  pin_segment(context_, victim_id);
}

void SegmentPool::finish_compaction() {
  victim_->phase = Victim::Phase::kMoved;
  has_unrecorded_change_ = true;
  unpin_segment(context_, victim_->segment_id);
  context_.schedule_maintenance();
}

void SegmentPool::close_segment(SegmentId segment_id) {
  ++closing_count_;
  store_index(segment_id, [this, segment_id] {
    --closing_count_;
    mark_closed(segment_id);
  });
}

void SegmentPool::close_transient_segment(SegmentId segment_id) {
  rotation_times_ = {rotation_times_[1], context_.loop.get_time()};
  if (!is_cycling_fast()) return close_segment(segment_id);
  deferred_indexes_.push_back({segment_id, context_.catalog.get_segment(segment_id).generation});
  mark_closed(segment_id);
}

void SegmentPool::mark_closed(SegmentId segment_id) {
  Segment& segment = context_.catalog.get_segment(segment_id);
  segment.close_time = segment.stable_time = context_.loop.get_time();
  segment.stable_bytes = segment.live_bytes;
  context_.catalog.set_segment_state(segment_id, SegmentState::kClosed);
  unrecorded_closed_ids_.insert(segment_id);
  context_.schedule_maintenance();
}

void SegmentPool::store_deferred_indexes() {
  for (; !deferred_indexes_.empty(); deferred_indexes_.pop_front()) {
    const auto [segment_id, generation] = deferred_indexes_.front();
    const Segment& segment = context_.catalog.get_segment(segment_id);
    if (segment.generation != generation || segment.state != SegmentState::kClosed) continue;
    if (segment.extent_count == 0) {
      index_cache_.insert(segment_id);
      continue;
    }
    if (context_.loop.get_time() - segment.close_time < kIndexDelay &&
        deferred_indexes_.size() <= kMaxDeferredIndexCount) {
      return;
    }
    store_index(segment_id, [this] {
      has_unrecorded_change_ |= !is_cycling_fast();
      context_.schedule_maintenance();
    });
  }
}

void SegmentPool::store_index(SegmentId segment_id, Task on_stored) {
  const Segment& segment = context_.catalog.get_segment(segment_id);
  const std::string_view encoded = view_array_as_bytes(segment.index->get_entries());
  const bool has_index = !encoded.empty() && segment.file && !segment.index->is_partial &&
                         segment.data_bytes + encoded.size() <= context_.limits.segment_bytes;
  auto finish = [this, segment_id, size = has_index ? encoded.size() : 0,
                 checksum = compute_checksum(encoded), on_stored = std::move(on_stored)] {
    Segment& closed = context_.catalog.change_segment(segment_id);
    closed.index_bytes = static_cast<uint32_t>(size);
    closed.index_checksum = checksum;
    index_cache_.insert(segment_id);
    on_stored();
    unpin_segment(context_, segment_id);
  };
  pin_segment(context_, segment_id);
  if (!has_index) return finish();
  write_index(segment_id, segment.index, 0, finish);
}

void SegmentPool::write_index(SegmentId segment_id, std::shared_ptr<const SegmentIndex> index,
                              uint64_t offset, Task on_written) {
  const std::string_view encoded = view_array_as_bytes(index->get_entries());
  if (offset >= encoded.size()) return on_written();
  const std::string_view part = encoded.substr(offset, context_.limits.index_part_bytes);
  context_.write_segment(segment_id, context_.catalog.get_segment(segment_id).data_bytes + offset,
                         copy_to_blocks(part), [=, this] {
                           write_index(segment_id, index, offset + part.size(), on_written);
                         });
}

std::vector<SegmentId> SegmentPool::list_spare_segments() const {
  std::vector<SegmentId> segment_ids =
      context_.sequencer.access_heads(std::mem_fn(&HeadTable::list_next_segments));
  for (const SegmentId segment_id : free_segment_ids_) {
    if (segment_ids.size() > context_.limits.spare_segment_count) break;
    segment_ids.push_back(segment_id);
  }
  return segment_ids;
}

bool SegmentPool::can_name_successor(uint64_t early_count) const {
  const size_t count = successor_count_ + named_successor_ids_.size();
  // The last free segment is for compaction, unless control mutations have nowhere to go. Their
  // segments hold no log bytes, so the previous head is recycled in exchange.
  const size_t kept_count = !has_next_segment_ && count == 0 ? 0 : 1;
  return count < kSuccessorCount + extra_head_count_ + early_count &&
         free_segment_ids_.size() > kept_count && find_ready_segment() != free_segment_ids_.end();
}

bool SegmentPool::has_recyclable_segment() const {
  return std::ranges::any_of(context_.catalog.get_dead_segment_ids(), [&](SegmentId id) {
    return context_.catalog.get_segment(id).pin_count == 0;
  });
}

bool SegmentPool::needs_checkpoint() const {
  // Waiting for the index lets one record cover the close and the next successor. Further heads
  // need their successors sooner, or their batches go to head 0.
  const bool is_closing = closing_count_ > 0 || (has_retired_segment_ && extra_head_count_ == 0);
  if (is_closing && successor_count_ > 0) return false;
  const bool is_close_due = !unrecorded_closed_ids_.empty() && !is_cycling_fast();
  return has_unrecorded_change_ || is_close_due || can_name_successor(0) ||
         (free_segment_ids_.size() <= 1 && has_recyclable_segment());
}

void SegmentPool::begin_checkpoint() {
  Catalog& catalog = context_.catalog;
  const TimePoint now = context_.loop.get_time();
  has_unrecorded_change_ = false;
  recently_closed_ids_ = std::exchange(unrecorded_closed_ids_, {});
  if (victim_ && victim_->phase == Victim::Phase::kMoved)
    victim_->phase = Victim::Phase::kRecording;
  for (const SegmentId segment_id : catalog.get_dead_segment_ids()) {
    if (catalog.get_segment(segment_id).pin_count == 0) freed_segment_ids_.push_back(segment_id);
  }
  for (const SegmentId segment_id : freed_segment_ids_) {
    if (now - catalog.get_segment(segment_id).close_time < kIndexDelay) early_release_time_ = now;
    index_cache_.erase(segment_id);
    catalog.set_segment_state(segment_id, SegmentState::kFree);
  }
  while (can_name_successor(count_early_successors())) {
    named_successor_ids_.push_back(take_ready_segment(SegmentState::kActive));
  }
}

void SegmentPool::finish_checkpoint() {
  if (victim_ && victim_->phase == Victim::Phase::kRecording) victim_.reset();
  is_eviction_pending_ = false;
  for (const SegmentId id : std::exchange(freed_segment_ids_, {})) add_free_segment(id);
  for (const SegmentId id : std::exchange(named_successor_ids_, {})) {
    const Segment& segment = context_.catalog.get_segment(id);
    new_successors_.push_back({id, segment.generation, segment.file});
  }
  publish_supply();
}

uint64_t SegmentPool::get_max_manifest_bytes() const {
  const Limits& limits = context_.limits;
  const uint64_t pool_bytes = segment_count_ * limits.segment_bytes;
  return align_down((limits.capacity_bytes - std::min(limits.capacity_bytes, pool_bytes)) / 2);
}

void SegmentPool::set_manifest_bytes(uint64_t file_bytes) {
  manifest_bytes_ = file_bytes;
  publish_space();
}

void SegmentPool::publish_space() {
  const Limits& limits = context_.limits;
  const auto get_usable_bytes = [&](uint64_t limit) {
    const uint64_t payload_bytes =
        (limit - std::min(limit, kOverheadSegmentCount)) * limits.get_segment_payload_bytes();
    return static_cast<uint64_t>(static_cast<double>(payload_bytes) * kUsableFraction);
  };
  context_.usable_bytes = get_usable_bytes(get_segment_limit());
  context_.max_usable_bytes = get_usable_bytes(limits.get_max_segment_count(manifest_bytes_));
  context_.disk_bytes = segment_count_ * limits.segment_bytes + 2 * manifest_bytes_;
}

}  // namespace walwitness::journal

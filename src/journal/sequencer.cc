#include "journal/sequencer.h"

#include <thread>
#include "base/trace.h"

namespace walwitness::journal {
namespace {

/// Lanes stage their small batches this far into the expected duration of a group. Earlier, more
/// input misses the next group; later, the group ends first more often.
constexpr int kStagingDeadlinePercent = 70;
/// A lane that was alone in the last group waits for no other, and for no lock.
constexpr int kSingleLaneDeadlinePercent = 90;
constexpr int kAveragedGroupCount = 8;

/// The lock is held for less time than a sleeping thread needs to wake up.
std::unique_lock<std::mutex> spin_and_lock(std::mutex& mutex) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (mutex.try_lock()) return {mutex, std::adopt_lock};
    std::this_thread::yield();
  }
  return std::unique_lock(mutex);
}

}  // namespace

Sequencer::Sequencer(const Limits& limits, WatermarkFile watermark_file,
                     std::shared_ptr<void> directory_lock)
    : heads_(limits),
      watermark_file_(std::move(watermark_file)),
      directory_lock_(std::move(directory_lock)) {}

void Sequencer::add_lane(size_t lane_index, Task wake_lane) {
  const std::lock_guard lock(mutex_);
  lanes_.resize(std::max(lanes_.size(), lane_index + 1));
  lanes_[lane_index].wake = std::move(wake_lane);
}

std::optional<Sequencer::Progress> Sequencer::get_progress(size_t lane_index, bool has_mutations) {
  const std::unique_lock lock = spin_and_lock(mutex_);
  if (!is_running_) return std::nullopt;
  Progress progress{.durable_sequence = durable_sequence_,
                    .group_count = group_count_,
                    .active_lane_count = active_lane_count_,
                    .last_group_bytes = group_bytes_,
                    .is_alone = active_lane_count_ == 1 && lanes_[lane_index].is_active};
  if (queue_.is_writing()) {
    const int percent =
        active_lane_count_ == 1 ? kSingleLaneDeadlinePercent : kStagingDeadlinePercent;
    progress.staging_deadline = group_start_time_ + group_duration_ * percent / 100;
  } else if (is_writer_woken_ && progress.is_alone) {
    // A batch that missed the starting group would be queued as the whole next one.
    progress.staging_deadline = TimePoint::max();
  }
  lanes_[lane_index].is_waiting |= has_mutations && progress.staging_deadline;
  return progress;
}

std::optional<Reservation> Sequencer::reserve_batch(size_t lane_index, size_t head_index,
                                                    const Stager& stage) {
  const std::unique_lock lock = spin_and_lock(mutex_);
  if (!is_running_) return std::nullopt;
  const auto supply = std::pair(heads_.count_successors(), heads_.count_extra_heads());
  Head* head = is_paused_ ? nullptr : heads_.find_or_open_head(head_index);
  if (supply != std::pair(heads_.count_successors(), heads_.count_extra_heads())) report_change();
  const Batch* batch =
      head ? &stage(heads_.get_free_bytes(*head), heads_.get_admission(*head)) : nullptr;
  if (batch == nullptr || batch->get_entries().empty()) {
    lanes_[lane_index].is_waiting = true;
    return std::nullopt;
  }
  return heads_.reserve_space(*head, batch->get_max_size(), batch->get_index_entry_count());
}

uint64_t Sequencer::place_batch(size_t lane_index, const Reservation& reservation,
                                SealedBatch sealed) {
  std::unique_lock lock = spin_and_lock(mutex_);
  const uint64_t sequence = last_sequence_ + 1;
  if (!is_running_) return sequence;
  Head& head = heads_.take_reservation(reservation);
  head.last_sequence = lanes_[lane_index].last_sequence = last_sequence_ = sequence;
  sealed.batch.segment_id = head.segment_id;
  BatchHeader& header = sealed.batch.header;
  header.offset = static_cast<uint32_t>(head.offset);
  header.generation = head.generation;
  header.sequence = sequence;
  header.durable_sequence = durable_sequence_;
  store_batch_header(header, sealed.header_target);
  head.offset += sealed.blocks.size();
  queue_.add_batch(head.file, std::move(sealed.batch), std::move(sealed.blocks));
  if (queue_.is_writing() || std::exchange(is_writer_woken_, true)) return sequence;
  lock.unlock();
  wake_writer_();
  return sequence;
}

Sequencer::Group Sequencer::start_group(TimePoint now) {
  const std::unique_lock lock = spin_and_lock(mutex_);
  is_writer_woken_ = false;
  return is_running_ ? form_group(now) : Group();
}

Sequencer::Group Sequencer::form_group(TimePoint now) {
  Group group{queue_.start_group()};
  if (group.writes.empty()) return group;
  group_bytes_ = 0;
  for (const SegmentWrite& write : group.writes) {
    for (const Bytes& part : write.parts) group_bytes_ += part.size();
  }
  heads_.retire_head_before_split(group_bytes_);
  group.directory_lock = directory_lock_;
  group_start_time_ = now;
  ++group_count_;
  return group;
}

Sequencer::Group Sequencer::finish_group(TimePoint now) {
  const std::unique_lock lock = spin_and_lock(mutex_);
  if (!is_running_) return {};
  const size_t first_index = durable_batches_.size();
  queue_.finish_group(now, durable_batches_);
  for (const DurableBatch& batch : std::span(durable_batches_).subspan(first_index)) {
    statistics_.appended_bytes += batch.log_bytes;
  }
  const uint64_t previous_sequence =
      std::exchange(durable_sequence_, durable_batches_.back().header.sequence);
  watermark_file_.store_sequence(durable_sequence_);
  const Duration duration = now - group_start_time_;
  if (group_duration_ == Duration{}) group_duration_ = duration;
  // One stall must not delay the deadlines of the following groups.
  group_duration_ +=
      (std::min(duration, 2 * group_duration_) - group_duration_) / kAveragedGroupCount;
  record_trace({TraceEvent::kGroupWritten, 0, durable_sequence_,
                static_cast<uint64_t>(duration.count()), now});
  statistics_.written_bytes += group_bytes_;
  statistics_.flush_latency_ns.record(duration.count());
  statistics_.batch_bytes.record(group_bytes_);
  if (!is_journal_polling_ || heads_.has_retired_segment() ||
      heads_.get_admission() != Admission::kAll) {
    report_change();
  }

  Group group = form_group(now);
  active_lane_count_ = 0;
  for (LaneState& lane : lanes_) {
    const bool was_waiting = std::exchange(lane.is_waiting, false);
    lane.is_active = lane.last_sequence > previous_sequence;
    if (lane.is_active) ++active_lane_count_;
    if (was_waiting || lane.is_active) group.lane_wakeups.push_back(lane.wake);
  }
  return group;
}

void Sequencer::report_failure(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_running_, false)) return;
  failure_ = error;
  report_change();
}

void Sequencer::start(const Watermark& watermark, ChangeHandler on_change, Task wake_writer) {
  const std::lock_guard lock(mutex_);
  incarnation_ = watermark.incarnation;
  last_sequence_ = durable_sequence_ = watermark.batch_sequence;
  watermark_file_.store(watermark);
  on_change_ = std::move(on_change);
  wake_writer_ = std::move(wake_writer);
  is_running_ = true;
}

void Sequencer::stop() {
  const std::lock_guard lock(mutex_);
  is_running_ = false;
}

void Sequencer::close() {
  const std::lock_guard lock(mutex_);
  is_running_ = false;
  watermark_file_ = {};
  queue_ = {};
  directory_lock_.reset();
  on_change_ = nullptr;
}

std::optional<Error> Sequencer::get_failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

std::vector<DurableBatch> Sequencer::take_batches() {
  const std::lock_guard lock(mutex_);
  std::vector<DurableBatch> batches = std::exchange(durable_batches_, {});
  is_journal_polling_ = !batches.empty();
  is_change_reported_ = false;
  return batches;
}

void Sequencer::expedite() {
  const std::lock_guard lock(mutex_);
  is_journal_polling_ = false;
  if (!durable_batches_.empty()) report_change();
}

void Sequencer::update_supply(std::vector<Head> new_successors, uint64_t other_available_count,
                              uint64_t short_lived_count) {
  const std::lock_guard lock(mutex_);
  const Admission admission = heads_.get_admission();
  const bool has_new_successor = !new_successors.empty();
  heads_.update_supply(std::move(new_successors), other_available_count, short_lived_count);
  is_short_of_space_ = heads_.get_admission() != Admission::kAll;
  if (has_new_successor || heads_.get_admission() != admission) wake_lanes();
}

bool Sequencer::try_pause() {
  const std::lock_guard lock(mutex_);
  is_paused_ =
      durable_sequence_ == last_sequence_ && durable_batches_.empty() && !heads_.has_reservation();
  return is_paused_;
}

bool Sequencer::resume() {
  const std::lock_guard lock(mutex_);
  return std::exchange(is_paused_, false) && wake_lanes();
}

uint64_t Sequencer::get_last_sequence() const {
  const std::lock_guard lock(mutex_);
  return last_sequence_;
}

std::optional<uint64_t> Sequencer::find_oldest_write() const {
  const std::lock_guard lock(mutex_);
  return durable_sequence_ < last_sequence_ ? std::optional(durable_sequence_ + 1) : std::nullopt;
}

Watermark Sequencer::get_watermark() const {
  const std::lock_guard lock(mutex_);
  return {incarnation_, durable_sequence_};
}

void Sequencer::add_statistics(JournalStatistics& statistics) const {
  const std::lock_guard lock(mutex_);
  statistics.appended_bytes += statistics_.appended_bytes;
  statistics.written_bytes += statistics_.written_bytes;
  statistics.flush_latency_ns = statistics_.flush_latency_ns;
  statistics.batch_bytes = statistics_.batch_bytes;
}

void Sequencer::report_change() {
  if (!std::exchange(is_change_reported_, true)) on_change_();
}

bool Sequencer::wake_lanes() {
  bool has_woken_lane = false;
  for (LaneState& lane : lanes_) {
    if (!std::exchange(lane.is_waiting, false)) continue;
    lane.wake();
    has_woken_lane = true;
  }
  return has_woken_lane;
}

}  // namespace walwitness::journal

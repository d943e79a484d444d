#include "journal/sequencer.h"

#include <thread>

#include "base/arithmetic.h"
#include "journal/segment_scanner.h"

namespace walwitness::journal {
namespace {

/// A crash leaves the writes in flight as a hole, which recovery must be able to skip.
constexpr uint64_t kMinCapacityBytes = 16 * kKiB;
constexpr uint64_t kMaxWritingBytes = kSearchBytes - kMaxLaneCount * kMinCapacityBytes;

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
    : max_batch_bytes_(limits.max_batch_bytes),
      heads_(limits),
      watermark_file_(std::move(watermark_file)),
      directory_lock_(std::move(directory_lock)) {}

std::optional<Sequencer::Placement> Sequencer::place_batch(size_t lane_index, size_t head_index,
                                                           const Stager& stage,
                                                           const Task& wake_lane) {
  const std::unique_lock lock = spin_and_lock(mutex_);
  if (!is_running_) return std::nullopt;
  if (lane_index >= lanes_.size()) lanes_.resize(lane_index + 1);
  LaneState& lane = lanes_[lane_index];
  const auto supply = std::pair(heads_.count_successors(), heads_.count_extra_heads());
  Head* head = is_paused_ ? nullptr : heads_.find_or_open_head(head_index);
  if (supply != std::pair(heads_.count_successors(), heads_.count_extra_heads())) report_change();
  const uint64_t free_bytes = align_down(subtract_saturating(kMaxWritingBytes, writing_bytes_));
  const Batch* batch = nullptr;
  if (head != nullptr) {
    batch = &stage(std::min({heads_.get_free_bytes(*head), max_batch_bytes_,
                             std::max(free_bytes, kMinCapacityBytes)}),
                   heads_.get_admission());
  }
  if (batch == nullptr || batch->get_entries().empty()) {
    lane.wake = wake_lane;
    return std::nullopt;
  }

  BatchHeader header{.offset = static_cast<uint32_t>(head->offset),
                     .generation = head->generation,
                     .sequence = last_sequence_ + 1,
                     .durable_sequence = get_durable_sequence()};
  if (lane.durable_sequence > header.durable_sequence) {
    header.predecessor_distance = static_cast<uint32_t>(header.sequence - lane.durable_sequence);
  }
  lane.writing_sequence = ++last_sequence_;
  writing_bytes_ += batch->get_size();
  Placement placement{head->segment_id, head->file, header, directory_lock_};
  heads_.add_batch(*head, header.sequence, batch->get_size(), batch->get_index_entry_count());
  return placement;
}

bool Sequencer::finish_batch(size_t lane_index, DurableBatch batch) {
  const std::unique_lock lock = spin_and_lock(mutex_);
  if (!is_running_) return false;
  const uint64_t sequence = batch.header.sequence;
  const uint64_t size = batch.header.get_batch_bytes();
  lanes_[lane_index].writing_sequence = 0;
  lanes_[lane_index].durable_sequence = sequence;
  writing_bytes_ -= size;
  watermark_file_.store_sequences(get_durable_sequence(), lane_index, sequence);
  statistics_.appended_bytes += batch.header.payload_bytes - batch.metadata.size();
  statistics_.written_bytes += size;
  statistics_.flush_latency_ns.record(batch.write_latency.count());
  statistics_.batch_bytes.record(size);
  durable_batches_.emplace(sequence, std::move(batch));
  if (!is_journal_polling_ || heads_.has_retired_segment() ||
      heads_.get_admission() != Admission::kAll) {
    report_change();
  }
  return true;
}

void Sequencer::report_failure(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_running_, false)) return;
  failure_ = error;
  report_change();
}

void Sequencer::start(const Watermark& watermark, ChangeHandler on_change) {
  const std::lock_guard lock(mutex_);
  incarnation_ = watermark.incarnation;
  last_sequence_ = taken_sequence_ = watermark.batch_sequence;
  watermark_file_.store(watermark);
  on_change_ = std::move(on_change);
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
  directory_lock_.reset();
  on_change_ = nullptr;
}

std::optional<Error> Sequencer::get_failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

std::vector<DurableBatch> Sequencer::take_batches() {
  std::vector<DurableBatch> batches;
  const std::lock_guard lock(mutex_);
  while (auto node = durable_batches_.extract(taken_sequence_ + 1)) {
    batches.push_back(std::move(node.mapped()));
    ++taken_sequence_;
  }
  is_journal_polling_ = !batches.empty();
  is_change_reported_ = false;
  return batches;
}

void Sequencer::expedite() {
  const std::lock_guard lock(mutex_);
  is_journal_polling_ = false;
  if (durable_batches_.contains(taken_sequence_ + 1)) report_change();
}

void Sequencer::update_supply(std::vector<Head> new_successors, uint64_t other_available_count) {
  const std::lock_guard lock(mutex_);
  const Admission admission = heads_.get_admission();
  const bool has_new_successor = !new_successors.empty();
  heads_.update_supply(std::move(new_successors), other_available_count);
  is_short_of_space_ = heads_.get_admission() != Admission::kAll;
  if (has_new_successor || heads_.get_admission() != admission) wake_lanes();
}

bool Sequencer::try_pause() {
  const std::lock_guard lock(mutex_);
  is_paused_ = taken_sequence_ == last_sequence_;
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
  const uint64_t sequence = get_durable_sequence();
  return sequence < last_sequence_ ? std::optional(sequence + 1) : std::nullopt;
}

Watermark Sequencer::get_watermark() const {
  const std::lock_guard lock(mutex_);
  const uint64_t sequence = get_durable_sequence();
  const bool is_complete = std::ranges::all_of(
      lanes_, [&](const LaneState& lane) { return lane.durable_sequence <= sequence; });
  return {is_complete ? incarnation_ : Incarnation{}, sequence};
}

void Sequencer::add_statistics(JournalStatistics& statistics) const {
  const std::lock_guard lock(mutex_);
  statistics.appended_bytes += statistics_.appended_bytes;
  statistics.written_bytes += statistics_.written_bytes;
  statistics.flush_latency_ns = statistics_.flush_latency_ns;
  statistics.batch_bytes = statistics_.batch_bytes;
}

uint64_t Sequencer::get_durable_sequence() const {
  uint64_t sequence = last_sequence_;
  for (const LaneState& lane : lanes_) {
    if (lane.writing_sequence != 0) sequence = std::min(sequence, lane.writing_sequence - 1);
  }
  return sequence;
}

void Sequencer::report_change() {
  if (!std::exchange(is_change_reported_, true)) on_change_();
}

bool Sequencer::wake_lanes() {
  bool has_woken_lane = false;
  for (LaneState& lane : lanes_) {
    if (!lane.wake) continue;
    std::exchange(lane.wake, nullptr)();
    has_woken_lane = true;
  }
  return has_woken_lane;
}

}  // namespace walwitness::journal

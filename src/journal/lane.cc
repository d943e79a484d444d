#include "journal/lane.h"

#include <bitset>
#include <utility>

#include "base/arithmetic.h"
#include "base/trace.h"
#include "journal/journal_log.h"

namespace walwitness::journal {
namespace {

constexpr Duration kLazyDelay = std::chrono::milliseconds(50);
/// This much log is staged without waiting for the deadline. Less would add too much padding.
constexpr uint64_t kEarlyBatchBytes = 64 * kKiB;
/// A log that has queued no more than this is quiet, and is staged even if its lane's share is
/// full.
constexpr uint64_t kMaxQuietBytes = 16 * kKiB;
/// The batch that fills a lane's share of a group can exceed it by this part, and so can quiet
/// logs.
constexpr uint64_t kExcessShareDivisor = 4;
/// The active lanes share this many times max_batch_bytes per group, so that an overload lengthens
/// a quiet log's write no more on a machine with many lanes.
constexpr uint64_t kGroupBatchCount = 2;
/// After a group of half this size, groups are long, and the lanes share only this. See
/// journal/fair-lanes.md for the throughput and the latency at other values.
constexpr uint64_t kLongGroupBytes = 2 * kMiB;

uint64_t compute_lane_share(uint64_t max_batch_bytes, size_t lane_count, bool are_groups_long) {
  const uint64_t share_bytes =
      max_batch_bytes * kGroupBatchCount / std::max<uint64_t>(lane_count, kGroupBatchCount);
  if (!are_groups_long) return share_bytes;
  return std::min(share_bytes,
                  std::max(kLongGroupBytes, max_batch_bytes) / std::max<size_t>(lane_count, 1));
}

}  // namespace

Lane::Lane(JournalPort& port, std::shared_ptr<LaneContext> context, EventLoop& loop, size_t index)
    : port_(port),
      context_(std::move(context)),
      loop_(loop),
      index_(index),
      planner_(context_->limits, context_->recent_appends),
      batch_(context_->limits.max_batch_bytes, context_->options.uses_huge_pages) {}

void Lane::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (open_log_count_ > 0) loop_.post(std::move(task));
}

Task Lane::bind_weakly(void (Lane::*method)()) {
  return [weak_lane = weak_from_this(), method] {
    if (const std::shared_ptr<Lane> lane = weak_lane.lock()) (*lane.*method)();
  };
}

void Lane::attach_log() {
  std::unique_lock lock(mutex_);
  if (open_log_count_++ > 0) return;
  lock.unlock();
  lazy_timer_ = loop_.create_timer([this] { handle_lazy_timeout(); });
  deadline_timer_ = loop_.create_timer([this] { schedule_update(); });
  context_->sequencer.add_lane(index_, [weak_lane = weak_from_this()] {
    if (const std::shared_ptr<Lane> lane = weak_lane.lock())
      lane->post(lane->bind_weakly(&Lane::update));
  });
}

void Lane::detach_log() {
  std::unique_lock lock(mutex_);
  if (--open_log_count_ > 0) return;
  lock.unlock();
  lazy_timer_.reset();
  deadline_timer_.reset();
  handle_lazy_timeout();
}

void Lane::add_mutation(const SharedLogPointer& log, Mutation mutation) {
  // A release may be what frees the space.
  mutation.is_lazy &= !context_->sequencer.is_short_of_space();
  const bool is_lazy = mutation.is_lazy;
  new_bytes_ += mutation.data.size();
  planner_.add_mutation(log, std::move(mutation));
  if (!is_lazy) return schedule_update();
  if (!lazy_timer_->is_started()) lazy_timer_->start(kLazyDelay);
}

void Lane::await_mutations(SharedLog& log, uint64_t ticket) {
  log.staging.awaited_ticket = ticket;
  schedule_update();
}

void Lane::handle_lazy_timeout() {
  // While batches are frequent they carry the lazy mutations, and an extra write would delay one.
  if (lazy_timer_ && loop_.get_time() - staging_time_ < kLazyDelay) {
    if (planner_.has_mutations()) lazy_timer_->start(kLazyDelay);
    return;
  }
  is_lazy_write_due_ = true;
  schedule_update();
}

void Lane::schedule_update() {
  if (!std::exchange(is_update_scheduled_, true)) loop_.defer(bind_weakly(&Lane::update));
}

bool Lane::has_due_mutations() {
  is_lazy_write_due_ = (is_lazy_write_due_ || !lazy_timer_) && planner_.has_mutations();
  return is_lazy_write_due_ || planner_.has_urgent_mutations();
}

void Lane::update() {
  is_update_scheduled_ = false;
  Sequencer& sequencer = context_->sequencer;
  const bool has_mutations = has_due_mutations();
  const std::optional<Sequencer::Progress> progress = sequencer.get_progress(index_, has_mutations);
  if (!progress) return;
  bool has_missed_deadline = false;
  if (std::exchange(group_number_, progress->group_count + 1) != progress->group_count + 1) {
    // Otherwise a lane that runs late would wait anew for the deadline of each following group.
    // Without other lanes, that early batch would start the next group before the lane can add to
    // it, and every later batch would wait for a whole write more.
    has_missed_deadline = queue_time_ && !is_deadline_handled_ && !progress->is_alone;
    group_bytes_ = 0;
    is_deadline_handled_ = false;
    are_groups_long_ = progress->last_group_bytes >= kLongGroupBytes / 2;
    max_group_bytes_ = compute_lane_share(context_->limits.max_batch_bytes,
                                          progress->active_lane_count, are_groups_long_);
  }
  if (has_mutations) {
    loop_.allow_polling();
    const TimePoint now = loop_.get_time();
    queue_time_ = queue_time_.value_or(now);
    // A lane without logs cannot be woken.
    if (!progress->staging_deadline || !deadline_timer_ || has_missed_deadline ||
        is_staging_due(*progress->staging_deadline, now)) {
      stage_batches(now);
    }
  }
  durable_sequence_ = progress->durable_sequence;
  acknowledge_batches();
}

bool Lane::is_staging_due(TimePoint deadline, TimePoint now) {
  if (deadline == TimePoint::max()) return false;
  // A quiet log must not miss a long group by arriving after the deadline.
  if (are_groups_long_ &&
      group_bytes_ < max_group_bytes_ + 2 * max_group_bytes_ / kExcessShareDivisor &&
      planner_.has_urgent_mutations(kMaxQuietBytes)) {
    return true;
  }
  if (now < deadline) {
    deadline_timer_->start(deadline - now);
  } else if (!std::exchange(is_deadline_handled_, true)) {
    return true;
  }
  return new_bytes_ >= kEarlyBatchBytes && group_bytes_ < max_group_bytes_;
}

/// Acknowledgements are cumulative, so each log gets only its last.
void Lane::acknowledge_batches() {
  const auto end = std::ranges::upper_bound(pending_acknowledgements_, durable_sequence_, {},
                                            &PendingAcknowledgement::sequence);
  for (auto pending = pending_acknowledgements_.begin(); pending != end; ++pending) {
    pending->log->staging.acknowledged_sequence = pending->sequence;
  }
  for (auto count = end - pending_acknowledgements_.begin(); count > 0; --count) {
    const auto [sequence, log, acknowledgement] = std::move(pending_acknowledgements_.front());
    pending_acknowledgements_.pop_front();
    if (log->store != nullptr && log->staging.acknowledged_sequence == sequence) {
      log->store->handle_acknowledgement(acknowledgement);
    }
  }
}

void Lane::stage_batches(TimePoint now) {
  const uint64_t max_bytes = align_up(std::max(subtract_saturating(max_group_bytes_, group_bytes_),
                                               max_group_bytes_ / kExcessShareDivisor));
  const bool is_share_full =
      are_groups_long_ && group_bytes_ >= max_group_bytes_ && deadline_timer_;
  std::bitset<kRetentionClassCount> staged_classes;
  while (has_due_mutations()) {
    const RetentionClass retention = planner_.choose_class(context_->separates_expendable_log);
    if (staged_classes[static_cast<size_t>(retention)]) break;
    staged_classes.set(static_cast<size_t>(retention));
    stage_batch(retention, max_bytes, is_share_full ? kMaxQuietBytes : UINT64_MAX, now);
  }
  new_bytes_ = 0;
  queue_time_.reset();
}

void Lane::stage_batch(RetentionClass retention, uint64_t max_bytes, uint64_t max_queued_bytes,
                       TimePoint now) {
  const auto stage = [&](uint64_t free_bytes, Admission admission) -> const Batch& {
    batch_.open(std::min(free_bytes, max_bytes));
    planner_.fill_batch(batch_, admission, group_number_, max_queued_bytes, now);
    return batch_;
  };
  Sequencer& sequencer = context_->sequencer;
  const std::optional<Reservation> reservation =
      sequencer.reserve_batch(index_, get_head_index(retention, index_), std::ref(stage));
  if (!reservation) return;
  staging_time_ = now;
  SealedBatch sealed = batch_.seal();
  sealed.batch.queue_time = queue_time_.value_or(now);
  group_bytes_ += sealed.blocks.size();
  const TimePoint sealed_time = loop_.get_time();
  const uint64_t sequence = sequencer.place_batch(index_, *reservation, std::move(sealed));
  for (const StagedEntry& staged : batch_.get_entries()) {
    if (!staged.is_last_of_log) continue;
    record_trace({TraceEvent::kLogStaged, static_cast<uint32_t>(staged.entry.log_id.value),
                  staged.log->staging.end_lsn.value, sequence, sealed_time});
    pending_acknowledgements_.push_back(
        {sequence, staged.log, {staged.ticket, staged.entry.marks, staged.log->staging.end_lsn}});
  }
}

}  // namespace walwitness::journal

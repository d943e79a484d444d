#include "journal/lane.h"

#include <utility>

#include "journal/journal_log.h"

namespace walwitness::journal {
namespace {

constexpr Duration kLazyDelay = std::chrono::milliseconds(50);
/// After a longer pause between two writes, the second one's input did not wait for the first.
constexpr Duration kMinIdleDuration = std::chrono::milliseconds(1);

}  // namespace

Lane::Lane(JournalPort& port, std::shared_ptr<LaneContext> context, EventLoop& loop, size_t index)
    : port_(port),
      context_(std::move(context)),
      loop_(loop),
      index_(index),
      planner_(context_->limits, context_->recent_appends),
      batch_(context_->options.uses_huge_pages
                 ? Buffer::allocate_huge_pages(context_->limits.max_batch_bytes)
                 : Buffer(context_->limits.max_batch_bytes)) {}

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
  const std::lock_guard lock(mutex_);
  if (open_log_count_++ > 0) return;
  lazy_timer_ = loop_.create_timer([this] { handle_lazy_timeout(); });
  wake_ = [this, resume = bind_weakly(&Lane::schedule_write)] { post(resume); };
}

void Lane::detach_log() {
  std::unique_lock lock(mutex_);
  if (--open_log_count_ > 0) return;
  lock.unlock();
  lazy_timer_.reset();
  handle_lazy_timeout();
}

void Lane::add_mutation(const SharedLogPointer& log, Mutation mutation) {
  // A release may be what frees the space.
  mutation.is_lazy &= !context_->sequencer.is_short_of_space();
  const bool is_lazy = mutation.is_lazy;
  planner_.add_mutation(log, std::move(mutation));
  if (!is_lazy) return schedule_write();
  if (!lazy_timer_->is_started()) lazy_timer_->start(kLazyDelay);
}

void Lane::await_mutations(SharedLog& log, uint64_t ticket) {
  log.staging.awaited_ticket = ticket;
  schedule_write();
}

void Lane::handle_lazy_timeout() {
  // While batches are frequent they carry the lazy mutations, and an extra write would delay one.
  if (lazy_timer_ && loop_.get_time() - write_time_ < kLazyDelay) {
    if (planner_.has_mutations()) lazy_timer_->start(kLazyDelay);
    return;
  }
  is_lazy_write_due_ = true;
  schedule_write();
}

void Lane::schedule_write() {
  if (is_writing_ || std::exchange(is_write_scheduled_, true)) return;
  loop_.defer(bind_weakly(&Lane::start_write));
}

void Lane::start_write() {
  is_write_scheduled_ = false;
  if (is_writing_) return;
  is_lazy_write_due_ &= planner_.has_mutations();
  if (!is_lazy_write_due_ && !planner_.has_urgent_mutations()) return;
  const TimePoint now = loop_.get_time();
  written_class_ = planner_.choose_class();
  const auto stage = [&](uint64_t capacity_bytes, Admission admission) -> const Batch& {
    batch_.open(capacity_bytes);
    planner_.fill_batch(batch_, admission, now);
    return batch_;
  };
  const std::optional<Sequencer::Placement> placement = context_->sequencer.place_batch(
      index_, get_head_index(written_class_, index_), std::ref(stage), wake_);
  if (!placement) return;

  is_writing_ = true;
  is_lazy_write_due_ &= planner_.has_mutations();
  if (now - finish_time_ >= kMinIdleDuration) wait_times_.fill(now);
  write_time_ = now;
  written_ = {.segment_id = placement->segment_id, .header = placement->header};
  Bytes blocks = batch_.seal(written_.header, written_.entries, written_.metadata);
  loop_.write_file(
      placement->file, placement->header.offset, {std::move(blocks)},
      [weak_lane = weak_from_this(), lock = placement->directory_lock](const Status& status) {
        if (const std::shared_ptr<Lane> lane = weak_lane.lock()) lane->finish_write(status);
      });
}

void Lane::finish_write(const Status& status) {
  if (!status) {
    return context_->sequencer.report_failure(make_write_error(
        context_->options.directory, written_.segment_id, written_.header.offset, status.error()));
  }
  finish_time_ = loop_.get_time();
  const uint64_t sequence = written_.header.sequence;
  written_.write_latency = finish_time_ - write_time_;
  written_.commit_latency =
      finish_time_ - std::exchange(wait_times_[static_cast<size_t>(written_class_)], write_time_);
  if (!context_->sequencer.finish_batch(index_, std::move(written_))) return;
  durable_sequence_ = sequence;
  for (const StagedEntry& staged : batch_.get_entries()) {
    const SharedLog& log = *staged.log;
    if (!staged.is_last_of_log || log.store == nullptr) continue;
    log.store->handle_acknowledgement({staged.ticket, staged.entry.marks, log.staging.end_lsn});
  }
  is_writing_ = false;
  is_lazy_write_due_ |= !lazy_timer_;
  // The device gets the next batch before the loop sends the acknowledgements.
  start_write();
}

}  // namespace walwitness::journal

#include "journal/batch_queue.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace walwitness::journal {
namespace {

/// A shard copies a log's bytes once this many are queued. The batch writer gathers smaller
/// amounts, so that a log has few entries per batch, and reading it back takes few reads.
constexpr uint64_t kMinEarlyBytes = 8 * kKiB;
/// A log counts as active for this long after its last batch.
constexpr Duration kActivityWindow = std::chrono::milliseconds(100);
/// Smaller shares would consist mostly of entry overhead.
constexpr uint64_t kMinGrantBytes = 2 * kKiB;

/// These locks are held for less time than a sleeping thread needs to wake up.
template <typename Mutex>
std::unique_lock<Mutex> spin_and_lock(Mutex& mutex) {
  constexpr int kMaxAttemptCount = 200;
  std::unique_lock lock(mutex, std::defer_lock);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (lock.try_lock()) return lock;
    std::this_thread::yield();
  }
  lock.lock();
  return lock;
}

/// Returns the queued bytes, or any value from `limit` if there are more.
uint64_t count_queued_bytes(const SharedLog& log, uint64_t limit) {
  uint64_t byte_count = 0;
  for (const Mutation& mutation : log.staging.queue) {
    if (byte_count >= limit) break;
    byte_count += mutation.data.size();
  }
  return byte_count;
}

}  // namespace

BatchQueue::Wakeup BatchQueue::submit(const std::vector<SharedLogPointer>& logs) {
  std::vector<PayloadCopy> copies;
  std::unique_lock lock = spin_and_lock(mutex_);
  bool is_urgent = admission_ != Admission::kAll;
  for (const SharedLogPointer& log : logs) {
    is_urgent |= take_outbox(*log);
    stage_early(log, logs.size(), copies);
    if (!log->staging.queue.empty() && !std::exchange(log->staging.is_pending, true)) {
      pending_logs_.push_back(log);
    }
  }
  Wakeup wakeup = Wakeup::kNone;
  if (is_urgent) {
    is_write_requested_ = true;
    if (std::exchange(is_writer_idle_, false)) wakeup = Wakeup::kImmediate;
  } else if (!is_write_requested_ && !std::exchange(is_lazy_wakeup_sent_, true)) {
    wakeup = Wakeup::kLazy;
  }
  copy_in_parallel(lock, copies);
  return wakeup;
}

bool BatchQueue::take_outbox(SharedLog& log) {
  auto& staging = log.staging;
  bool is_urgent = log.outbox.flush_ticket > staging.awaited_ticket;
  staging.awaited_ticket = std::max(staging.awaited_ticket, log.outbox.flush_ticket);
  for (Mutation& mutation : log.outbox.mutations) {
    is_urgent |= !mutation.is_lazy;
    if (mutation.type != EntryType::kAppend) {
      staging.awaited_ticket = std::max(staging.awaited_ticket, mutation.ticket);
    }
    staging.queued_start_lsn = mutation.marks.start_lsn;
    enqueue_mutation(staging.queue, std::move(mutation));
  }
  log.outbox.mutations.clear();
  return is_urgent;
}

void BatchQueue::open_batch(Buffer buffer, uint64_t capacity_bytes, TimePoint now) {
  const std::unique_lock lock = spin_and_lock(mutex_);
  batch_ = std::make_unique<Batch>(++batch_count_, std::move(buffer), capacity_bytes);
  open_time_ = now;
}

void BatchQueue::stage_backlog() {
  std::vector<PayloadCopy> copies;
  std::unique_lock lock = spin_and_lock(mutex_);
  for (const SharedLogPointer& log : pending_logs_) stage_early(log, pending_logs_.size(), copies);
  copy_in_parallel(lock, copies);
}

std::unique_ptr<Batch> BatchQueue::seal_batch(TimePoint now) {
  std::vector<PayloadCopy> copies;
  std::unique_lock lock = spin_and_lock(mutex_);
  if (is_write_requested_) {
    flush_mode_ == FlushMode::kShared ? stage_fair_shares(now, copies) : stage_one_log(copies);
  }
  if (!is_write_requested_ || batch_->get_entries().empty()) {
    is_write_requested_ = false;
    is_writer_idle_ = true;
    return nullptr;
  }
  for (const auto& log : pending_logs_) log->staging.is_pending = !log->staging.queue.empty();
  std::erase_if(pending_logs_, [](const auto& log) { return !log->staging.is_pending; });
  record_shares(now);
  std::ranges::stable_sort(
      pending_logs_, {}, [&](const SharedLogPointer& log) { return batch_->get_log_bytes(*log); });
  is_write_requested_ = !pending_logs_.empty();
  is_writer_idle_ = false;
  std::unique_ptr<Batch> batch = std::move(batch_);
  lock.unlock();

  copy_payloads(copies);
  const std::unique_lock wait_for_copies = spin_and_lock(batch->copy_mutex);
  return batch;
}

void BatchQueue::set_admission(Admission admission) {
  const std::lock_guard lock(mutex_);
  // Queued releases are needed when space is short, and queued appends when it returns.
  is_write_requested_ |= std::exchange(admission_, admission) != admission;
}

void BatchQueue::request_lazy_write() {
  const std::lock_guard lock(mutex_);
  is_write_requested_ = true;
  is_lazy_wakeup_sent_ = false;
}

bool BatchQueue::may_append(const SharedLog& log) const {
  return admission_ == Admission::kAll ||
         (admission_ == Admission::kAwaited && log.staging.awaited_ticket > log.staging.ticket);
}

uint64_t BatchQueue::get_max_share(const SharedLog& log, TimePoint now) const {
  const bool has_quiet_neighbor = std::ranges::any_of(quiet_logs_, [&](const QuietLog& quiet) {
    return quiet.log_id != log.id && quiet.time != TimePoint() &&
           now - quiet.time < kActivityWindow;
  });
  if (!has_quiet_neighbor) return UINT64_MAX;
  return std::max({min_share_bytes_, kMinGrantBytes, quiet_bytes_ / 2});
}

void BatchQueue::stage_early(const SharedLogPointer& log, size_t competitor_count,
                             std::vector<PayloadCopy>& copies) {
  if (!batch_ || flush_mode_ != FlushMode::kShared ||
      count_queued_bytes(*log, kMinEarlyBytes) < kMinEarlyBytes) {
    return;
  }
  const size_t entry_count = batch_->get_entries().size();
  const uint64_t capacity_bytes = batch_->get_capacity_bytes();
  const uint64_t share_bytes = std::min(
      {early_share_bytes_, capacity_bytes / competitor_count, get_max_share(*log, open_time_)});
  batch_->stage_mutations(log, share_bytes, capacity_bytes / 8, may_append(*log), copies);
  is_write_requested_ |= batch_->get_entries().size() > entry_count;
}

/// Max-min fairness: the lightest logs are served completely, and the others split the rest.
void BatchQueue::stage_fair_shares(TimePoint now, std::vector<PayloadCopy>& copies) {
  std::vector<std::pair<uint64_t, size_t>> demands;
  demands.reserve(pending_logs_.size());
  uint64_t staged_bytes = 0;
  for (size_t index = 0; index < pending_logs_.size(); ++index) {
    const SharedLog& log = *pending_logs_[index];
    staged_bytes += batch_->get_log_bytes(log);
    demands.emplace_back(
        batch_->get_log_bytes(log) + count_queued_bytes(log, batch_->get_free_bytes()), index);
  }
  std::ranges::sort(demands);
  size_t remaining_count = demands.size();
  for (const auto& [demand, index] : demands) {
    const SharedLogPointer& log = pending_logs_[index];
    const uint64_t log_bytes = batch_->get_log_bytes(*log);
    const uint64_t share_bytes = std::max(
        (batch_->get_free_bytes() + staged_bytes) / remaining_count--, log_bytes + kMinGrantBytes);
    staged_bytes -= log_bytes;
    batch_->stage_mutations(log, std::min(share_bytes, get_max_share(*log, now)), 0,
                            may_append(*log), copies);
  }
}

void BatchQueue::stage_one_log(std::vector<PayloadCopy>& copies) {
  for (const SharedLogPointer& log : pending_logs_) {
    batch_->stage_mutations(log, UINT64_MAX, 0, may_append(*log), copies);
    if (!batch_->get_entries().empty()) return;
  }
}

void BatchQueue::record_shares(TimePoint now) {
  quiet_bytes_ = 0;
  for (const StagedEntry& staged : batch_->get_entries()) {
    const SharedLog& log = *staged.log;
    if (!staged.is_last_of_log || !log.staging.queue.empty()) continue;
    quiet_bytes_ += log.staging.batch_bytes;
    if (staged.entry.payload_bytes == 0) continue;
    if (quiet_logs_[0].log_id != log.id) quiet_logs_[1] = quiet_logs_[0];
    quiet_logs_[0] = {log.id, now};
  }
  const size_t backlog_count = pending_logs_.size();
  early_share_bytes_ =
      backlog_count == 0
          ? UINT64_MAX
          : std::max((batch_->get_capacity_bytes() - quiet_bytes_) / backlog_count, kMinGrantBytes);
}

void BatchQueue::copy_in_parallel(std::unique_lock<std::mutex>& lock,
                                  const std::vector<PayloadCopy>& copies) {
  if (copies.empty()) return;
  const std::shared_lock copy_lock(batch_->copy_mutex);
  lock.unlock();
  copy_payloads(copies);
}

}  // namespace walwitness::journal

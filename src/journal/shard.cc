#include "journal/shard.h"

#include <utility>

namespace walwitness::journal {

void Shard::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (open_log_count_ == 0) return;
  is_on_journal_loop_ ? loop_.defer(std::move(task)) : loop_.post(std::move(task));
}

void Shard::attach_log() {
  const std::lock_guard lock(mutex_);
  ++open_log_count_;
}

void Shard::detach_log() {
  submit();
  const std::lock_guard lock(mutex_);
  --open_log_count_;
}

void Shard::schedule_submit(const SharedLogPointer& log) {
  if (std::exchange(log->outbox.is_listed, true)) return;
  changed_logs_.push_back(log);
  if (changed_logs_.size() == 1) loop_.defer([shard = shared_from_this()] { shard->submit(); });
}

void Shard::submit() {
  // A listed log is open, so the journal still exists.
  if (changed_logs_.empty()) return;
  port_.submit_mutations(*this, changed_logs_);
  for (const SharedLogPointer& log : changed_logs_) log->outbox.is_listed = false;
  changed_logs_.clear();
}

}  // namespace walwitness::journal

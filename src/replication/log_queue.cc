#include "replication/log_queue.h"

#include <algorithm>

#include "base/check.h"

namespace walwitness {

void LogQueue::append(Bytes data) {
  if (data.empty()) return;
  const Lsn begin_lsn = std::exchange(end_lsn_, end_lsn_ + data.size());
  if (entries_.empty() || !entries_.back().data.try_extend(data)) {
    entries_.push_back({begin_lsn, std::move(data)});
  }
}

void LogQueue::release(Lsn start_lsn) {
  start_lsn_ = std::clamp(start_lsn, start_lsn_, end_lsn_);
  while (!entries_.empty() &&
         entries_.front().begin_lsn + entries_.front().data.size() <= start_lsn_) {
    entries_.pop_front();
  }
}

void LogQueue::truncate(Lsn end_lsn) {
  if (end_lsn >= end_lsn_) return;
  end_lsn_ = end_lsn;
  if (end_lsn <= start_lsn_) {
    start_lsn_ = end_lsn;
    entries_.clear();
    return;
  }
  while (entries_.back().begin_lsn >= end_lsn) entries_.pop_back();
  Entry& last = entries_.back();
  last.data = last.data.slice(0, end_lsn - last.begin_lsn);
}

std::deque<LogQueue::Entry>::const_iterator LogQueue::find_entry(Lsn lsn) const {
  CHECK(lsn >= start_lsn_ && lsn < end_lsn_, "lsn={} is outside [{}, {})", lsn, start_lsn_,
        end_lsn_);
  return std::prev(std::ranges::upper_bound(entries_, lsn, {}, &Entry::begin_lsn));
}

Bytes LogQueue::get_slice(Lsn begin_lsn, size_t max_bytes) const {
  const auto entry = find_entry(begin_lsn);
  return entry->data.slice(begin_lsn - entry->begin_lsn, max_bytes);
}

void LogQueue::collect_slices(Lsn begin_lsn, Lsn end_lsn, std::vector<Bytes>& slices) const {
  if (begin_lsn >= end_lsn) return;
  CHECK(end_lsn <= end_lsn_, "end_lsn={} exceeds the queue's end={}", end_lsn, end_lsn_);
  for (auto entry = find_entry(begin_lsn); begin_lsn < end_lsn; ++entry) {
    slices.push_back(entry->data.slice(begin_lsn - entry->begin_lsn, end_lsn - begin_lsn));
    begin_lsn += slices.back().size();
  }
}

}  // namespace walwitness

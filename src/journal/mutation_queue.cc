#include "journal/mutation_queue.h"

#include <algorithm>

namespace walwitness::journal {
namespace {

/// A larger mutation would delay the marks of its first bytes, because they count only at its end.
constexpr size_t kMaxMergedBytes = 2 * kKiB;

/// Merges `next` into `last` if both are small appends whose bytes are adjacent in memory.
bool merge_appends(Mutation& last, const Mutation& next) {
  if (!last.has_log_bytes() || !next.has_log_bytes() ||
      last.data.size() + next.data.size() > kMaxMergedBytes || !last.data.try_extend(next.data)) {
    return false;
  }
  last.marks = next.marks;
  last.ticket = next.ticket;
  return true;
}

/// Replaces everything from the first byte at or above `end_lsn` with the last metadata value in
/// that part. `cut` commits the value, since it must not be durable without the dropped bytes
/// unless the cut is.
void drop_discarded_bytes(std::deque<Mutation>& queue, Lsn end_lsn, Mutation& cut) {
  auto first = std::ranges::find_if(queue, [&](const Mutation& mutation) {
    return mutation.has_log_bytes() && mutation.lsn + mutation.data.size() > end_lsn;
  });
  if (first == queue.end()) return;
  if (first->lsn < end_lsn) {
    first->data = first->data.slice(0, end_lsn - first->lsn);
    first->ticket = 0;
    ++first;
  }
  std::optional<Mutation> metadata;
  for (auto mutation = first; mutation != queue.end(); ++mutation) {
    if (mutation->type == EntryType::kMetadataPart) metadata = std::move(*mutation);
  }
  queue.erase(first, queue.end());
  if (!metadata) return;
  metadata->ticket = 0;
  metadata->commits_metadata = false;
  queue.push_back(std::move(*metadata));
  cut.commits_metadata = true;
}

}  // namespace

void enqueue_mutation(std::deque<Mutation>& queue, Mutation mutation) {
  // One element per append would take a hundred times the memory of one-byte appends.
  if (!queue.empty() && merge_appends(queue.back(), mutation)) return;
  if (mutation.type == EntryType::kTruncate) {
    drop_discarded_bytes(queue, mutation.lsn, mutation);
  } else if (mutation.type == EntryType::kReset || mutation.type == EntryType::kRemove) {
    drop_discarded_bytes(queue, Lsn{}, mutation);
  }
  queue.push_back(std::move(mutation));
}

}  // namespace walwitness::journal

#include "journal/lagging_log_cache.h"

namespace walwitness::journal {
namespace {

constexpr uint64_t kChunkBytes = 32 * kKiB;

}  // namespace

void LaggingLogCache::record_compaction(LogId log_id, TimePoint time) {
  logs_[log_id].compaction_time = time;
}

void LaggingLogCache::apply_entry(const Entry& entry, SegmentId segment_id,
                                  std::string_view payload) {
  const auto found = logs_.find(entry.log_id);
  if (found == logs_.end() || entry.type == EntryType::kMetadataPart) return;
  // After a truncation the same LSNs can have other bytes.
  const bool is_append = entry.type == EntryType::kAppend;
  release_chunks(found->second, is_append ? entry.marks.start_lsn : kMaxLsn);
  if (is_append) append_payload(found->second, entry.lsn, segment_id, payload);
}

void LaggingLogCache::append_payload(Log& log, Lsn lsn, SegmentId segment_id,
                                     std::string_view payload) {
  while (!payload.empty()) {
    const auto last = log.chunks.rbegin();
    if (last == log.chunks.rend() || last->second.segment_id != segment_id ||
        last->second.size == kChunkBytes || last->first + last->second.size != lsn) {
      if (cached_bytes_ + kChunkBytes > capacity_bytes_) return;
      cached_bytes_ += kChunkBytes;
      log.chunks.emplace(lsn, Chunk{segment_id, Buffer(kChunkBytes)});
    }
    Chunk& chunk = log.chunks.rbegin()->second;
    const size_t size = payload.copy(chunk.buffer.data() + chunk.size, kChunkBytes - chunk.size);
    chunk.size += size;
    lsn = lsn + size;
    payload.remove_prefix(size);
  }
}

void LaggingLogCache::release_chunks(Log& log, Lsn lsn) {
  auto& chunks = log.chunks;
  while (!chunks.empty() && chunks.begin()->first + chunks.begin()->second.size <= lsn) {
    chunks.erase(chunks.begin());
    cached_bytes_ -= kChunkBytes;
  }
}

Bytes LaggingLogCache::take_bytes(LogId log_id, const Extent& source) {
  const auto log = logs_.find(log_id);
  if (log == logs_.end()) return {};
  auto& chunks = log->second.chunks;
  const auto next = chunks.upper_bound(source.begin_lsn);
  if (next == chunks.begin()) return {};
  const auto& [begin_lsn, chunk] = *std::prev(next);
  const uint64_t offset = source.begin_lsn - begin_lsn;
  if (offset >= chunk.size) return {};
  Bytes bytes = chunk.buffer.share(offset, std::min<uint64_t>(chunk.size - offset, source.size));
  chunks.erase(std::prev(next));
  cached_bytes_ -= kChunkBytes;
  return bytes;
}

void LaggingLogCache::expire(TimePoint time) {
  for (auto log = logs_.begin(); log != logs_.end();) {
    const bool is_expired = log->second.compaction_time < time;
    if (is_expired) release_chunks(log->second, kMaxLsn);
    log = is_expired ? logs_.erase(log) : std::next(log);
  }
}

}  // namespace walwitness::journal

#pragma once

#include <list>

#include "journal/context.h"
#include "journal/io_budget.h"

namespace walwitness::journal {

/// Reads payloads from segments through the I/O budget. Concurrent and recent reads of the same
/// blocks share one read of the device. Payloads are not verified.
class BlockCache {
 public:
  struct Request {
    /// Its file must be open.
    SegmentId segment_id = kNoSegment;
    Consumer consumer;
    /// The share of the segment that its current readers need. If it is high, large ranges are read
    /// instead of only the blocks of the payloads.
    double density = 0;
    bool bypasses_cache = false;
  };

  BlockCache(Context& context, IoBudget& budget) : context_(context), budget_(budget) {}

  /// Delivers parts whose concatenation is the payloads of `entries`, which are in offset order.
  /// Calls `on_done` at once if all are cached.
  void read_payloads(const Request& request, std::span<const IndexEntry> entries,
                     Callback<std::vector<Bytes>> on_done);
  /// Evicts the ranges that were not used since `time`.
  void expire(TimePoint time);

 private:
  /// Generation and offset.
  using Key = std::pair<uint64_t, uint64_t>;
  struct Range {
    Key key;
    uint64_t size = 0;
    IoBudget::Ticket ticket;
    std::optional<Result<Bytes>> content;
    TimePoint use_time;
    /// Valid while `content` is set and the range is in the cache.
    std::list<Key>::iterator use_position;

    uint64_t get_end_offset() const { return key.second + size; }
  };
  using RangePointer = std::shared_ptr<Range>;
  struct PendingRead;

  RangePointer find_range(uint64_t generation, uint64_t offset);
  /// Starts to read from the block that contains `offset`, which is in entries.front().
  RangePointer load_range(const Request& request, uint64_t offset,
                          std::span<const IndexEntry> entries);
  /// Follows a failed read of `range`. Its unreadable blocks become zeros, and are not cached.
  void reload_range(const RangePointer& range, const Request& request, std::shared_ptr<File> file);
  void finish_load(const RangePointer& range, const Request& request, Result<Bytes> content,
                   bool is_cacheable);
  void evict_oldest();

  Context& context_;
  IoBudget& budget_;
  /// Disjoint ranges, loaded or loading.
  std::map<Key, RangePointer> ranges_;
  /// The loaded ranges, the least recently used first.
  std::list<Key> use_order_;
  uint64_t cached_bytes_ = 0;
  /// By the number of Range::ticket.
  std::map<uint64_t, std::vector<std::shared_ptr<PendingRead>>> waiters_;
};

}  // namespace walwitness::journal

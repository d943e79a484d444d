#include "journal/block_cache.h"

#include <utility>

#include "base/check.h"
#include "journal/block_reader.h"
#include "journal/raw_read.h"

namespace walwitness::journal {
namespace {

/// Reading across a smaller gap is cheaper than a second read.
constexpr uint64_t kMaxGapBytes = 16 * kKiB;
constexpr double kHighDensity = 0.3;

}  // namespace

struct BlockCache::PendingRead {
  struct Part {
    RangePointer range;
    uint64_t offset;
    uint64_t size;
  };
  std::vector<Part> parts;
  size_t missing_count = 1;
  Callback<std::vector<Bytes>> on_done;

  void count_arrival() {
    if (--missing_count > 0) return;
    std::vector<Bytes> slices;
    slices.reserve(parts.size());
    for (const auto& [range, offset, size] : parts) {
      if (!*range->content) return on_done(make_error(range->content->error()));
      slices.push_back((*range->content)->slice(offset - range->key.second, size));
    }
    on_done(std::move(slices));
  }
};

void BlockCache::read_payloads(const Request& request, std::span<const IndexEntry> entries,
                               Callback<std::vector<Bytes>> on_done) {
  const uint64_t generation = context_.catalog.get_segment(request.segment_id).generation;
  const auto pending = std::make_shared<PendingRead>();
  pending->on_done = std::move(on_done);
  RangePointer range;
  for (; !entries.empty(); entries = entries.subspan(1)) {
    const uint64_t end_offset = entries.front().get_end_offset();
    for (uint64_t offset = entries.front().offset; offset < end_offset;) {
      if (!range || offset >= range->get_end_offset()) {
        range = request.bypasses_cache ? nullptr : find_range(generation, offset);
        if (!range) range = load_range(request, offset, entries);
        if (!range->content) {
          ++pending->missing_count;
          waiters_[range->ticket.number].push_back(pending);
          // Another consumer's read-ahead can wait for seconds in a paced queue.
          budget_.inherit_priority(range->ticket, request.consumer);
        }
      }
      const uint64_t size = std::min(end_offset, range->get_end_offset()) - offset;
      pending->parts.push_back({range, offset, size});
      offset += size;
    }
  }
  pending->count_arrival();
}

BlockCache::RangePointer BlockCache::find_range(uint64_t generation, uint64_t offset) {
  const auto next = ranges_.upper_bound({generation, offset});
  if (next == ranges_.begin()) return nullptr;
  const RangePointer& range = std::prev(next)->second;
  if (range->key.first != generation || offset >= range->get_end_offset()) return nullptr;
  if (range->content) {
    range->use_time = context_.loop.get_time();
    use_order_.splice(use_order_.end(), use_order_, range->use_position);
  }
  return range;
}

BlockCache::RangePointer BlockCache::load_range(const Request& request, uint64_t offset,
                                                std::span<const IndexEntry> entries) {
  const Segment& segment = context_.catalog.get_segment(request.segment_id);
  const bool is_dense = request.density >= kHighDensity;
  const uint64_t read_bytes = budget_.get_read_bytes(request.consumer);
  uint64_t begin = is_dense ? offset / read_bytes * read_bytes : align_down(offset);
  uint64_t limit = std::min<uint64_t>(begin + read_bytes, segment.data_bytes);
  if (!request.bypasses_cache) {
    const auto next = ranges_.upper_bound({segment.generation, offset});
    if (next != ranges_.end() && next->first.first == segment.generation) {
      limit = std::min(limit, next->first.second);
    }
    if (next != ranges_.begin() && std::prev(next)->first.first == segment.generation) {
      begin = std::max(begin, std::prev(next)->second->get_end_offset());
    }
  }
  uint64_t needed_end = offset;
  uint64_t needed_bytes = 0;
  for (const IndexEntry& entry : entries) {
    if (entry.offset >= limit || entry.offset > needed_end + kMaxGapBytes) break;
    needed_end = std::min(entry.get_end_offset(), limit);
    needed_bytes += needed_end - std::max<uint64_t>(entry.offset, offset);
  }
  const uint64_t size = (is_dense ? limit : align_up(needed_end)) - begin;
  if (is_dense) needed_bytes = static_cast<uint64_t>(request.density * static_cast<double>(size));

  auto range = std::make_shared<Range>(Range{.key = {segment.generation, begin}, .size = size});
  if (!request.bypasses_cache) ranges_[range->key] = range;
  pin_segment(context_, request.segment_id);
  range->ticket = budget_.submit(
      request.consumer, size, needed_bytes,
      [this, range, request, file = segment.file](Task on_finished) {
        context_.add_to_statistic(&JournalStatistics::read_bytes, range->size);
        context_.loop.read_file(
            file, range->key.second, range->size,
            context_.guard([=, this, end_read = context_.track_read()](Result<Bytes> content) {
              end_read();
              on_finished();
              if (!content) return reload_range(range, request, file);
              finish_load(range, request, std::move(content), true);
            }));
      });
  return range;
}

void BlockCache::reload_range(const RangePointer& range, const Request& request,
                              std::shared_ptr<File> file) {
  struct Reload {
    Bytes content;
    bool is_complete;
  };
  auto read_blocks = [file = std::move(file), offset = range->key.second,
                      size = range->size]() -> Result<Reload> {
    BlockReader reader(*file, 0);
    ASSIGN_OR_RETURN(const std::string_view content, reader.read(offset, size));
    return Reload{pad_with_zeros(content, size),
                  !reader.get_unreadable_blocks().overlaps(offset, size)};
  };
  auto on_read = [this, range, request](const Result<Reload>& reload) {
    if (!reload) return finish_load(range, request, make_error(reload.error()), false);
    context_.catalog.get_segment(request.segment_id).has_read_error |= !reload->is_complete;
    finish_load(range, request, reload->content, reload->is_complete);
  };
  context_.check_device([=, this](const Status& status) {
    if (!status) return on_read(make_error(status.error()));
    context_.run_blocking<Reload>(false, read_blocks, on_read);
  });
}

void BlockCache::finish_load(const RangePointer& range, const Request& request,
                             Result<Bytes> content, bool is_cacheable) {
  if (content && content->size() < range->size) {
    content = pad_with_zeros(content->view(), range->size);
  }
  if (!request.bypasses_cache && !is_cacheable) {
    ranges_.erase(range->key);
  } else if (!request.bypasses_cache) {
    range->use_time = context_.loop.get_time();
    range->use_position = use_order_.insert(use_order_.end(), range->key);
    cached_bytes_ += range->size;
    while (cached_bytes_ > context_.limits.cache_bytes) evict_oldest();
  }
  range->content = std::move(content);
  const auto waiters = waiters_.extract(range->ticket.number);
  for (const auto& pending : waiters.mapped()) pending->count_arrival();
  unpin_segment(context_, request.segment_id);
}

void BlockCache::evict_oldest() {
  cached_bytes_ -= ranges_.extract(use_order_.front()).mapped()->size;
  use_order_.pop_front();
}

void BlockCache::expire(TimePoint time) {
  while (!use_order_.empty() && ranges_.at(use_order_.front())->use_time < time) evict_oldest();
}

}  // namespace walwitness::journal

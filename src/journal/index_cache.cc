#include "journal/index_cache.h"

#include "base/check.h"
#include "journal/block_reader.h"
#include "journal/segment_scanner.h"

namespace walwitness::journal {
namespace {

constexpr size_t kMaxOpenFileCount = 128;

}  // namespace

void IndexCache::load_index(SegmentId segment_id, Callback<void> on_loaded) {
  const Segment& segment = context_.catalog.get_segment(segment_id);
  if (segment.index) {
    if (const auto use = use_by_segment_.find(segment_id); use != use_by_segment_.end()) {
      use->second->time = context_.loop.get_time();
      uses_.splice(uses_.end(), uses_, use->second);
    }
    return on_loaded({});
  }
  std::vector<Callback<void>>& waiters = waiters_[segment_id];
  waiters.push_back(std::move(on_loaded));
  if (waiters.size() > 1) return;

  pin_segment(context_, segment_id);
  context_.add_to_statistic(&JournalStatistics::read_bytes,
                            segment.index_bytes != 0 ? segment.index_bytes : segment.data_bytes);
  context_.run_blocking<LoadedSegment>(
      false,
      [&file_system = context_.loop.get_file_system(), record = SegmentRecord(segment),
       path = get_segment_path(context_.options.directory, segment_id)]() -> Result<LoadedSegment> {
        LoadedSegment loaded{.index = std::make_shared<SegmentIndex>()};
        ASSIGN_OR_RETURN(loaded.file, open_existing_file(file_system, path, true));
        if (!loaded.file) return loaded;
        Result<SegmentIndex> index = journal::load_index(*loaded.file, record);
        if (index) *loaded.index = std::move(*index);
        if (!index) loaded.read_error = index.error();
        return loaded;
      },
      [this, segment_id](Result<LoadedSegment> loaded) {
        finish_load(segment_id, std::move(loaded));
      });
}

void IndexCache::finish_load(SegmentId segment_id, Result<LoadedSegment> loaded) {
  Status status;
  if (!loaded) {
    // This can be a limit of the process, so the device has not failed.
    status = make_error(loaded.error());
  } else if (loaded->read_error) {
    status = make_error(*loaded->read_error);
    context_.fail(status.error());
  } else {
    Segment& segment = context_.catalog.get_segment(segment_id);
    segment.file = loaded->file;
    segment.index = loaded->index;
    insert(segment_id);
  }
  const auto waiters = waiters_.extract(segment_id);
  for (const Callback<void>& on_loaded : waiters.mapped()) on_loaded(status);
  unpin_segment(context_, segment_id);
}

void IndexCache::insert(SegmentId segment_id) {
  while (!uses_.empty() &&
         (uses_.size() >= kMaxOpenFileCount || cached_bytes_ > context_.limits.cache_bytes / 2)) {
    erase(uses_.front().segment_id);
  }
  const uint64_t byte_count =
      context_.catalog.get_segment(segment_id).index->get_entries().size_bytes();
  cached_bytes_ += byte_count;
  use_by_segment_[segment_id] =
      uses_.insert(uses_.end(), {segment_id, byte_count, context_.loop.get_time()});
}

void IndexCache::erase(SegmentId segment_id) {
  Segment& segment = context_.catalog.get_segment(segment_id);
  segment.file.reset();
  segment.index.reset();
  if (const auto use = use_by_segment_.extract(segment_id)) {
    cached_bytes_ -= use.mapped()->byte_count;
    uses_.erase(use.mapped());
  }
}

void IndexCache::expire(TimePoint time) {
  while (!uses_.empty() && uses_.front().time < time) erase(uses_.front().segment_id);
}

}  // namespace walwitness::journal

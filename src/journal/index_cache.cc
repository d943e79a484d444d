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
    // A partial index expires although it is used, so that its blocks are read again.
    if (const auto use = use_by_segment_.find(segment_id);
        use != use_by_segment_.end() && !segment.index->is_partial) {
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
        auto file = open_existing_file(file_system, path, true);
        loaded.index->is_partial = !file && file.error().code == ErrorCode::kIoError;
        if (loaded.index->is_partial) return loaded;
        ASSIGN_OR_RETURN(loaded.file, std::move(file));
        if (!loaded.file) return loaded;
        ASSIGN_OR_RETURN(*loaded.index, journal::load_index(*loaded.file, record));
        return loaded;
      },
      [this, segment_id](const Result<LoadedSegment>& loaded) {
        if (!loaded || !loaded->index->is_partial) return finish_load(segment_id, loaded);
        context_.check_device([this, segment_id, loaded](const Status& status) {
          finish_load(segment_id, status ? loaded : make_error(status.error()));
        });
      });
}

void IndexCache::finish_load(SegmentId segment_id, Result<LoadedSegment> loaded) {
  Status status;
  if (!loaded) {
    status = make_error(loaded.error());
  } else {
    Segment& segment = context_.catalog.get_segment(segment_id);
    segment.file = loaded->file;
    segment.index = loaded->index;
    segment.has_read_error |= segment.index->is_partial;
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

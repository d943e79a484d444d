#include "journal/segment_file.h"

#include "base/check.h"
#include "base/file_removal.h"

namespace walwitness::journal {
namespace {

Result<PreparedFile> open_and_allocate(FileSystem& file_system, const std::string& directory,
                                       const SegmentRecord& segment, uint64_t segment_bytes) {
  const auto file = file_system.open_file(get_segment_path(directory, segment.id),
                                          {.create = true, .direct = true});
  if (!file && file.error().code != ErrorCode::kNoSpace &&
      file.error().code != ErrorCode::kUnavailable) {
    return make_error(ErrorCode::kCorruption, "{}", file.error().message);
  }
  RETURN_IF_ERROR(file);
  PreparedFile prepared{*file};
  ASSIGN_OR_RETURN(const uint64_t file_bytes, prepared.file->get_size());
  prepared.was_allocated = file_bytes < segment_bytes;
  // A file that was never written may be left from an interrupted preparation.
  if (prepared.was_allocated || segment.written_bytes == 0) {
    RETURN_IF_ERROR(prepared.file->allocate(segment_bytes));
    RETURN_IF_ERROR(prepared.file->sync());
    RETURN_IF_ERROR(file_system.sync_directory(directory));
  }
  return prepared;
}

}  // namespace

Result<PreparedFile> prepare_segment_file(FileSystem& file_system, const std::string& directory,
                                          const SegmentRecord& segment, uint64_t segment_bytes) {
  Result<PreparedFile> prepared = open_and_allocate(file_system, directory, segment, segment_bytes);
  if (!prepared && prepared.error().code == ErrorCode::kNoSpace) {
    RETURN_IF_ERROR(remove_file_if_present(file_system, get_segment_path(directory, segment.id)));
  }
  return prepared;
}

}  // namespace walwitness::journal

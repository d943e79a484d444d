#pragma once

#include "journal/manifest_record.h"

namespace walwitness::journal {

struct PreparedFile {
  std::shared_ptr<File> file;
  /// The file was missing or too short, so its blocks are not written.
  bool was_allocated = false;
};

/// Opens a free segment for writing, and makes its name and size durable. After kNoSpace the file
/// does not exist. kUnavailable means that a limit of the process prevents opening it, and
/// kCorruption that anything else does. Blocks.
Result<PreparedFile> prepare_segment_file(FileSystem& file_system, const std::string& directory,
                                          const SegmentRecord& segment, uint64_t segment_bytes);

}  // namespace walwitness::journal

#pragma once

#include "object_store/object_store.h"
#include "witness/storage/offline_stream.h"

namespace walwitness {

struct ExportRequest {
  std::string stream;
  /// Must be missing or empty.
  std::string output_directory;
  /// The default is the start of the stored log.
  std::optional<Lsn> start_lsn;
  /// Selects one range of orphaned log. The stream's first has the number 1.
  std::optional<size_t> orphan_number;
  /// Optional. Has the stream's offloaded log.
  ObjectStore* store = nullptr;
};

/// Fails if the directory has entries.
Status create_empty_directory(FileSystem& file_system, const std::string& path);

/// Writes a stream's log and then manifest.json, durably. If part of the log is unreadable, keeps
/// the log before it, writes no manifest and fails. If the log may be short or outdated, or
/// its start is in an object store that is not given, writes everything else and fails.
///
/// If nothing but orphaned log and the log before it remains of the stream, its newest range is the
/// stream's log. Without start_lsn and orphan_number, every other range goes to a subdirectory.
Status export_stream(SystemLoop& loop, OfflineJournal& journal, const ExportRequest& request);

}  // namespace walwitness

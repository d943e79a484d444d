#pragma once

#include "witness/storage/offline_stream.h"

namespace walwitness {

struct ExportRequest {
  std::string stream;
  /// Must be missing or empty.
  std::string output_directory;
  /// The default is the start of the stored log.
  std::optional<Lsn> start_lsn;
};

/// Writes a stream's log and then manifest.json, durably. If part of the log is unreadable, keeps
/// the log before it, writes no manifest and fails. If the log may be short or outdated, writes
/// everything and fails.
Status export_stream(FileSystem& file_system, OfflineJournal& journal,
                     const ExportRequest& request);

}  // namespace walwitness

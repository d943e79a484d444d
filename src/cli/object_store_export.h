#pragma once

#include "object_store/object_store.h"

namespace walwitness {

struct TermExportRequest {
  std::string stream;
  uint64_t term = 0;
  /// Must be missing or empty.
  std::string output_directory;
  /// The default is the start of the term's first object.
  std::optional<Lsn> start_lsn;
};

/// Writes the log that one term has in `store`, durably and without a journal or a registry. WAL
/// becomes segment files, from the segment of start_lsn on if the store has that whole. Any other
/// log, and WAL before the first whole segment, goes to log.bin. At a gap it keeps the log before
/// it, and fails.
Status export_term(SystemLoop& loop, ObjectStore& store, const TermExportRequest& request);

}  // namespace walwitness

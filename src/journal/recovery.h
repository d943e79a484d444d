#pragma once

#include "journal/catalog.h"
#include "journal/manifest.h"
#include "journal/watermark_file.h"

namespace walwitness::journal {

/// These bits are equal in all incarnations of one journal. They distinguish the watermark of a
/// later run, which an old copy of the directory does not reach, from that of another journal.
inline constexpr uint64_t kJournalIdMask = ~uint64_t{0} << 44;

struct RecoveredJournal {
  /// The segments that were active have their `index`, and their `file` if it exists.
  Catalog catalog;
  /// Unreadable ranges that are known without reading the closed segments.
  std::vector<LogRange> damaged_ranges;
  /// One description for each damaged or missing part of the directory.
  std::vector<std::string> problems;
  /// Segment files that the manifest does not list.
  std::vector<SegmentId> unlisted_segment_ids;
  /// The highest batch that starts a segment whose use the manifest does not know.
  uint64_t unlisted_sequence = 0;
  /// Replay skipped a batch that is incomplete and not known to be durable.
  bool has_torn_write = false;
  /// Such a batch has its first and last bytes, so it can as well be an acknowledged, corrupt one.
  bool may_have_corrupt_end = false;
  /// Durable mutations, or the last bytes of a log, are lost.
  bool is_short = false;
  /// If set, these logs have lost their last bytes, and no other log has lost its end.
  std::optional<std::set<LogId>> short_log_ids;
  /// The journal has the watermark's incarnation and every batch that the watermark covers.
  bool reaches_watermark = false;
};

/// Loads the manifest and replays the active segments. Changes no file, and blocks. The cases are
/// listed in docs/disk-format.md.
Result<RecoveredJournal> recover_journal(FileSystem& file_system, const std::string& directory,
                                         Manifest& manifest,
                                         const std::optional<Watermark>& watermark,
                                         bool is_read_only);

}  // namespace walwitness::journal

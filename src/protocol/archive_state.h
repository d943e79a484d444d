#pragma once

#include <optional>
#include <string>
#include <vector>

#include "walwitness/fields.h"
#include "walwitness/types.h"

namespace walwitness {

struct ArchivedRange {
  Lsn begin_lsn;
  Lsn end_lsn;
  WALWITNESS_FIELDS(begin_lsn, end_lsn)
  bool operator==(const ArchivedRange&) const = default;
};

/// What a witness knows about a database's own log archive. Each witness passes it to the next one,
/// so that a new primary can archive what its predecessor did not. Performs no I/O.
struct ArchiveState {
  /// The archive has the log below this position, except for the gap. nullopt without an archive.
  std::optional<Lsn> archived_lsn;
  /// The witness keeps the log from here. Above archived_lsn once the backlog has passed the cap.
  Lsn retained_lsn;
  /// Covers all log that can no longer reach the archive. Empty if the two are equal.
  Lsn gap_begin_lsn;
  Lsn gap_end_lsn;
  /// The primary does not archive, although its predecessor did.
  bool is_disabled = false;
  /// The highest timeline ID that a node outside the stream's history is known to have used.
  uint32_t foreign_timeline = 0;
  /// The log above archived_lsn, and the history files, that are archived as well. One file that
  /// lags would otherwise make each new primary repeat all later ones.
  std::vector<ArchivedRange> archived_ranges;
  std::vector<uint32_t> archived_timelines;
  /// The oldest file of a promotion on which the primary's archiver has failed and not succeeded.
  std::string refused_file;
  /// A timeline above the primary's that the archive holds, or 0.
  uint32_t superseding_timeline = 0;
  /// The end of the log when an operator last declared the gap and the refused files unnecessary.
  Lsn reset_lsn;
  /// An inherited segment that the primary lacks, and that the witness has failed to supply so far.
  std::string missing_file;
  static constexpr size_t kMaxRangeCount = 32;
  static constexpr size_t kMaxTimelineCount = 128;
  static constexpr size_t kMaxFileNameBytes = 64;
  WALWITNESS_FIELDS(archived_lsn, retained_lsn, gap_begin_lsn, gap_end_lsn, is_disabled,
                    foreign_timeline, archived_ranges, archived_timelines, refused_file,
                    superseding_timeline, reset_lsn, missing_file)
  bool operator==(const ArchiveState&) const = default;

  bool has_gap() const { return gap_begin_lsn < gap_end_lsn; }
  /// Widens the gap to cover [begin_lsn, end_lsn).
  void add_gap(Lsn begin_lsn, Lsn end_lsn);
  /// Requires a range above all earlier ones. Does nothing past kMaxRangeCount.
  void add_archived_range(Lsn begin_lsn, Lsn end_lsn);
  bool has_archived_range(Lsn begin_lsn, Lsn end_lsn) const;
  /// Adapts the positions to a history that ends at `end_lsn`.
  void truncate(Lsn end_lsn);
  /// Returns an empty string unless a recovery from the archive is at risk, now or after a
  /// promotion.
  std::string describe_problem() const;
};

}  // namespace walwitness

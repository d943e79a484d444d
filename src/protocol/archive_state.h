#pragma once

#include <optional>
#include <string>

#include "walwitness/fields.h"
#include "walwitness/types.h"

namespace walwitness {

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
  WALWITNESS_FIELDS(archived_lsn, retained_lsn, gap_begin_lsn, gap_end_lsn, is_disabled,
                    foreign_timeline)
  bool operator==(const ArchiveState&) const = default;

  bool has_gap() const { return gap_begin_lsn < gap_end_lsn; }
  /// Widens the gap to cover [begin_lsn, end_lsn).
  void add_gap(Lsn begin_lsn, Lsn end_lsn);
  /// Adapts the positions to a history that ends at `end_lsn`.
  void truncate(Lsn end_lsn);
  /// Returns an empty string unless the archive has a gap, or would have one after a promotion.
  std::string describe_problem() const;
};

}  // namespace walwitness

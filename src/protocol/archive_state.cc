#include "protocol/archive_state.h"

#include <fmt/format.h>

#include <algorithm>

namespace walwitness {

void ArchiveState::add_gap(Lsn begin_lsn, Lsn end_lsn) {
  if (begin_lsn >= end_lsn) return;
  gap_begin_lsn = has_gap() ? std::min(gap_begin_lsn, begin_lsn) : begin_lsn;
  gap_end_lsn = std::max(gap_end_lsn, end_lsn);
}

void ArchiveState::add_archived_range(Lsn begin_lsn, Lsn end_lsn) {
  if (begin_lsn >= end_lsn) return;
  if (!archived_ranges.empty() && archived_ranges.back().end_lsn == begin_lsn) {
    archived_ranges.back().end_lsn = end_lsn;
  } else if (archived_ranges.size() < kMaxRangeCount) {
    archived_ranges.push_back({begin_lsn, end_lsn});
  }
}

bool ArchiveState::has_archived_range(Lsn begin_lsn, Lsn end_lsn) const {
  return std::ranges::any_of(archived_ranges, [&](const ArchivedRange& range) {
    return range.begin_lsn <= begin_lsn && end_lsn <= range.end_lsn;
  });
}

void ArchiveState::truncate(Lsn end_lsn) {
  for (ArchivedRange& range : archived_ranges) range.end_lsn = std::min(range.end_lsn, end_lsn);
  if (archived_lsn) archived_lsn = std::min(*archived_lsn, end_lsn);
  retained_lsn = std::min(retained_lsn, end_lsn);
  reset_lsn = std::min(reset_lsn, end_lsn);
}

std::string ArchiveState::describe_problem() const {
  if (has_gap()) {
    return fmt::format(
        "the archive lacks log in [{}, {}), so no earlier backup can be recovered past it; take a "
        "base backup, then run 'walwitness postgres reset-archive'",
        gap_begin_lsn, gap_end_lsn);
  }
  if (is_disabled) {
    return "the primary has archive_mode=off, but its predecessor archived; set it to 'on' and "
           "restart, or run 'walwitness postgres reset-archive'";
  }
  if (superseding_timeline != 0) {
    return fmt::format(
        "the archive has timeline {} of another server, and a recovery to 'latest' follows it; "
        "stop that server's archiver, then remove its files or promote another node",
        superseding_timeline);
  }
  if (!missing_file.empty()) {
    return fmt::format(
        "the archive may lack {}, which neither the primary nor the witness has; start the "
        "previous log hosts and the database nodes that are down",
        missing_file);
  }
  if (!refused_file.empty()) {
    return fmt::format(
        "the archive refuses {}, and may lack it or hold another server's; repair the archiver, "
        "set walwitness.restore_command to compare the file, or take a base backup and run "
        "'walwitness postgres reset-archive'",
        refused_file);
  }
  if (!archived_lsn || retained_lsn <= *archived_lsn) return "";
  return fmt::format(
      "the witness no longer keeps the unarchived log in [{}, {}), so a promotion can leave a gap "
      "in the archive; repair the primary's archiver",
      *archived_lsn, retained_lsn);
}

}  // namespace walwitness

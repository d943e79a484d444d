#pragma once

#include <gtest/gtest.h>

#include "journal/simulated_journal_testing.h"

namespace walwitness::journal {

class JournalTest : public testing::Test, public SimulatedJournal {
 protected:
  /// Checks bytes that `append` wrote. The default range is the whole log.
  testing::AssertionResult has_appended_bytes(uint64_t id, Lsn begin_lsn = {},
                                              Lsn end_lsn = kMaxLsn) {
    begin_lsn = std::max(begin_lsn, get_log(id).get_positions().start_lsn);
    end_lsn = std::min(end_lsn, get_log(id).get_positions().flush_lsn);
    const Result<std::string> content = read(id, begin_lsn, end_lsn);
    if (!content) return testing::AssertionFailure() << fmt::format("{}", content.error());
    if (*content != generate_bytes(id, begin_lsn, end_lsn - begin_lsn)) {
      return testing::AssertionFailure() << "log " << id << " has wrong bytes";
    }
    return testing::AssertionSuccess();
  }
};

/// Returns the byte ranges that a torn write of [begin, end) can lack: for each sector boundary,
/// the sectors after it, the sectors before it, and the one sector that follows it.
inline std::vector<std::pair<uint64_t, uint64_t>> list_torn_ranges(uint64_t begin, uint64_t end) {
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  for (uint64_t cut = begin; cut <= end; cut += simulation::kSectorBytes) {
    ranges.insert(ranges.end(), {{cut, end}, {begin, cut}, {cut, cut + simulation::kSectorBytes}});
  }
  return ranges;
}

template <typename T>
testing::AssertionResult has_error(const Result<T>& result, ErrorCode expected_code) {
  if (result) return testing::AssertionFailure() << "the operation succeeded";
  if (result.error().code == expected_code) return testing::AssertionSuccess();
  return testing::AssertionFailure() << fmt::format("{}", result.error());
}

}  // namespace walwitness::journal

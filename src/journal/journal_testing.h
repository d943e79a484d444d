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

template <typename T>
testing::AssertionResult has_error(const Result<T>& result, ErrorCode expected_code) {
  if (result) return testing::AssertionFailure() << "the operation succeeded";
  if (result.error().code == expected_code) return testing::AssertionSuccess();
  return testing::AssertionFailure() << fmt::format("{}", result.error());
}

}  // namespace walwitness::journal

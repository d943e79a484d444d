#include "postgres_control/readiness/slot_copies.h"

#include <gmock/gmock.h>

namespace walwitness::postgres {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The feedback slot retains from ID 700, the log ends at 5000, and the original has passed ID 800.
constexpr char kOriginals[] = "700 5000 consumer 800 4000";

class SlotCopiesTest : public testing::Test {
 protected:
  std::vector<std::string> run_check(uint64_t replay_lsn, const std::string& originals,
                                     uint32_t timeline = 2) {
    const SlotCopyFindings findings =
        check_slot_copies(settings_, Lsn{replay_lsn}, originals, timeline);
    if (!findings.record.empty()) settings_["slot_copy_record"] = findings.record;
    return findings.problems;
  }

  NodeSettings settings_{{"server_version_num", "170005"}, {"logical_slots", "consumer 700 3000"}};
};

TEST_F(SlotCopiesTest, CopyPassesOnceItsStandbyHasReplayedTheLogWithoutRetention) {
  EXPECT_THAT(run_check(4999, kOriginals), ElementsAre(HasSubstr("let it catch up")));
  EXPECT_THAT(run_check(4999, ""), ElementsAre(HasSubstr("let it catch up")));
  EXPECT_THAT(run_check(5000, "700 9000 consumer 900 8000"), IsEmpty());
  EXPECT_THAT(run_check(5000, ""), IsEmpty());
  EXPECT_THAT(run_check(5000, "", /*timeline=*/3), ElementsAre(HasSubstr("not verified")));
}

TEST_F(SlotCopiesTest, ReplayProvesNothingUntilThePrimaryRetainsTheRows) {
  for (const char* originals : {"0 5000 consumer 800 4000", "701 5000 consumer 800 4000"}) {
    EXPECT_THAT(run_check(5000, originals), ElementsAre(HasSubstr("catalog rows")));
    EXPECT_FALSE(settings_.contains("slot_copy_record"));
  }
}

TEST_F(SlotCopiesTest, CopyThatHasReachedItsOriginalNeedsNoReplay) {
  settings_["logical_slots"] = "consumer 5 4000";
  EXPECT_THAT(run_check(0, "0 5000 consumer 4294967000 4000"), IsEmpty());
}

TEST_F(SlotCopiesTest, CopyOnVersion15MustAdvance) {
  settings_["server_version_num"] = "150013";
  EXPECT_THAT(run_check(5000, kOriginals), ElementsAre(HasSubstr("advance the copy")));
  settings_["logical_slots"] = "consumer 700 4000";
  EXPECT_THAT(run_check(5000, "700 9000 consumer 900 8000"), IsEmpty());
}

TEST_F(SlotCopiesTest, ReportsAnInvalidatedCopyButNoSlotOfTheStandbysOwn) {
  settings_["logical_slots"] = "consumer 0 3000 own 0 3000";
  EXPECT_THAT(run_check(5000, kOriginals, /*timeline=*/0),
              ElementsAre(HasSubstr("slot consumer is invalidated")));
}

}  // namespace
}  // namespace walwitness::postgres

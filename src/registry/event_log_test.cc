#include "registry/event_log.h"

#include <gtest/gtest.h>

#include <random>

#include "base/result_testing.h"
#include "io/base64.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

StreamEvent make_event(uint64_t term, uint64_t revision = 0, const char* override_flag = "") {
  return {.term = Term{term},
          .revision = revision,
          .cause = "promote",
          .actor = "operator:alice",
          .override_flag = override_flag};
}

TEST(EventLogTest, MergeOrdersEventsAndKeepsOnePerConfiguration) {
  const EventLog log = merge_events(
      {make_event(2)}, {make_event(3), make_event(1, 7), make_event(2), make_event(1)});
  EXPECT_EQ(log, (EventLog{make_event(1), make_event(1, 7), make_event(2), make_event(3)}));
  EXPECT_NE(find_event(log, make_event(1, 7)), nullptr);
  EXPECT_EQ(find_event(log, make_event(1, 6)), nullptr);
}

TEST(EventLogTest, MergeAddsAMissingPauseOrActorAndReplacesNeither) {
  const StreamEvent observed{.term = Term{2}, .pause = 1s};
  StreamEvent expected = make_event(2);
  expected.pause = 1s;
  EXPECT_EQ(merge_events({make_event(2)}, {observed}), EventLog{expected});
  EXPECT_EQ(merge_events({observed}, {make_event(2)}), EventLog{expected});
  EXPECT_EQ(merge_events({expected}, {{.term = Term{2}, .actor = "other", .pause = 2s}}),
            EventLog{expected});
}

TEST(EventLogTest, OverrideOutlastsLaterEvents) {
  EventLog log = {make_event(1), make_event(2, 0, "allow-data-loss")};
  for (uint64_t term = 3; term <= 500; ++term) log = merge_events(log, {make_event(term)});
  ASSERT_EQ(log.size(), kMaxEventCount);
  EXPECT_EQ(log.front().term, Term{2});
  EXPECT_EQ(log[1].term, Term{500 - kMaxEventCount + 2});
}

TEST(EventLogTest, OverridesLeaveHalfOfTheLogToOtherEvents) {
  EventLog log;
  for (uint64_t term = 1; term <= 400; ++term) {
    log = merge_events(log, {make_event(term, 0, term <= 200 ? "trust-disk" : "")});
  }
  ASSERT_EQ(log.size(), kMaxEventCount);
  EXPECT_EQ(log.front().term, Term{151});
  EXPECT_EQ(log[50].term, Term{351});
}

TEST(EventLogTest, FullLogOfFailoversSurvivesARoundTripIn4KiB) {
  std::mt19937_64 random(1);
  EventLog log;
  for (uint64_t term = 1; term <= kMaxEventCount; ++term) {
    log.push_back({.time = 1'800'000'000s + 1h * term + 1ms * (random() % 3'600'000),
                   .term = Term{term},
                   .cause = "primary_failed",
                   .actor = "controller:controller-east",
                   .change = fmt::format("primary=db-{} log_host=host-{} start_lsn={}",
                                         random() % 3, random() % 40, random() >> 24),
                   .pause = 1ms * (random() % 3000)});
  }
  const std::string value = encode_event_log(log);
  EXPECT_LE(value.size(), 4 * kKiB);
  EXPECT_EQ(get_value(decode_event_log(value)), log);
}

TEST(EventLogTest, TruncatesLongText) {
  const EventLog log = merge_events({}, {{.change = std::string(kMiB, 'x')}});
  EXPECT_EQ(log.front().change.size(), kMaxEventTextBytes);
}

TEST(EventLogTest, RejectsMalformedAndOversizedValues) {
  for (const std::string& value :
       std::vector<std::string>{"", R"({"version":1})", encode_record(HistoryRecord{"!"}),
                                encode_record(HistoryRecord{encode_base64("no frame")}),
                                encode_event_log({{.change = std::string(kMiB, 'x')}})}) {
    EXPECT_EQ(get_error_code(decode_event_log(value)), ErrorCode::kCorruption) << value;
  }
  EXPECT_EQ(get_error_code(decode_event_log(R"({"version":2})")), ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace walwitness

#include "operator/history.h"

#include <gmock/gmock.h>

#include "base/result_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

RegistryEntry make_entry(const std::string& stream, const EventLog& log) {
  return {kHistoryKeyPrefix + stream, encode_event_log(log), 1};
}

void report_failure(const std::string& message) {
  ADD_FAILURE() << message;
}

TEST(HistoryOutputTest, OrdersByTimeButNeverReordersOneStream) {
  const auto history =
      get_value(collect_history({make_entry("a", {{5s, Term{1}}, {1s, Term{2}}, {9s, Term{3}}}),
                                 make_entry("b", {{3s, Term{1}}, {7s, Term{2}}})},
                                "", report_failure));
  std::string order;
  for (const auto& [stream, event] : history) order += fmt::format("{}{} ", stream, event.term);
  EXPECT_EQ(order, "b1 a1 a2 b2 a3 ");
}

TEST(HistoryOutputTest, SelectsOneStreamAndRefusesAnUnknownOne) {
  const std::vector entries = {make_entry("a", {{}}), make_entry("ab", {{}})};
  EXPECT_EQ(get_value(collect_history(entries, "a", report_failure)).size(), 1);
  EXPECT_EQ(get_error_code(collect_history(entries, "b", report_failure)), ErrorCode::kNotFound);
}

TEST(HistoryOutputTest, ReportsADamagedKeyAndShowsTheOthers) {
  std::string report;
  const auto history = collect_history({{kHistoryKeyPrefix + "a", "x", 1}, make_entry("b", {{}})},
                                       "", [&](const std::string& message) { report = message; });
  EXPECT_EQ(get_value(history).size(), 1);
  EXPECT_THAT(report, testing::HasSubstr("ignoring /walwitness/history/a"));
}

TEST(HistoryOutputTest, FormatsJsonWithNullForMissingValues) {
  const StreamEvent event{1'800'000'000s + 7ms, Term{2},           0,   "promote",
                          "operator:a",         "allow-data-loss", "x", 1500ms};
  EXPECT_EQ(format_history_json({{"s", event}, {"s", {.cause = "edit"}}}),
            R"({"version":1,"events":[{"time":"2027-01-15T08:00:00.007Z","stream":"s","term":2,)"
            R"("revision":0,"cause":"promote","actor":"operator:a","override":"allow-data-loss",)"
            R"("pause_seconds":1.5,"change":"x"},{"time":"1970-01-01T00:00:00.000Z","stream":"s",)"
            R"("term":0,"revision":0,"cause":"edit","actor":"unknown","override":null,)"
            R"("pause_seconds":null,"change":""}]})"
            "\n");
}

TEST(HistoryOutputTest, TableHasNoControlCharacters) {
  const std::string table =
      format_history_table({{"s", {.time = Duration::max(), .actor = "a\033[2J"}}});
  EXPECT_THAT(table, testing::HasSubstr("[2J"));
  EXPECT_THAT(table, testing::Not(testing::HasSubstr("\033")));
}

}  // namespace
}  // namespace walwitness

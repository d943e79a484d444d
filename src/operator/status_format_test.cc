#include "operator/status_format.h"

#include <nlohmann/json.hpp>

#include "controller/decision_testing.h"

namespace walwitness {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;
using testing::Not;

ClusterStatus summarize(const Result<HostStatus>& host, const StatusSnapshot& snapshot = {}) {
  return {.streams = {summarize_stream({make_base()}, {{"host-home-0", host}}, snapshot)}};
}

Json get_stream_json(const ClusterStatus& status) {
  return Json::parse(format_status_json(status)).at("streams").at(0);
}

HostStatus make_host_status() {
  StreamStatus stream = make_stream_status(500);
  stream.slots = {{{"east", SlotState::kActive, Lsn{480}}, true, 1000, std::chrono::seconds(2)},
                  {{"west", SlotState::kBroken, Lsn{100}}}};
  stream.throttle_reason = "east lags\x1b[2J";
  return {.streams = {stream}};
}

TEST(StatusFormatTest, JsonHasTheDocumentedFields) {
  const Json stream = get_stream_json(summarize(make_host_status()));
  const Json expected = {{"name", "ledger"},          {"term", 2},           {"primary", "home"},
                         {"log_host", "host-home-0"}, {"commit_lsn", 500},   {"state", "serving"},
                         {"is_throttled", true},      {"is_protected", true}};
  for (const auto& field : expected.items()) EXPECT_EQ(stream.at(field.key()), field.value());
  EXPECT_EQ(stream["replicas"][0], Json::parse(R"({"name": "east", "state": "active",
      "flush_lsn": 480, "is_known": true, "is_connected": true, "lag_bytes": 20,
      "is_falling_behind": false, "sent_bytes": 0,
      "headroom_bytes": 1000, "headroom_seconds": 2.0, "replay_lsn": 0,
      "replay_lag_bytes": null, "priority": 1, "is_promotable": true,
      "unpromotable_reason": ""})"));
  EXPECT_EQ(stream["replicas"][1]["state"], "broken");
}

TEST(StatusFormatTest, PendingRestartAndOrphanedLogAreProblems) {
  HostStatus host{.streams = {make_stream_status(500)}};
  host.streams[0].slots = {{{"east", SlotState::kActive, Lsn{480}}, true},
                           {{"west", SlotState::kActive, Lsn{480}}, true}};
  ASSERT_FALSE(has_problem(summarize(host).streams.at(0)));
  host.streams[0].primary_restart.reason = "only its sessions load the module";
  EXPECT_TRUE(has_problem(summarize(host).streams.at(0)));
  host.streams[0].primary_restart = {};
  host.orphans = {{"ledger", "host-home-0", Term{1}, Lsn{100}, Lsn{200}}};
  EXPECT_TRUE(has_problem(summarize(host).streams.at(0)));
}

TEST(StatusFormatTest, UnreachableHostKeepsTheFieldsAndTheirTypes) {
  StatusSnapshot snapshot;
  snapshot.databases.emplace("east", make_database_status("east", 450));
  const ClusterStatus status = summarize(make_error(ErrorCode::kTimeout, "silent"), snapshot);
  const Json stream = get_stream_json(status);
  const Json known_stream = get_stream_json(summarize(make_host_status()));
  for (const auto& field : known_stream.items()) {
    EXPECT_EQ(stream.at(field.key()).type(), field.value().type()) << field.key();
  }
  EXPECT_EQ(stream["is_known"], false);
  EXPECT_EQ(stream["is_protected"], false);
  EXPECT_EQ(stream["commit_lsn"], 450);
  EXPECT_EQ(stream["replicas"][0]["flush_lsn"], 450);
  EXPECT_EQ(stream["replicas"][1]["is_known"], false);
  EXPECT_THAT(format_status_table(status), HasSubstr(">=450"));
  EXPECT_THAT(format_status_table(status), HasSubstr("host-home-0 is unreachable: silent"));
}

TEST(StatusFormatTest, TableMarksTheStreamAndShowsWhatEachReplicaHasLeft) {
  const std::string table = format_status_table(summarize(make_host_status()));
  EXPECT_THAT(table, HasSubstr("serving,throttled "));
  EXPECT_THAT(table,
              testing::ContainsRegex("east +active +yes +480 +20 ?B +1000 ?B +2s +\\? +1 +yes\n"));
}

TEST(StatusFormatTest, RoundTripOverTenMillisecondsIsAProblem) {
  using namespace std::chrono_literals;
  HostStatus host = make_host_status();
  host.streams[0].latency = {500us, 2ms, 10ms};
  EXPECT_THAT(format_status_table(summarize(host)), testing::ContainsRegex(" 2ms +10ms\n"));
  EXPECT_EQ(get_stream_json(summarize(host))["latency_problem"], "");
  host.streams[0].latency = {.round_trip = 30ms};
  EXPECT_THAT(format_status_table(summarize(host)),
              HasSubstr("from log host host-home-0 to primary home takes 30ms"));
  EXPECT_EQ(get_stream_json(summarize(host))["latency"], Json::parse(R"({
      "commit_p50_seconds": null, "commit_p99_seconds": null, "round_trip_seconds": 0.03})"));
}

TEST(StatusFormatTest, ReplicaThatFallsBehindIsAProblem) {
  StreamSummary stream{.state = "serving", .replicas = {{.name = "east", .lag_bytes = kGiB}}};
  EXPECT_FALSE(has_problem(stream));
  stream.replicas[0].status.is_falling_behind = true;
  EXPECT_TRUE(has_problem(stream));
  EXPECT_THAT(format_status_table({.streams = {stream}}),
              HasSubstr("does not catch up: east lags by 1GiB"));
}

TEST(StatusFormatTest, ShowsOffloadedLogAndErrorsOfTheObjectStore) {
  StreamSummary stream{.state = "serving", .status = {.offloaded_bytes = kGiB}};
  EXPECT_FALSE(has_problem(stream));
  stream.status.offload_error = "slow";
  EXPECT_TRUE(has_problem(stream));
  const HostSummary host{
      .node = {.name = "h"}, .state = "up", .object_store_id = 0xab, .object_store_error = "down"};
  const ClusterStatus status =
      filter_status({.streams = {stream}, .hosts = {host}}, {}, true).value();

  EXPECT_EQ(get_stream_json(status)["offloaded_bytes"], kGiB);
  EXPECT_EQ(Json::parse(format_status_json(status))["hosts"][0]["object_store_id"],
            "00000000000000ab");
  EXPECT_THAT(format_status_table(status),
              testing::AllOf(HasSubstr("has log in the object store: 1GiB"),
                             HasSubstr("cannot use the object store: slow"),
                             HasSubstr("log host h cannot use its object store: down")));
}

TEST(StatusFormatTest, TablePassesNoControlCharacters) {
  const std::string table = format_status_table(summarize(make_host_status()));
  EXPECT_THAT(table, HasSubstr("stream ledger is throttled: east lags"));
  EXPECT_THAT(table, Not(HasSubstr("\x1b")));
}

}  // namespace
}  // namespace walwitness

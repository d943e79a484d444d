#include "registry/schema.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/result_testing.h"
#include "registry/offload_record.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

StreamRecord make_stream_record() {
  return {.active = {.stream = "stream",
                     .database = DatabaseKind::kPostgres,
                     .system_id = SystemId{UINT64_MAX},
                     .term = Term{3},
                     .primary = {"primary", "host:1", Incarnation{UINT64_MAX - 1}},
                     .witness = {"witness", "[::1]:2", Incarnation{5}},
                     .replicas = {{"east"}, {"west"}},
                     .history = {{Term{1}, Lsn{}}, {Term{3}, Lsn{100}}},
                     .require_replica = false,
                     .settings = {{"key", "\"quoted\"\n"}}},
          .claimed_term = Term{4},
          .pending = PendingConfiguration{"east", "witness", "cause", 9},
          .activation_cause = "move"};
}

template <typename Record>
void expect_round_trip(const Record& record) {
  EXPECT_EQ(encode_struct(get_value(decode_record<Record>(encode_record(record)))),
            encode_struct(record));
}

TEST(SchemaTest, RoundTripsEveryRecordType) {
  expect_round_trip(make_stream_record());
  expect_round_trip(NodeRecord{"node", NodeKind::kDatabase, "zone", "a:1", "a:2", "stream", 7});
  expect_round_trip(RollbackRecord{"reason"});
  expect_round_trip(ShutdownRecord{{{Incarnation{UINT64_MAX}, 2}, {Incarnation{3}, 0}}});
  expect_round_trip(DrainRecord{"host"});
  expect_round_trip(LeaderRecord{.controller = "controller", .failure_timeout = Duration{7}});
}

TEST(SchemaTest, ReadsEveryVersionOfAStreamRecord) {
  std::string value = encode_record(make_stream_record());
  ASSERT_THAT(value, testing::EndsWith(R"("version":3})"));
  for (const char version : {'0', '1', '2', '3', '4', '5'}) {
    value[value.size() - 2] = version;
    EXPECT_EQ(decode_record<StreamRecord>(value).has_value(), version >= '1' && version <= '4');
  }
}

TEST(SchemaTest, ParallelFlushSelectsAVersionThatRelease030Refuses) {
  StreamRecord record = make_stream_record();
  record.active.has_parallel_flush = true;
  EXPECT_THAT(encode_record(record), testing::EndsWith(R"("version":4})"));
  expect_round_trip(record);
}

TEST(SchemaTest, FailureDomainsAndEventsKeepTheVersionOfRelease030) {
  StreamRecord record = make_stream_record();
  record.active.primary.failure_domain = "home/rack-1";
  record.recent_events = {{1s, Term{3}, 2, "promote", "operator", "trust-disk", "change", 2s}, {}};
  EXPECT_THAT(encode_record(record), testing::EndsWith(R"("version":3})"));
  expect_round_trip(record);
  expect_round_trip(NodeRecord{.zone = "home", .failure_domain = "rack-1"});
  expect_round_trip(ControllerRecord{.failure_domain = "home/rack-1"});
}

TEST(SchemaTest, RejectsNodeRecordWithInvalidFailureDomain) {
  const std::string value = encode_record(NodeRecord{.zone = "home", .failure_domain = "a/b"});
  EXPECT_EQ(get_error_code(decode_record<NodeRecord>(value)), ErrorCode::kInvalidArgument);
}

TEST(SchemaTest, RoundTripsAndValidatesOffloadRecord) {
  OffloadRecord record{SystemId{UINT64_MAX},
                       Term{3},
                       kMaxLsn,
                       {UINT64_MAX, {{Term{2}, Lsn{10}, Lsn{20}, Lsn{30}}}},
                       {{"east", SlotState::kBroken, Lsn{10}}}};
  expect_round_trip(record);
  record.offload.store_id = 0;
  EXPECT_EQ(get_error_code(decode_record<OffloadRecord>(encode_record(record))),
            ErrorCode::kInvalidArgument);
}

TEST(SchemaTest, MirrorsSurviveARoundTrip) {
  StreamRecord record = make_stream_record();
  record.active.revision = 1;
  record.active.mirrors = {{"mirror", "host:3", Incarnation{6}, 1, WitnessState::kJoining}};
  expect_round_trip(record);
}

TEST(SchemaTest, IgnoresUnknownFieldsAndDefaultsMissingOnes) {
  const NodeRecord node = get_value(decode_record<NodeRecord>(
      "\xef\xbb\xbf{\"version\": 1,\r\n\"name\": \"a\", \"future\": [1]}"));
  EXPECT_EQ(node.name, "a");
  EXPECT_EQ(node.kind, NodeKind::kWitness);
}

TEST(SchemaTest, RejectsMalformedValues) {
  for (const std::string& value : std::vector<std::string>{
           "", "[]", "{}", R"({"version":true})", R"({"version":1.5})", R"({"version":1,"name":1})",
           R"({"version":1,"kind":"other"})", R"({"version":1,"max_stream_count":-1})",
           R"({"version":1,"max_stream_count":1e30})", std::string(kMaxNodeRecordBytes, '[')}) {
    EXPECT_EQ(get_error_code(decode_record<NodeRecord>(value)), ErrorCode::kCorruption)
        << value.substr(0, 50);
  }
  EXPECT_EQ(get_error_code(decode_record<StreamRecord>(std::string(100'000, '['))),
            ErrorCode::kCorruption);
  for (const char* value : {R"({"version":2})", R"({"version":4294967297})"}) {
    EXPECT_EQ(get_error_code(decode_record<NodeRecord>(value)), ErrorCode::kUnsupportedVersion);
  }
}

TEST(SchemaTest, RejectsInvalidConfigurations) {
  const std::function<void(Configuration&)> edits[] = {
      [](Configuration& edited) { edited.stream = "../stream"; },
      [](Configuration& edited) { edited.witness = {}; },
      [](Configuration& edited) { edited.replicas.push_back(edited.primary); },
      [](Configuration& edited) { edited.witness_count = 3; },
      [](Configuration& edited) { edited.primary.failure_domain = "rack"; },
      [](Configuration& edited) { edited.witness.failure_domain = "home/"; },
      [](Configuration& edited) { edited.replicas[0].failure_domain = "/rack"; },
      [](Configuration& edited) { edited.mirrors = {edited.witness}; },
      [](Configuration& edited) { edited.mirrors = {{.name = "mirror", .added_revision = 1}}; },
      [](Configuration& edited) { edited.witness.state = WitnessState::kLeaving; },
      [](Configuration& edited) { edited.history.pop_back(); },
      [](Configuration& edited) { edited.history.front().start_lsn = Lsn{100}; }};
  for (const auto& edit : edits) {
    StreamRecord record = make_stream_record();
    edit(record.active);
    const std::string value = encode_record(record);
    EXPECT_EQ(get_error_code(decode_record<StreamRecord>(value)), ErrorCode::kInvalidArgument)
        << value;
  }
}

TEST(SchemaTest, RefusesOversizedNodeRecordBeforeParsingIt) {
  std::string value = R"({"version":1,"unknown":[{})";
  while (value.size() < kMiB) value += ",{}";
  const Result<NodeRecord> record = decode_record<NodeRecord>(value + "]}");
  ASSERT_FALSE(record);
  EXPECT_EQ(record.error().code, ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace walwitness

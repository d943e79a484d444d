#include "postgres_control/node/node_plans.h"

#include <gmock/gmock.h>

#include "controller/database/database_driver.h"
#include "postgres/naming.h"
#include "postgres_control/commands/commands.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "postgres_control/promotion/wal_sample.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr SystemId kSystemId{7};
constexpr Lsn kForkLsn{0x3000100};

ClusterMetadata make_metadata(TimelineId timeline = 1, const std::string& history = "") {
  ClusterMetadata metadata{kSystemId, 16 * kMiB, 8192, "15.20", "0700", timeline};
  if (timeline > 1) metadata.history_files[timeline] = history;
  return metadata;
}

ClusterMetadata make_second_timeline() {
  return make_metadata(2, "1\t0/3000100\tpromoted\n");
}

NodeState make_standby(Lsn end_lsn, const ClusterMetadata& metadata = make_metadata()) {
  return {.metadata = metadata,
          .newest_metadata = metadata,
          .is_in_recovery = true,
          .flush_lsn = end_lsn,
          .end_lsn = end_lsn,
          .replay_lsn = end_lsn,
          .replay_timeline = metadata.timeline,
          .required_term = Term{3},
          .promised_term = Term{3},
          .primary_slot_name = "db_2"};
}

NodeState make_primary(Lsn end_lsn, const ClusterMetadata& metadata = make_metadata()) {
  NodeState state = make_standby(end_lsn, metadata);
  state.is_in_recovery = false;
  state.free_slot_count = 8;
  state.slots = {{"walwitness_3", Lsn{0x2000000}}, {"walwitness_retention", Lsn{0x1000000}}};
  return state;
}

Configuration make_configuration() {
  return {.stream = "ledger",
          .database = DatabaseKind::kPostgres,
          .system_id = kSystemId,
          .term = Term{3},
          .primary = {"db-1", "10.0.0.1:5432"},
          .replicas = {{"db-2", "10.0.0.2:5432"}},
          .history = {{Term{3}, Lsn{0x1000000}}}};
}

Result<bool> check_log(const NodeState& state, const ClusterMetadata& stream, Lsn end_lsn) {
  return has_complete_log({.end_lsn = end_lsn, .adapter_metadata = encode_metadata(stream)}, state);
}

TEST(CompleteLogTest, WaitsForReplayAndForTheStreamsTimeline) {
  const ClusterMetadata stream = make_second_timeline();
  EXPECT_FALSE(*check_log(make_standby(Lsn{0x2000000}), stream, kForkLsn));
  // A promotion from timeline 1 would choose ID 2 again.
  EXPECT_FALSE(*check_log(make_standby(kForkLsn), stream, kForkLsn));
  EXPECT_FALSE(*check_log(make_standby(kForkLsn, stream), stream, kForkLsn + 8));
  EXPECT_TRUE(*check_log(make_standby(kForkLsn + 8, stream), stream, kForkLsn + 8));
}

TEST(CompleteLogTest, NeedsNoReservedTimelineOfWhichTheStreamHasNoLog) {
  Synchronize request{.end_lsn = kForkLsn,
                      .adapter_metadata = encode_metadata(make_second_timeline())};
  kTimelineField.set_value(request.base, 2);
  EXPECT_TRUE(*has_complete_log(request, make_standby(kForkLsn)));
  EXPECT_FALSE(*has_complete_log(request, make_standby(Lsn{0x2000000})));
  EXPECT_EQ(has_complete_log(request, make_standby(kForkLsn + 8)).error().code,
            ErrorCode::kHistoryDiverged);
  request.end_lsn = kForkLsn + 8;
  EXPECT_FALSE(*has_complete_log(request, make_standby(kForkLsn)));
}

TEST(CompleteLogTest, AcceptsAPrimaryWhoseTimelineNoWitnessHasSeen) {
  const NodeState primary = make_primary(kForkLsn + 64, make_second_timeline());
  EXPECT_TRUE(*check_log(primary, make_metadata(), kForkLsn));
  EXPECT_EQ(check_log(primary, make_metadata(), kForkLsn + 8).error().code,
            ErrorCode::kHistoryDiverged);
}

TEST(CompleteLogTest, RefusesLogBeyondTheForkAndCollidingTimelineIds) {
  const ClusterMetadata stream = make_second_timeline();
  const ClusterMetadata collision = make_metadata(2, "1\t0/3000080\tpromoted\n");
  for (const NodeState& state :
       {make_standby(kForkLsn + 8), make_standby(kForkLsn + 800, collision),
        make_primary(kForkLsn + 800)}) {
    EXPECT_EQ(check_log(state, stream, kForkLsn + 8).error().code, ErrorCode::kHistoryDiverged);
  }
}

TEST(CompleteLogTest, RefusesNodesThatWillNotReplayTheRest) {
  NodeState delayed = make_standby(Lsn{0x2000000});
  delayed.has_apply_delay = true;
  for (const NodeState& state : {delayed, make_primary(Lsn{0x2000000})}) {
    EXPECT_EQ(check_log(state, make_metadata(), kForkLsn).error().code, ErrorCode::kLogGap);
  }
}

TEST(CompleteLogTest, NeedsNoReplayOfAFinalRecordWithoutData) {
  NodeState state = make_standby(kForkLsn);
  EXPECT_FALSE(*check_log(state, make_metadata(), kForkLsn + 24));
  state.flush_lsn = state.end_lsn = kForkLsn + 24;
  EXPECT_TRUE(*check_log(state, make_metadata(), kForkLsn + 24));
  state.flush_lsn = state.end_lsn = kForkLsn + 32;
  EXPECT_FALSE(*check_log(state, make_metadata(), kForkLsn + 32));
}

TEST(ClaimTest, RefusesAnotherDatabaseAndATermBelowASettingOrASlot) {
  NodeState state = make_primary(kForkLsn);
  EXPECT_TRUE(check_claim(make_configuration(), Term{3}, state));
  EXPECT_EQ(check_claim(make_configuration(), Term{2}, state).error().code, ErrorCode::kStaleTerm);
  state.required_term = state.promised_term = Term{};
  EXPECT_EQ(check_claim(make_configuration(), Term{2}, state).error().code, ErrorCode::kStaleTerm);
  state.metadata.system_id = SystemId{8};
  EXPECT_EQ(check_claim(make_configuration(), Term{3}, state).error().code,
            ErrorCode::kWrongSystemId);
}

TEST(SlotPlanTest, CopiesASlotBeforeDroppingIt) {
  NodeState state = make_primary(kForkLsn);
  EXPECT_THAT(plan_primary_slots({Term{3}, 0, {"walwitness_3"}}, state), IsEmpty());
  EXPECT_THAT(plan_handover(state, /*is_primary=*/true),
              ElementsAre(make_create_slot_statement(kHandoverSlotName, "walwitness_3") + "; " +
                          make_drop_slot_statement("walwitness_3")));
  state.slots["walwitness_3"] = Lsn{};
  state.invalidated_slots = {"walwitness_3"};
  EXPECT_THAT(plan_primary_slots({Term{3}, 0, {"walwitness_3"}}, state),
              ElementsAre(make_drop_slot_statement("walwitness_3") + "; " +
                          make_create_unreserved_slot_statement("walwitness_3")));
}

TEST(SlotPlanTest, KeepsASlotThatAwaitsItsFirstReport) {
  NodeState state = make_primary(kForkLsn);
  state.slots["walwitness_3"] = Lsn{};
  EXPECT_THAT(plan_primary_slots({Term{3}, 0, {"walwitness_3"}}, state), IsEmpty());
  state.slots[std::string(kHandoverSlotName)] = kForkLsn;
  EXPECT_THAT(
      plan_primary_slots({Term{3}, 0, {"walwitness_3"}}, state),
      ElementsAre(HasSubstr(make_create_slot_statement("walwitness_3", kHandoverSlotName))));
}

TEST(SlotPlanTest, CopiesNoPositionThatAWitnessHasNotReported) {
  NodeState state = make_primary(kForkLsn);
  state.slots[std::string(kRetentionSlotName)] = state.slots.at("walwitness_3") + 8;
  state.free_slot_count = 0;
  const Statements expected = {make_drop_slot_statement("walwitness_3") + "; " +
                               make_create_unreserved_slot_statement(kHandoverSlotName)};
  EXPECT_EQ(plan_handover(state, /*is_primary=*/true), expected);
  state.slots["walwitness_3"] = Lsn{};
  EXPECT_EQ(plan_handover(state, /*is_primary=*/true), expected);
}

TEST(SlotPlanTest, NeedsNoFreeSlot) {
  NodeState state = make_primary(kForkLsn);
  state.free_slot_count = 0;
  EXPECT_THAT(plan_handover(state, /*is_primary=*/true),
              ElementsAre(make_drop_slot_statement("walwitness_3") + "; " +
                          make_create_slot_statement(kHandoverSlotName, kRetentionSlotName)));
}

TEST(DatabaseStatusTest, CountsOnlyLogFromAWitnessAsCommitted) {
  const auto get_commit_lsn = [](const std::string& name, const NodeState& state) {
    return make_database_status(make_configuration(), name, state).commit_position.lsn;
  };
  NodeState standby = make_standby(kForkLsn);
  EXPECT_EQ(get_commit_lsn("db-2", standby), kForkLsn);
  standby.primary_slot_name.clear();
  EXPECT_EQ(get_commit_lsn("db-2", standby), Lsn{0x1000000});
  EXPECT_EQ(get_commit_lsn("db-1", make_primary(kForkLsn)), Lsn{0x2000000});
}

TEST(DatabaseStatusTest, DetectsAStandbyThatHasPassedTheFork) {
  NodeState state = make_standby(kForkLsn);
  state.newest_metadata = make_second_timeline();
  EXPECT_EQ(describe_divergence(state), "");
  state.end_lsn += 8;
  const DatabaseStatus status = make_database_status(make_configuration(), "db-2", state);
  EXPECT_THAT(status.unusable_reason, HasSubstr("timeline 2 forked at 0/3000100"));
  EXPECT_EQ(status.commit_position.lsn, Lsn{});
}

TEST(DatabaseStatusTest, DetectsAStandbyThatStreamsANewerTimelineThanItReplays) {
  NodeState state = make_standby(kForkLsn, make_second_timeline());
  state.replay_timeline = 1;
  state.flush_lsn = state.end_lsn = kForkLsn + 800;
  EXPECT_EQ(describe_divergence(state), "");
  state.replay_lsn += 8;
  EXPECT_THAT(describe_divergence(state), HasSubstr("timeline 2 forked at 0/3000100"));
}

TEST(DatabaseStatusTest, TrustsNoLogThatAMissedPromotionMayHaveDropped) {
  Configuration configuration = make_configuration();
  configuration.history.push_back({Term{4}, kForkLsn});
  const auto get_commit_lsn = [&](const NodeState& state) {
    return make_database_status(configuration, "db-2", state).commit_position.lsn;
  };
  NodeState state = make_standby(kForkLsn + 8);
  EXPECT_EQ(get_commit_lsn(state), kForkLsn + 8);
  kDataLossLsnField.set_value(configuration, kForkLsn);
  EXPECT_EQ(get_commit_lsn(state), Lsn{});
  NodeState behind = make_standby(kForkLsn);
  EXPECT_EQ(get_commit_lsn(behind), Lsn{});
  behind.is_end_exact = true;
  EXPECT_EQ(get_commit_lsn(behind), kForkLsn);
  EXPECT_EQ(get_commit_lsn(make_standby(kForkLsn + 8, make_second_timeline())), kForkLsn + 8);
  state.promised_term = Term{4};
  EXPECT_EQ(get_commit_lsn(state), kForkLsn + 8);
}

TEST(DatabaseStatusTest, WaitsForLocalReplayAlsoAfterAMissedTermThatDroppedNothing) {
  Configuration configuration = make_configuration();
  configuration.history.push_back({Term{4}, kForkLsn});
  configuration.history.push_back({Term{5}, kForkLsn + 16});
  kDataLossLsnField.set_value(configuration, kForkLsn + 16);
  NodeState state = make_standby(kForkLsn + 8);
  EXPECT_TRUE(may_replay_dropped_log(configuration, state));
  state.is_end_exact = true;
  EXPECT_FALSE(may_replay_dropped_log(configuration, state));
}

TEST(DatabaseStatusTest, AcceptsAFormerPatroniLeaderOnlyOnItsSuccessorsTimeline) {
  Configuration configuration = make_configuration();
  configuration.history = {{Term{3}, Lsn{0x1000000}}, {Term{4}, kForkLsn}};
  NodeState state = make_primary(kForkLsn + 8, make_second_timeline());
  state.is_in_recovery = true;
  EXPECT_THAT(describe_divergence(configuration, state), HasSubstr("not been rewound"));
  configuration.settings[kLeaderKeySetting] = "/service/ledger/leader";
  EXPECT_EQ(describe_divergence(configuration, state), "");

  NodeState diverged = make_primary(kForkLsn + 8);
  diverged.is_in_recovery = true;
  EXPECT_THAT(describe_divergence(configuration, diverged), HasSubstr("not been rewound"));

  // Term 3 stored no log, so the node and its successor can both have created timeline 2.
  configuration.history.front().term = Term{2};
  EXPECT_THAT(describe_divergence(configuration, state), HasSubstr("not been rewound"));
}

TEST(StatementsTest, KeepsTextLiteral) {
  EXPECT_EQ(quote_literal(R"(a'\b)"), R"(E'a''\\b')");
  const ConnectionParameters parameters = {
      {"user", R"(a' host=evil \)"}, {"passfile", ""}, {"host", "::1"}};
  EXPECT_EQ(parse_conninfo(format_conninfo(parameters)), parameters);
  EXPECT_THAT(parse_conninfo("password"), IsEmpty());
}

std::string repoint_conninfo(const std::string& conninfo, const std::string& ssl_mode = "prefer") {
  Configuration configuration = make_configuration();
  configuration.settings[std::string(kSslModeSetting.key)] = ssl_mode;
  const WalSource source = make_witness_source(configuration, "w:1", "db-2");
  const auto settings = make_standby_settings(configuration, "db-2", source, conninfo);
  EXPECT_EQ(settings->at("primary_slot_name"), "db_2");
  return settings->at("primary_conninfo");
}

TEST(RepointTest, ReplacesOnlyTheServerAndTheLogin) {
  for (const char* conninfo :
       {"host=old hostaddr=10.0.0.1 password='a \\' b' passfile = /etc/pg\\ pass dbname=ledger "
        "channel_binding=require require_auth=scram-sha-256 future_keyword=1 sslmode=verify-full",
        "postgresql://name:a?b@old:5432/ledger?passfile=/etc/pg%20pass&channel_binding=require&"
        "require_auth=scram-sha-256&future_keyword=1&sslmode=verify-full"}) {
    EXPECT_EQ(repoint_conninfo(conninfo),
              "application_name=db-2 channel_binding=require dbname=ledger future_keyword=1 host=w "
              "passfile='/etc/pg pass' port=1 require_auth=scram-sha-256 sslmode=verify-full "
              "user=ledger");
  }
}

TEST(RepointTest, KeepsTheStricterSslMode) {
  EXPECT_THAT(repoint_conninfo("sslmode=require", "verify-ca"), HasSubstr("sslmode=verify-ca"));
  EXPECT_THAT(repoint_conninfo("", "require"), HasSubstr("sslmode=require"));
  EXPECT_THAT(repoint_conninfo("requiressl=1", "disable"), HasSubstr("sslmode=require"));
  EXPECT_EQ(repoint_conninfo("service=strict"),
            "application_name=db-2 host=w hostaddr='' port=1 service=strict user=ledger");
}

TEST(DatabaseStatusTest, RefusesAPrimaryThatRestartsFromADiskOfAnEarlierTerm) {
  Configuration configuration = make_configuration();
  const std::string name = configuration.primary.name;
  NodeState state = make_primary(kForkLsn);
  state.incarnation = Incarnation{configuration.primary.incarnation.value + 1};
  EXPECT_EQ(make_database_status(configuration, name, state).unusable_reason, "");
  configuration.term = Term{4};
  EXPECT_THAT(make_database_status(configuration, name, state).unusable_reason,
              HasSubstr("a disk of term=3"));
}

TEST(DatabaseStatusTest, RefusesAStandbyAtThePrimarysAddress) {
  NodeState state = make_standby(kForkLsn);
  state.incarnation = Incarnation{1};
  EXPECT_THAT(make_database_status(make_configuration(), "db-1", state).unusable_reason,
              HasSubstr("leads to standby db-2"));
  state.primary_slot_name = "db_1";
  EXPECT_EQ(make_database_status(make_configuration(), "db-1", state).unusable_reason, "");
}

TEST(WalSampleTest, StaysInsideOneFileOfTheNodesNewestTimeline) {
  const WalSample sample = locate_wal_sample({}, make_second_timeline(), kForkLsn);
  EXPECT_EQ(sample.path, "pg_wal/000000020000000000000003");
  EXPECT_EQ(std::pair(sample.offset, sample.size), std::pair(uint64_t{0}, uint64_t{0x100}));
  const WalSample last = locate_wal_sample({}, make_second_timeline(), Lsn{0x3000000});
  EXPECT_EQ(last.path, "pg_wal/000000010000000000000002");
  EXPECT_EQ(last.offset + last.size, 16 * kMiB);
}

TEST(NodeSpecificationTest, ParsesTheZoneAndRefusesOtherForms) {
  EXPECT_EQ(parse_node_specification("db=[::1]:5432@east")->member.address, "[::1]:5432");
  EXPECT_EQ(parse_node_specification("db=[::1]:5432@east")->zone, "east");
  EXPECT_EQ(parse_node_specification("db=host:5432")->zone, "default");
  for (const char* text : {"", "db", "=host:1", "db=host", "db=host:1@", "d b=host:1"}) {
    EXPECT_EQ(parse_node_specification(text).error().code, ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace walwitness::postgres

#include <gmock/gmock.h>

#include "base/result_testing.h"
#include "controller/cluster_testing.h"
#include "operator/history.h"

namespace walwitness {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class EventRecorderTest : public ClusterTest {
 protected:
  EventRecorderTest() {
    operator_options_.reconfiguration.actor = "operator:alice";
    start_operator();
  }

  /// As `walwitness history s0` shows them.
  EventLog list_events() {
    const auto entries =
        world_.get_registry_server().read(kRootKeyPrefix, Registry::Match::kPrefix);
    const auto history = collect_history(
        entries, "s0", [](const std::string& message) { ADD_FAILURE() << message; });
    EventLog events;
    for (const HistoryEntry& entry : history.value()) events.push_back(entry.event);
    return events;
  }
  RegistryEntry read_history_key(const std::string& stream = "s0") {
    const auto entries =
        world_.get_registry_server().read(kHistoryKeyPrefix + stream, Registry::Match::kKey);
    return entries.empty() ? RegistryEntry{} : entries.front();
  }
  EventLog list_stored_events(const std::string& stream = "s0") {
    return decode_event_log(read_history_key(stream).value).value_or(EventLog{});
  }
  std::vector<std::string> list_causes() {
    std::vector<std::string> causes;
    for (const StreamEvent& event : list_events()) causes.push_back(event.cause);
    return causes;
  }
  StreamEvent wait_for_pause(Term term) {
    const auto get_activation = [&] {
      const EventLog events = list_events();
      const auto event = std::ranges::find(events, term, &StreamEvent::term);
      return event == events.end() ? StreamEvent{} : *event;
    };
    EXPECT_TRUE(wait_until([&] { return get_activation().pause.has_value(); }));
    return get_activation();
  }
  /// The bound may exceed the clients' pause by two polls and their round trips.
  void expect_pause_matches_clients(const StreamEvent& event) {
    EXPECT_GE(event.pause, get_longest_pause() - 20ms);
    EXPECT_LE(event.pause, get_longest_pause() + 500ms);
  }
  void set_cap(uint64_t cap_bytes) {
    const SetStreamRequest request{.stream = "s0", .retention_cap_bytes = cap_bytes};
    EXPECT_TRUE(run_command<Configuration>(&Operator::set_stream, request));
  }
  void write_key(const std::string& key, const std::string& value) {
    std::optional<bool> is_written;
    processes_.at("operator-home")->get_registry().write({key, value}, [&](const auto& revision) {
      is_written = revision.has_value();
    });
    ASSERT_TRUE(wait_until([&] { return is_written == true; }));
  }
};

TEST_F(EventRecorderTest, RecordsCommandsWithoutAController) {
  create_streams();
  set_cap(64 * kMiB);
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  ASSERT_TRUE(run_command<void>(&Operator::delete_stream, "s0"));
  ASSERT_THAT(list_causes(), ElementsAre("create", "set", "promote", "delete"));
  const EventLog events = list_events();
  EXPECT_EQ(events[1].change, "retention_cap_bytes=0->67108864");
  EXPECT_THAT(events[2].change,
              HasSubstr("primary=s0-home->s0-east log_host=host-home-0->host-east-0"));
  for (const StreamEvent& event : events) {
    EXPECT_EQ(event.actor, "operator:alice");
    EXPECT_EQ(event.override_flag, "");
  }
  start_leader();
  EXPECT_TRUE(wait_until([&] { return list_stored_events() == events; }));
}

TEST_F(EventRecorderTest, StreamOfTheSameNameContinuesTheEvents) {
  create_streams();
  ASSERT_TRUE(run_command<void>(&Operator::delete_stream, "s0"));
  for (const char* name : {"s0-home", "s0-east", "s0-west"}) replace_disk(name);
  streams_.clear();
  create_streams();
  EXPECT_THAT(list_causes(), ElementsAre("create", "delete", "create"));
}

TEST_F(EventRecorderTest, PauseOfAFailoverIncludesItsDetection) {
  start_leader();
  create_streams();
  world_.run_for(1s);
  get_machine("s0-home").lose_power();
  const StreamEvent event = wait_for_pause(Term{2});
  EXPECT_EQ(event.cause, "primary_failed");
  EXPECT_EQ(event.actor, "controller:controller-west");
  expect_pause_matches_clients(event);
}

TEST_F(EventRecorderTest, MeasuresThePauseOfACommand) {
  start_leader();
  create_streams();
  world_.run_for(1s);
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  const StreamEvent event = wait_for_pause(Term{2});
  EXPECT_EQ(event.actor, "operator:alice");
  expect_pause_matches_clients(event);
}

TEST_F(EventRecorderTest, OverrideAndEarlierEventsSurviveTheLossOfTheLeadersSite) {
  start_leader("controller-home");
  start_controller("controller-west");
  create_streams();
  world_.run_for(1s);
  // The fixture fails if the override drops a commit.
  append_interval_ = 1h;
  set_cap(64 * kMiB);
  world_.run_for(200ms);
  const TimePoint loss_time = world_.get_time();
  for (const char* name : {"controller-home", "s0-home", "host-home-0", "host-home-1"}) {
    get_machine(name).lose_power();
  }
  world_.run_for(10s);
  ASSERT_TRUE(promote({.stream = "s0", .primary = "s0-east", .allow_data_loss = true}));
  const StreamEvent event = wait_for_pause(get_active().term);
  EXPECT_EQ(event.override_flag, "allow-data-loss");
  EXPECT_THAT(event.change, HasSubstr("commits above start_lsn may be lost"));
  EXPECT_GE(event.pause, 10s);
  EXPECT_LE(event.pause, world_.get_time() - loss_time);
  EXPECT_THAT(list_causes(), testing::IsSupersetOf({"create", "set", "promote"}));

  // The alert lasts beyond the event's stay in the stream record, and beyond a restart.
  const Controller& controller = start_leader("controller-west");
  world_.run_for(5s);
  EXPECT_EQ(controller.list_stream_statistics().at(0).override_time, event.time);
}

TEST_F(EventRecorderTest, RecordAndHistoryKeyStayBounded) {
  start_leader();
  create_streams();
  for (uint64_t index = 1; index <= kMaxEventCount + 20; ++index) set_cap(64 * kMiB + index);
  EXPECT_EQ(get_record().recent_events.size(), kMaxRecentEventCount);
  ASSERT_TRUE(wait_until([&] { return list_stored_events() == list_events(); }));
  const EventLog events = list_events();
  ASSERT_EQ(events.size(), kMaxEventCount);
  EXPECT_EQ(events.back().revision, get_active().revision);
  EXPECT_EQ(events.front().revision, get_active().revision - kMaxEventCount + 1);

  // A controller's write drops the stored events from the record.
  get_machine("s0-home").lose_power();
  ASSERT_TRUE(wait_until([&] { return get_active().term == Term{2}; }));
  EXPECT_EQ(get_record().recent_events.size(), 1);
}

TEST_F(EventRecorderTest, WritesNothingDuringFailoversOrWithoutAChange) {
  constexpr int kStreamCount = 8;
  Controller& controller = start_leader();
  start_controller("controller-east");
  create_streams(kStreamCount);
  world_.run_for(20s);
  const auto sum_revisions = [&] {
    int64_t sum = 0;
    for (const auto& [name, stream] : streams_) sum += read_history_key(name).revision;
    return sum;
  };
  const int64_t revision_sum = sum_revisions();
  get_machine("host-home-0").lose_power();
  ASSERT_TRUE(wait_until([&] {
    return controller.get_statistics().reconfigurations[Cause::kWitnessFailed].activated_count ==
           kStreamCount;
  }));
  EXPECT_EQ(sum_revisions(), revision_sum);
  world_.run_for(5s);
  const int64_t final_sum = sum_revisions();
  EXPECT_GT(final_sum, revision_sum);
  world_.run_for(20s);
  EXPECT_EQ(sum_revisions(), final_sum);
}

TEST_F(EventRecorderTest, RecordsAnEditOfARelease030CommandWithoutActor) {
  start_leader();
  create_streams();
  StreamRecord record = get_record();
  record.recent_events.clear();
  record.active.require_replica = false;
  ++record.active.revision;
  write_key(kStreamKeyPrefix + "s0", encode_record(record));
  ASSERT_TRUE(wait_until([&] { return list_events().size() == 2; }));
  EXPECT_THAT(list_causes(), ElementsAre("create", "edit"));
  EXPECT_EQ(list_events().back().actor, "");
  EXPECT_EQ(list_events().back().change, "require_replica=true->false");
}

TEST_F(EventRecorderTest, ReplacesADamagedKeyAndKeepsOneOfALaterRelease) {
  write_key(kHistoryKeyPrefix + "s0", "damaged");
  write_key(kHistoryKeyPrefix + "s1", R"({"version":2})");
  start_leader();
  create_streams(2);
  world_.run_for(5s);
  EXPECT_EQ(list_stored_events().size(), 1);
  EXPECT_EQ(read_history_key("s1").value, R"({"version":2})");
}

}  // namespace
}  // namespace walwitness

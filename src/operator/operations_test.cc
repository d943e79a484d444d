#include "controller/cluster_testing.h"
#include "operator/status_format.h"

namespace walwitness {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class OperationsTest : public ClusterTest {
 protected:
  Result<Configuration> create_stream(const CreateStreamRequest& request) {
    return run_command<Configuration>(&Operator::create_stream, request);
  }
  /// Runs `task` once, when the next claim reaches the registry.
  void run_after_claim(Task task) {
    world_.get_registry_server().on_change = [this, task](const RegistryEntry& entry) mutable {
      if (!task || !entry.key.starts_with(kStreamKeyPrefix)) return;
      if (decode_record<StreamRecord>(entry.value)->pending) {
        world_.schedule({}, std::exchange(task, {}));
      }
    };
  }
};

TEST_F(OperationsTest, ConcurrentCreationsSpreadOverTheZone) {
  append_interval_ = 50ms;
  create_streams(12, "");
  std::map<std::string, int> stream_counts;
  for (const auto& [name, stream] : streams_) ++stream_counts[get_active(name).witness.name];
  EXPECT_THAT(stream_counts, ElementsAre(std::pair("host-home-0", 6), std::pair("host-home-1", 6)));
  EXPECT_EQ(get_active().term, Term{1});
}

TEST_F(OperationsTest, DiscardOfOrphanedLogFailsWhileALogHostIsSilent) {
  create_streams();
  const std::string stream = "s0";
  processes_.at("host-west-0")->pause();
  const Result<uint64_t> result = run_command<uint64_t>(&Operator::discard_orphaned_log, stream);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("log host host-west-0 does not answer"));
  processes_.at("host-west-0")->resume();
  EXPECT_EQ(run_command<uint64_t>(&Operator::discard_orphaned_log, stream).value(), 0);
}

TEST_F(OperationsTest, RefusedCreationWritesNothing) {
  const CreateStreamRequest valid = start_databases("s0");
  start_database("other", "home");
  const auto create_with = [&](auto CreateStreamRequest::* field, const auto& value) {
    CreateStreamRequest request = valid;
    request.*field = value;
    return create_stream(request);
  };
  using Request = CreateStreamRequest;
  EXPECT_THAT(create_with(&Request::stream, "a/b"), has_error(ErrorCode::kInvalidArgument, "a/b"));
  EXPECT_THAT(create_with(&Request::primary, "absent"),
              has_error(ErrorCode::kUnavailable, "absent has not registered"));
  EXPECT_THAT(create_with(&Request::primary, "other-home"),
              has_error(ErrorCode::kInvalidArgument, "belongs to stream other"));
  EXPECT_THAT(create_with(&Request::primary, "s0-east"),
              has_error(ErrorCode::kInvalidArgument, "listed twice"));
  EXPECT_THAT(create_with(&Request::log_host, "s0-east"),
              has_error(ErrorCode::kUnavailable, "not a registered log host"));
  get_node("home").crash();
  EXPECT_THAT(create_stream(valid), has_error(ErrorCode::kUnavailable, "primary s0-home"));
  EXPECT_EQ(get_active().stream, "");
}

TEST_F(OperationsTest, CreationDoesNotUndoAConcurrentDeletion) {
  std::optional<Status> deletion;
  run_after_claim(
      [&] { operator_->delete_stream("s0", [&](Status status) { deletion = status; }); });
  EXPECT_THAT(create_stream(start_databases("s0")), has_error(ErrorCode::kNotFound, "deleted"));
  ASSERT_TRUE(wait_until([&] { return deletion.has_value(); }));
  EXPECT_TRUE(*deletion);
  EXPECT_TRUE(get_record().is_deleted);
}

TEST_F(OperationsTest, FailedCreationCanBeRepeated) {
  CreateStreamRequest request = start_databases("s0");
  request.log_host = "host-home-0";
  run_after_claim([&] { processes_["host-home-0"]->crash(); });
  EXPECT_THAT(create_stream(request), has_error(ErrorCode::kUnavailable, "host-home-0"));
  EXPECT_TRUE(get_record().is_deleted);
  request.log_host = "";
  EXPECT_EQ(create_stream(request).value().witness.name, "host-home-1");
  expect_convergence();
}

TEST_F(OperationsTest, DeletedStreamStopsAndItsNameNeedsEmptyNodes) {
  create_streams();
  const CreateStreamRequest request{"s0", "s0-home", {"s0-east", "s0-west"}};
  EXPECT_THAT(create_stream(request), has_error(ErrorCode::kAlreadyExists, "s0"));
  ASSERT_TRUE(run_command<void>(&Operator::delete_stream, "s0"));
  expect_no_commits(2s);
  EXPECT_THAT(promote({"s0"}), has_error(ErrorCode::kNotFound, "s0 does not exist"));
  EXPECT_THAT(create_stream(request), has_error(ErrorCode::kInvalidArgument, "already holds log"));
  for (const char* name : {"s0-home", "s0-east", "s0-west"}) replace_disk(name);
  streams_.clear();
  EXPECT_EQ(create_stream(start_databases("s0")).value().term, Term{3});
  expect_convergence();
}

TEST_F(OperationsTest, SlowMoveSucceedsIfAControllerHasRemovedAWitnessFirst) {
  create_streams();
  start_leader();
  std::optional<Result<Configuration>> result;
  operator_->move_stream("s0", "host-home-1", [&](const auto& active) { result = active; });
  ASSERT_TRUE(world_.run_until([&] { return list_counted_witnesses(get_active()).size() == 2; }));
  processes_.at("operator-home")->pause();
  ASSERT_TRUE(wait_until([&] { return get_active().mirrors.empty(); }));
  world_.run_for(operator_options_.retry_timeout);
  processes_.at("operator-home")->resume();
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  ASSERT_TRUE(*result) << result->error().message;
  EXPECT_EQ(get_active().witness.name, "host-home-1");
}

TEST_F(OperationsTest, MovePausesCommitsBriefly) {
  create_streams();
  EXPECT_EQ(move_stream("host-home-1").value().witness.name, "host-home-1");
  expect_convergence();
  EXPECT_LT(get_longest_pause(), 250ms);
  EXPECT_EQ(move_stream("host-home-1").value().term, Term{2});
}

TEST_F(OperationsTest, SwitchoverPausesCommitsBrieflyAndKeepsEveryNode) {
  create_streams();
  const Configuration active = promote({"s0", "s0-east"}).value();
  EXPECT_EQ(active.witness.name, "host-east-0");
  expect_convergence();
  EXPECT_LT(get_longest_pause(), 500ms);
  EXPECT_EQ(get_node("home").role, NodeRole::kReplica);
  for (const auto& [zone, node] : streams_["s0"].nodes) EXPECT_EQ(node->clear_count, 0) << zone;
  EXPECT_EQ(promote({"s0", "s0-east"}).value().term, active.term);
}

TEST_F(OperationsTest, SwitchoverWaitsForAPrimaryThatAnswersLast) {
  create_streams();
  simulation::Process& process = *get_node("home").process;
  process.pause();
  world_.schedule(600ms, [&] { process.resume(); });
  run_after_claim([&] { EXPECT_FALSE(process.is_paused()); });
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  expect_convergence();
}

TEST_F(OperationsTest, SwitchoverWaitsForAWitnessThatAnswersLast) {
  create_streams();
  simulation::Process& process = *processes_.at(get_active().witness.name);
  process.pause();
  world_.schedule(600ms, [&] { process.resume(); });
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  EXPECT_THAT(get_record().activation_summary, testing::HasSubstr("precopy="));
  expect_convergence();
}

TEST_F(OperationsTest, PromotionWithoutANodeWaitsForAPrimaryWithinTheFailureTimeout) {
  create_streams();
  simulation::Process& process = *get_node("home").process;
  process.pause();
  world_.schedule(900ms, [&] { process.resume(); });
  ASSERT_TRUE(promote({"s0"}));
  EXPECT_THAT(get_record().activation_summary, HasSubstr("precopy="));
}

TEST_F(OperationsTest, SwitchoverAppliesTheFailureTimeoutOfTheLeadingController) {
  controller_options_.failure_timeout = 10s;
  create_streams();
  start_leader();
  simulation::Process& process = *get_node("home").process;
  process.pause();
  world_.schedule(6s, [&] { process.resume(); });
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  EXPECT_THAT(get_record().activation_summary, HasSubstr("precopy="));
}

TEST_F(OperationsTest, SwitchoverWaitsForAWitnessThatMissesAProbe) {
  create_streams();
  simulation::Process& process = *processes_.at(get_active().witness.name);
  process.pause();
  world_.schedule(2500ms, [&] { process.resume(); });
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  EXPECT_THAT(get_record().activation_summary, HasSubstr("precopy="));
}

TEST_F(OperationsTest, SwitchoverIsRefusedIfOnlyTheOperatorCannotReachAMember) {
  create_streams();
  for (const std::string member : {"s0-home", "host-home-0"}) {
    partition("operator-home", member);
    EXPECT_THAT(promote({"s0", "s0-east"}),
                has_error(ErrorCode::kUnavailable, member + " has not answered"));
    EXPECT_EQ(get_record().claimed_term, Term{1});
    world_.get_fabric().heal_all();
  }
}

TEST_F(OperationsTest, MoveCopiesForLaggingReplicasBeforeItsClaim) {
  operator_options_.reconfiguration.max_blocking_copy_bytes = 64 * kKiB;
  start_operator();
  create_streams();
  record_bytes_ = 8 * kKiB;
  get_node("east").process->pause();
  get_node("west").process->pause();
  world_.run_for(2s);
  uint64_t precopied_bytes = 0;
  run_after_claim(
      [&] { precopied_bytes = get_machine("host-home-1").get_disk().counters.written_bytes; });
  const uint64_t initial_bytes = get_machine("host-home-1").get_disk().counters.written_bytes;
  ASSERT_TRUE(move_stream("host-home-1"));
  EXPECT_GT(precopied_bytes - initial_bytes, 3 * kMiB);
  replace_disk("host-home-0");
  get_node("east").process->resume();
  get_node("west").process->resume();
  expect_convergence();
  EXPECT_EQ(get_node("east").clear_count + get_node("west").clear_count, 0);
}

TEST_F(OperationsTest, PromotionKeepsCommitsThatOnlyTheWitnessHolds) {
  create_streams();
  partition("host-home-0", "s0-east");
  partition("host-home-0", "s0-west");
  world_.run_for(1s);
  replace_disk("s0-home");
  world_.get_fabric().reset_connections(get_machine("host-home-0"), get_machine("s0-east"));
  world_.get_fabric().reset_connections(get_machine("host-home-0"), get_machine("s0-west"));
  world_.get_fabric().heal_all();
  const TimePoint start_time = world_.get_time();
  ASSERT_TRUE(promote({"s0"}));
  // Until the failure timeout, the primary could also be late.
  EXPECT_LT(world_.get_time() - start_time, kDefaultFailureTimeout + 800ms);
  expect_convergence();
}

TEST_F(OperationsTest, PromotionEndsOnlyWhenTheNewPrimaryServes) {
  create_streams();
  simulation::Process& process = *get_node("east").process;
  world_.get_registry_server().on_change = [&](const RegistryEntry&) {
    if (get_active().term != Term{2} || process.is_paused()) return;
    process.pause();
    world_.schedule(5s, [&] { process.resume(); });
  };
  ASSERT_TRUE(promote({"s0", "s0-east"}));
  EXPECT_EQ(get_node("east").role, NodeRole::kPrimary);
}

TEST_F(OperationsTest, PromotionNeedsNoLogFromAPrimaryThatOnlyTheOperatorReaches) {
  create_streams();
  isolate("s0-home");
  world_.get_fabric().heal(get_machine("s0-home"), get_machine("operator-home"));
  world_.run_for(200ms);
  EXPECT_EQ(promote({"s0"}).value().term, Term{2});
  world_.get_fabric().heal_all();
  expect_convergence();
}

TEST_F(OperationsTest, ImpossibleChangesFenceNothing) {
  create_streams();
  get_node("east").crash();
  processes_["host-home-1"]->pause();
  EXPECT_THAT(promote({"s0", "s0-east"}), has_error(ErrorCode::kUnavailable, "s0-east is unreach"));
  EXPECT_THAT(promote({"s0", "s9"}), has_error(ErrorCode::kNotFound, "s9 is not a replica"));
  EXPECT_THAT(move_stream("host-home-1"),
              has_error(ErrorCode::kUnavailable, "host-home-1 is unus"));
  EXPECT_THAT(move_stream("absent"), has_error(ErrorCode::kNotFound, "not a registered log host"));
  EXPECT_EQ(get_record().claimed_term, Term{1});
  EXPECT_LT(get_longest_pause(), 20ms);
}

TEST_F(OperationsTest, MoveThatFailsAfterItsClaimRestoresService) {
  create_streams();
  run_after_claim([&] { processes_["host-home-1"]->crash(); });
  EXPECT_THAT(move_stream("host-home-1"),
              has_error(ErrorCode::kUnavailable, "the previous members serve in term 3"));
  expect_convergence();
  EXPECT_EQ(get_active().witness.name, "host-home-0");
}

TEST_F(OperationsTest, PromotionTriesTheNextCandidate) {
  create_streams();
  get_node("home").crash();
  std::string first_choice;
  run_after_claim([&] { get_machine(first_choice = get_record().pending->primary).lose_power(); });
  const Configuration active = promote({"s0"}).value();
  EXPECT_NE(active.primary.name, first_choice);
  EXPECT_EQ(active.term, Term{3});
  ASSERT_TRUE(get_node(get_zone(first_choice)).start());
  expect_convergence();
}

TEST_F(OperationsTest, RestartedWitnessAloneNeedsTrustDisk) {
  create_streams();
  get_machine("s0-home").lose_power();
  get_machine("host-home-0").lose_power();
  start_host("host-home-0");
  EXPECT_THAT(promote({"s0"}), has_error(ErrorCode::kUnavailable, "--trust-disk"));
  EXPECT_EQ(get_record().claimed_term, Term{1});
  ASSERT_TRUE(promote({.stream = "s0", .trust_disk = true}));
  expect_convergence();
}

TEST_F(OperationsTest, OldDisksAreRefusedUnlessDataLossIsAllowed) {
  create_streams();
  const auto witness_image = get_machine("host-home-0").get_disk().copy_durable_image();
  const auto primary_image = get_machine("s0-home").get_disk().copy_durable_image();
  world_.run_for(500ms);
  get_node("east").crash();
  world_.run_for(500ms);
  replace_disk("host-home-0", witness_image);
  replace_disk("s0-home", primary_image);
  start_host("host-home-0");
  ASSERT_TRUE(get_node("home").start());
  ASSERT_TRUE(get_node("east").start());
  EXPECT_THAT(promote({.stream = "s0", .trust_disk = true}),
              has_error(ErrorCode::kDataLoss, "s0-west has commit_lsn="));

  // The only replica with the newest surviving log is down during the promotion, and must resync.
  get_node("west").crash();
  streams_["s0"].committed_records.clear();
  for (const auto& [zone, node] : streams_["s0"].nodes) node->max_readable_count = 0;
  EXPECT_EQ(promote({.stream = "s0", .allow_data_loss = true}).value().primary.name, "s0-east");
  EXPECT_THAT(progress_, HasSubstr("are lost"));
  expect_convergence();
  ASSERT_TRUE(get_node("west").start());
  ASSERT_TRUE(wait_until([&] { return get_node("west").clear_count > 0; }));
  expect_convergence();
}

TEST_F(OperationsTest, LostZoneNeedsAllowDataLoss) {
  create_streams();
  for (const char* name : {"s0-home", "host-home-0", "host-home-1"}) replace_disk(name);
  EXPECT_THAT(promote({"s0"}), has_error(ErrorCode::kUnavailable, "--allow-data-loss"));
  streams_["s0"].committed_records = get_node("west").records;
  ASSERT_TRUE(promote({.stream = "s0", .primary = "s0-east", .allow_data_loss = true}));
  expect_convergence();
}

TEST_F(OperationsTest, DrainEndsWhenTheHostMayBeDestroyed) {
  create_streams(3);
  get_node("west").crash();
  world_.run_for(1s);
  ASSERT_TRUE(run_command<void>(&Operator::drain_host, "host-home-0"));
  for (const auto& [name, stream] : streams_) {
    EXPECT_EQ(get_active(name).witness.name, "host-home-1");
    EXPECT_TRUE(get_active(name).previous_witnesses.empty());
  }
  EXPECT_THAT(progress_, HasSubstr("moved 3 of 3 streams off host-home-0"));
  EXPECT_THAT(move_stream("host-home-0"), has_error(ErrorCode::kInvalidArgument, "is draining"));
  replace_disk("host-home-0");
  ASSERT_TRUE(get_node("west").start());
  expect_convergence();
  start_host("host-home-0");
  ASSERT_TRUE(run_command<void>(&Operator::cancel_drain, "host-home-0"));
  EXPECT_TRUE(move_stream("host-home-0"));
}

TEST_F(OperationsTest, ReplicasChangeUnderLoadButTheLastOneIsKept) {
  create_streams();
  const auto remove_replica = [&](const std::string& name, bool force = false) {
    return run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", name, force});
  };
  ASSERT_TRUE(remove_replica("s0-west"));
  get_node("west").crash();
  EXPECT_THAT(remove_replica("s0-west"), has_error(ErrorCode::kNotFound, "not a replica"));
  EXPECT_THAT(remove_replica("s0-home"), has_error(ErrorCode::kInvalidArgument, "is the primary"));
  EXPECT_THAT(remove_replica("s0-east"), has_error(ErrorCode::kInvalidArgument, "only replica"));
  EXPECT_THAT(run_command<void>(&Operator::resync_replica, ReplicaRequest{"s0", "s0-east"}),
              has_error(ErrorCode::kUnavailable, "last usable replica"));
  start_database("s0", "west-2");
  ASSERT_TRUE(
      run_command<Configuration>(&Operator::add_replica, ReplicaRequest{"s0", "s0-west-2"}));
  expect_convergence();
  ASSERT_TRUE(run_command<void>(&Operator::resync_replica, ReplicaRequest{"s0", "s0-east"}));
  EXPECT_TRUE(wait_until([&] { return get_node("east").clear_count > 0; }));
  expect_convergence();
  EXPECT_EQ(get_active().term, Term{1});
  EXPECT_LT(get_longest_pause(), 50ms);
}

TEST_F(OperationsTest, WaitFollowsAResyncAcrossAMove) {
  record_bytes_ = 16 * kKiB;
  create_streams();
  world_.run_for(2s);
  world_.get_fabric().set_latency(get_machine("s0-east"), get_machine("s0-west"), {100ms, 100ms});
  const ReplicaRequest request{"s0", "s0-east"};
  record_bytes_ = 100;
  ASSERT_TRUE(run_command<void>(&Operator::resync_replica, request));
  const size_t record_count = streams_["s0"].committed_records.size();
  operator_->move_stream("s0", "host-home-1", [](const auto& result) { EXPECT_TRUE(result); });
  ASSERT_TRUE(run_command<void>(&Operator::wait_for_replica, request));
  EXPECT_EQ(get_node("east").clear_count, 1);
  EXPECT_GT(get_node("east").records.size(), record_count);
  EXPECT_THAT(progress_, testing::ContainsRegex("s0-east is resyncing: .*; received .*MiB"));
  EXPECT_THAT(get_record().activation_summary, testing::StartsWith("cause=move [probe="));

  get_node("east").crash();
  EXPECT_THAT(run_command<void>(&Operator::wait_for_replica, request),
              has_error(ErrorCode::kUnavailable, "s0-east is unreachable"));
}

TEST_F(OperationsTest, LastUsableReplicaIsKeptBesideAResyncingOne) {
  const CreateStreamRequest request = start_databases("s0");
  world_.run_for(1s);
  get_node("west").crash();
  ASSERT_TRUE(create_stream(request));
  expect_convergence();
  EXPECT_THAT(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-east"}),
      has_error(ErrorCode::kUnavailable, "last usable replica"));
}

TEST_F(OperationsTest, OnlyReplicaIsKeptWhileItsSlotIsNotActive) {
  CreateStreamRequest request = start_databases("s0");
  request.replicas = {"s0-east"};
  world_.run_for(1s);
  get_node("east").crash();
  ASSERT_TRUE(create_stream(request));
  EXPECT_THAT(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-east"}),
      has_error(ErrorCode::kInvalidArgument, "s0-east is the only replica"));
  EXPECT_EQ(get_active().replicas.size(), 1);
  ASSERT_TRUE(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-east", true}));
  EXPECT_TRUE(get_active().replicas.empty());
}

TEST_F(OperationsTest, PoweredOffReplicaIsDisconnectedAndNoSubstitute) {
  create_streams();
  get_machine("s0-west").lose_power();
  world_.run_for(kSessionTimeout + 500ms);
  const std::string table =
      format_status_table(run_command<ClusterStatus>(&Operator::get_status).value());
  EXPECT_THAT(table, testing::ContainsRegex("s0-east +active +yes"));
  EXPECT_THAT(table, testing::ContainsRegex("s0-west +disconnected +no"));
  EXPECT_THAT(
      run_command<Configuration>(&Operator::remove_replica, ReplicaRequest{"s0", "s0-east"}),
      has_error(ErrorCode::kUnavailable, "last usable replica"));
}

TEST_F(OperationsTest, CapFollowsTheStreamAndStatusWorksWithoutItsHost) {
  create_streams();
  ASSERT_TRUE(run_command<Configuration>(&Operator::set_stream, SetStreamRequest{"s0", 9 * kMiB}));
  ASSERT_TRUE(move_stream("host-home-1"));
  expect_convergence();
  const StreamSummary serving = run_command<ClusterStatus>(&Operator::get_status)->streams.at(0);
  EXPECT_EQ(serving.state, "serving");
  EXPECT_EQ(serving.status.effective_cap_bytes, 9 * kMiB);
  processes_["host-home-1"]->pause();
  const StreamSummary unknown = run_command<ClusterStatus>(&Operator::get_status)->streams.at(0);
  EXPECT_EQ(unknown.state, "unknown");
  EXPECT_GE(unknown.status.commit_lsn, serving.status.commit_lsn);
  EXPECT_TRUE(unknown.replicas.at(0).is_known);
}

TEST_F(OperationsTest, UnknownOutcomesOfRegistryWritesCostNoTerm) {
  world_.get_registry_server().options.failure_probability = 0.3;
  operator_options_.retry_timeout = 60s;
  operator_options_.reconfiguration.registry_timeout = 60s;
  start_operator();
  append_interval_ = 50ms;
  create_streams();
  for (uint64_t term = 2; term < 14; ++term) {
    EXPECT_EQ(move_stream(term % 2 == 0 ? "host-home-1" : "host-home-0").value().term, Term{term});
  }
  expect_convergence();
}

TEST_F(OperationsTest, CompetingCommandsBothEndWithAServingStream) {
  create_streams();
  int success_count = 0;
  const auto count_success = [&](const Result<Configuration>& result) {
    EXPECT_TRUE(result) << fmt::format("{}", result.error());
    ++success_count;
  };
  operator_->promote({"s0", "s0-east"}, count_success);
  operator_->promote({"s0", "s0-west"}, count_success);
  operator_->set_stream({"s0", 9 * kMiB}, count_success);
  EXPECT_TRUE(wait_until([&] { return success_count == 3; }));
  expect_convergence();
  EXPECT_EQ(get_active().retention_cap_bytes, 9 * kMiB);
}

}  // namespace
}  // namespace walwitness

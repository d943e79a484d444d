#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class ReconfigurationTest : public WitnessTest {
 protected:
  ReconfigurationTest() {
    create_stream(stream_, old_host_);
    end_lsn_ = commit_records(stream_, *open_writer(stream_), 600'000);
  }

  Synchronize make_takeover(Term term) {
    return make_synchronize(stream_, term, end_lsn_, {{"east", SlotState::kActive, Lsn{}}});
  }

  TestHost& old_host_ = start_host(add_host("host-a"));
  TestHost& new_host_ = start_host(add_host("host-b"));
  TestStream& stream_ = add_stream("ledger", {"east"});
  Lsn end_lsn_;
};

TEST_F(ReconfigurationTest, SealSurvivesRestartAndKeepsForwarding) {
  const SealResponse seal = get_value(call(old_host_, Seal{stream_.configuration, Term{2}}));
  EXPECT_TRUE(seal.is_log_intact);
  EXPECT_EQ(seal.flush_lsn, end_lsn_);
  EXPECT_EQ(seal.commit_lsn, end_lsn_);
  EXPECT_EQ(seal.incarnation, stream_.configuration.witness.incarnation);

  restart_host(old_host_);

  EXPECT_EQ(get_status(stream_, old_host_).role, WitnessRole::kSealed);
  EXPECT_EQ(get_error_code(*open_writer(stream_)), ErrorCode::kStaleTerm);
  EXPECT_EQ(get_error_code(begin_resync(stream_, old_host_, "east")), ErrorCode::kUnavailable);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(ReconfigurationTest, RefusesLateRequestsAndRepeatsDuplicates) {
  const Configuration base = stream_.configuration;
  EXPECT_EQ(get_value(call(old_host_, Seal{base, Term{3}})).flush_lsn, end_lsn_);
  EXPECT_EQ(get_value(call(old_host_, Seal{base, Term{3}})).flush_lsn, end_lsn_);
  EXPECT_EQ(get_error_code(call(old_host_, Seal{base, Term{2}})), ErrorCode::kStaleTerm);
  EXPECT_EQ(get_error_code(call(old_host_, make_takeover(Term{2}))), ErrorCode::kStaleTerm);

  const Synchronize request = make_takeover(Term{3});
  get_value(synchronize(old_host_, request));
  Synchronize conflicting = request;
  conflicting.end_lsn = Lsn{1000};
  EXPECT_EQ(get_error_code(call(old_host_, conflicting)), ErrorCode::kConflict);
  start_term(stream_, old_host_, request);
  const auto writer = open_writer(stream_);
  commit_records(stream_, *writer, 5000);

  EXPECT_EQ(get_error_code(call(old_host_, request)), ErrorCode::kStaleTerm);
  EXPECT_EQ(get_error_code(call(old_host_, Seal{base, Term{3}})), ErrorCode::kStaleTerm);
  get_value(call(old_host_, ApplyConfiguration{base}));
  commit_records(stream_, *writer, 5000);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(ReconfigurationTest, HigherTermCancelsRunningSynchronize) {
  world_.get_fabric().partition(new_host_.machine, old_host_.machine);
  std::optional<Result<SynchronizeResponse>> first;
  RpcClient client(loop_, new_host_.options.listen_address);
  client.call(make_takeover(Term{2}), 10s, [&](auto response) { first = response; });
  world_.run_for(50ms);

  start_term(stream_, new_host_, make_takeover(Term{3}));

  EXPECT_EQ(get_error_code(*first), ErrorCode::kStaleTerm);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(ReconfigurationTest, SealOfUnknownStreamLeavesDurableFence) {
  const SealResponse seal = get_value(call(new_host_, Seal{stream_.configuration, Term{5}}));
  EXPECT_FALSE(seal.is_log_intact);
  new_host_.machine.lose_power();
  start_host(new_host_);
  EXPECT_EQ(get_error_code(call(new_host_, make_takeover(Term{4}))), ErrorCode::kStaleTerm);
}

TEST_F(ReconfigurationTest, DoesNotServeTermWithoutSynchronize) {
  const Incarnation incarnation = stream_.configuration.witness.incarnation;
  activate_term(stream_, old_host_, make_takeover(Term{2}), incarnation);
  get_value(call(old_host_, ApplyConfiguration{stream_.configuration}));
  EXPECT_EQ(get_status(stream_, old_host_).role, WitnessRole::kStale);
  EXPECT_EQ(get_error_code(*open_writer(stream_)), ErrorCode::kWrongIncarnation);
}

TEST_F(ReconfigurationTest, SynchronizeFailsIfNoSourceHasTheLog) {
  Synchronize request = make_takeover(Term{2});
  request.witness_sources.clear();
  stream_.start_lsn = Lsn{1000};
  EXPECT_EQ(get_error_code(synchronize(new_host_, request)), ErrorCode::kLogNotRetained);
  EXPECT_FALSE(get_value(call(new_host_, Seal{stream_.configuration, Term{3}})).is_log_intact);
}

TEST_F(ReconfigurationTest, CopyBeforeClaimFencesNothingAndIsKept) {
  const auto writer = open_writer(stream_);
  get_value(synchronize(old_host_, make_takeover(Term{1})));
  get_value(synchronize(new_host_, make_takeover(Term{1})));
  commit_records(stream_, *writer, 5000);

  const uint64_t sent_bytes =
      world_.get_fabric().get_sent_bytes(old_host_.machine, new_host_.machine);
  move_stream(stream_, old_host_, new_host_);

  EXPECT_LT(world_.get_fabric().get_sent_bytes(old_host_.machine, new_host_.machine) - sent_bytes,
            10'000);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(ReconfigurationTest, FailedAttemptDoesNotChangeTheSlots) {
  Synchronize request = make_takeover(Term{2});
  request.slots = {{"primary", SlotState::kActive, end_lsn_}};
  get_value(synchronize(old_host_, request));
  EXPECT_THAT(get_value(call(old_host_, Seal{stream_.configuration, Term{3}})).slots,
              testing::ElementsAre(Slot{"east", SlotState::kActive, Lsn{}}));
}

TEST_F(ReconfigurationTest, CarriesAdapterMetadataAndAnyStartLsn) {
  TestStream& stream = add_stream("offset", {});
  const Lsn start_lsn = stream.add_records(7000);
  Synchronize request = make_synchronize(stream, Term{4}, start_lsn, {});
  request.adapter_metadata = "opaque";
  start_term(stream, new_host_, request);
  const Lsn end_lsn = commit_records(stream, *open_writer(stream), 2000);
  restart_host(new_host_);
  const SealResponse seal = get_value(call(new_host_, Seal{stream.configuration, Term{5}}));
  EXPECT_EQ(seal.adapter_metadata, "opaque");
  EXPECT_GE(seal.start_lsn, start_lsn);
  EXPECT_EQ(seal.flush_lsn, end_lsn);
}

TEST_F(ReconfigurationTest, FailedAttemptKeepsTheMetadataOfTheFirstLogOfATerm) {
  TestStream& stream = add_stream("unreached", {});
  create_stream(stream, new_host_);
  for (const uint64_t term : {2, 4}) {
    Synchronize request = make_synchronize(stream, Term{term}, stream.add_records(2000), {});
    request.adapter_metadata = fmt::format("attempt {}", term);
    get_value(synchronize(new_host_, request));
    restart_host(new_host_);
    const Seal seal{stream.configuration, Term{term + 1}};
    EXPECT_EQ(get_value(call(new_host_, seal)).adapter_metadata, "attempt 2");
  }
}

TEST_F(ReconfigurationTest, RecreatedStreamReplacesTheOldOne) {
  const Configuration deleted = stream_.configuration;
  const auto old_writer = open_writer(stream_);
  TestStream& recreated = add_stream("ledger", {"east"});
  recreated.configuration.system_id = SystemId{78};
  create_stream(recreated, old_host_, Term{2});
  get_value(call(old_host_, ApplyConfiguration{deleted}));

  EXPECT_EQ(get_error_code(*old_writer), ErrorCode::kStaleTerm);
  EXPECT_EQ(get_error_code(call(old_host_, Seal{deleted, Term{3}})), ErrorCode::kStaleTerm);
  commit_records(recreated, *open_writer(recreated), 3000, 300);
  expect_whole_log(recreated, *open_reader(recreated, "east"));
}

TEST_F(ReconfigurationTest, RefusesInvalidRequestsWithoutFencing) {
  const auto writer = open_writer(stream_);
  Configuration other = stream_.configuration;
  other.system_id = SystemId{1};
  EXPECT_EQ(get_error_code(call(old_host_, Seal{other, Term{2}})), ErrorCode::kWrongSystemId);
  other = stream_.configuration;
  other.revision = 1;
  other.primary.incarnation = Incarnation{6};
  EXPECT_EQ(get_error_code(call(old_host_, ApplyConfiguration{other})), ErrorCode::kConflict);
  other.database = DatabaseKind::kPostgres;
  EXPECT_EQ(get_error_code(call(old_host_, Seal{other, Term{2}})), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(call(old_host_, Seal{stream_.configuration, Term{1}})),
            ErrorCode::kInvalidArgument);
  Synchronize request = make_takeover(Term{2});
  request.start_lsn = kMaxLsn;
  EXPECT_EQ(get_error_code(call(old_host_, request)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(read_log(stream_, old_host_, Lsn{}, kMaxLsn)),
            ErrorCode::kLimitExceeded);
  commit_records(stream_, *writer, 1000);
}

/// The parameter is the number of disk mutations that precede the crash.
class TransitionCrashTest : public ReconfigurationTest,
                            public testing::WithParamInterface<uint64_t> {};

TEST_P(TransitionCrashTest, NeverServesAbandonedLogOrOldTermOnTruncatedLog) {
  const TestStream old_stream = stream_;
  auto writer = open_writer(stream_);
  writer->is_committing = false;
  const Lsn abandoned_lsn = stream_.add_records(5000);
  wait_until([&] { return writer->progress.flush_lsn == abandoned_lsn; });
  writer.reset();
  start_term(stream_, new_host_, make_takeover(Term{2}));
  commit_records(stream_, *open_writer(stream_), 6000, 300);

  old_host_.machine.get_disk().set_mutation_trigger(GetParam(),
                                                    [&] { old_host_.process->crash(); });
  std::ignore = call(old_host_, ApplyConfiguration{stream_.configuration});
  old_host_.machine.get_disk().set_mutation_trigger(0, {});
  restart_host(old_host_);

  const StreamStatus status = get_status(stream_, old_host_);
  if (status.role == WitnessRole::kServing) {
    EXPECT_EQ(status.flush_lsn, abandoned_lsn);
  } else {
    EXPECT_EQ(get_error_code(*open_writer(old_stream)), ErrorCode::kStaleTerm);
  }
  EXPECT_FALSE(read_log(stream_, old_host_, end_lsn_, end_lsn_ + 300));
  move_stream(stream_, new_host_, old_host_);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

INSTANTIATE_TEST_SUITE_P(EveryMutation, TransitionCrashTest, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace walwitness

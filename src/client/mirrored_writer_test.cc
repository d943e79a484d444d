#include "client/session_testing.h"
#include "walwitness/log_writer.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// The fixture's own witness is the owner.
class MirroredWriterTest : public SessionTest {
 protected:
  static constexpr uint64_t kMaxLagBytes = 1000;

  MirroredWriterTest() {
    revised_.revision = 1;
    revised_.mirrors = {{"mirror", "mirror:1", Incarnation{3}, 1}};
    writer_ =
        create_log_writer(loop_, revised_, log_, {.max_lag_bytes = kMaxLagBytes},
                          {.on_commit = [this](Lsn lsn) { commit_lsn_ = lsn; },
                           .on_fenced = [this](Error error) { fence_code_ = error.code; },
                           .on_slots = [this](const std::vector<Slot>& slots) { slots_ = slots; }});
  }

  void accept_both(Lsn mirror_limit_lsn = kMaxLsn) {
    accept_session(OpenWriterResponse{{}, {.limit_lsn = kMaxLsn}});
    mirror_.accept_session(OpenWriterResponse{{}, {.limit_lsn = mirror_limit_lsn}});
  }
  Lsn append_record(const std::string& payload) {
    const Lsn end_lsn = writer_->append(payload).value();
    run_briefly();
    return end_lsn;
  }
  Lsn commit_through_owner(const std::string& payload) {
    send_message(Acknowledge{append_record(payload), kMaxLsn});
    return commit_lsn_;
  }
  void apply_revision() {
    ++revised_.revision;
    writer_->set_configuration(revised_);
    run_briefly();
  }

  ScriptedWitness mirror_{world_, "mirror"};
  Configuration revised_ = configuration_;
  std::unique_ptr<LogWriter> writer_;
  Lsn commit_lsn_;
  std::optional<ErrorCode> fence_code_;
  std::vector<Slot> slots_;
};

TEST_F(MirroredWriterTest, CommitsThroughEitherWitnessAndTellsEachOnlyWhatItHolds) {
  accept_both();
  EXPECT_EQ(mirror_.get_last_message<OpenWriter>().added_revision, 1);
  const Lsn first_lsn = commit_through_owner("debit");
  EXPECT_GT(first_lsn, Lsn{});
  const Lsn second_lsn = append_record("credit");
  EXPECT_EQ(mirror_.get_last_message<Append>().commit_lsn, Lsn{});

  mirror_.send_message(Acknowledge{second_lsn, kMaxLsn});
  world_.run_for(kKeepaliveInterval);

  EXPECT_EQ(commit_lsn_, second_lsn);
  EXPECT_EQ(get_last_message<Append>().commit_lsn, first_lsn);
  EXPECT_EQ(mirror_.get_last_message<Append>().commit_lsn, second_lsn);
  EXPECT_EQ(mirror_.received_payload_, encode_records({}, {"debit", "credit"}));
}

TEST_F(MirroredWriterTest, ConfirmsTermThroughEitherWitness) {
  accept_both();
  int confirmed_count = 0;
  writer_->confirm_term([&](const Status& status) { confirmed_count += status.has_value(); });
  run_briefly();
  EXPECT_EQ(confirmed_count, 0);
  mirror_.send_message(Acknowledge{.confirm_sequence = 1});
  EXPECT_EQ(confirmed_count, 1);
}

TEST_F(MirroredWriterTest, BoundsConfirmationsSentToSilentWitness) {
  accept_both();
  for (int index = 0; index < 2000; ++index) {
    writer_->confirm_term([](const Status&) {});
    world_.run_for(10us);
  }
  run_briefly();
  EXPECT_LT(mirror_.frame_count_, 1100);
}

TEST_F(MirroredWriterTest, SendsCommittedLogToWitnessThatLagsWithinBuffer) {
  accept_both(Lsn{});
  commit_through_owner("debit");
  commit_through_owner("credit");
  mirror_.send_message(Acknowledge{{}, kMaxLsn});
  EXPECT_EQ(mirror_.received_payload_, encode_records({}, {"debit", "credit"}));
  EXPECT_EQ(mirror_.open_request_count_, 1);
}

TEST_F(MirroredWriterTest, SkipsWitnessThatLagsBeyondBuffer) {
  accept_both(Lsn{});
  const Lsn skip_lsn = commit_through_owner(std::string(kMaxLagBytes, 'x'));
  EXPECT_FALSE(writer_->is_full());
  mirror_.send_message(Acknowledge{{}, kMaxLsn});
  commit_through_owner("debit");

  mirror_.accept_session(OpenWriterResponse{skip_lsn, {.limit_lsn = kMaxLsn}});

  EXPECT_EQ(mirror_.get_last_message<OpenWriter>().start_lsn, skip_lsn);
  EXPECT_EQ(mirror_.received_payload_, encode_records(skip_lsn, {"debit"}));
}

TEST_F(MirroredWriterTest, AsksNoSkipOfWitnessWhoseLogIsBuffered) {
  accept_both();
  commit_through_owner("debit");
  channel_.reset();
  wait_for_open_request();
  EXPECT_EQ(get_last_message<OpenWriter>().start_lsn, Lsn{});
}

TEST_F(MirroredWriterTest, ConnectsToWitnessOnlyOnceItIsCounted) {
  accept_both();
  ScriptedWitness third(world_, "third");
  revised_.mirrors.push_back({"third", "third:1", Incarnation{4}, 2, WitnessState::kJoining});
  apply_revision();
  EXPECT_EQ(third.open_request_count_, 0);
  revised_.mirrors.back().state = WitnessState::kCounted;
  apply_revision();
  EXPECT_EQ(third.open_request_count_, 1);
}

TEST_F(MirroredWriterTest, ForgetsAcknowledgementsOfLeavingWitness) {
  accept_both();
  const Configuration earlier = revised_;
  log_.set_stalled(true);
  const Lsn end_lsn = append_record("debit");
  send_message(Acknowledge{end_lsn, kMaxLsn});

  revised_.witness.state = WitnessState::kLeaving;
  apply_revision();
  writer_->set_configuration(earlier);
  log_.set_stalled(false);
  append_record("credit");

  EXPECT_EQ(commit_lsn_, Lsn{});
  EXPECT_EQ(open_request_count_, 1);
  EXPECT_EQ(received_payload_, encode_records({}, {"debit"}));
  mirror_.send_message(Acknowledge{end_lsn, kMaxLsn});
  EXPECT_EQ(commit_lsn_, end_lsn);
}

TEST_F(MirroredWriterTest, IsFencedByHigherTermOnOneWitness) {
  accept_session(OpenWriterResponse{});
  mirror_.refuse_session(ErrorCode::kStaleTerm);
  run_briefly();
  EXPECT_EQ(fence_code_, ErrorCode::kStaleTerm);
}

TEST_F(MirroredWriterTest, IsFencedByLostLogOnlyWithLastWitness) {
  mirror_.refuse_session(ErrorCode::kWrongIncarnation);
  accept_session(OpenWriterResponse{{}, {.limit_lsn = kMaxLsn}});
  EXPECT_GT(commit_through_owner("debit"), Lsn{});
  EXPECT_EQ(fence_code_, std::nullopt);
  EXPECT_LT(writer_->get_witness_silence(), 30ms);

  channel_.reset();
  accept_session(OpenWriterResponse{});
  EXPECT_EQ(fence_code_, ErrorCode::kDataLoss);
}

TEST_F(MirroredWriterTest, TakesSlotsOnlyFromOwner) {
  accept_both();
  const std::vector<Slot> slots = {{"replica", SlotState::kActive, Lsn{8}}};
  mirror_.send_message(SlotReport{slots});
  EXPECT_TRUE(slots_.empty());

  revised_.witness = std::exchange(revised_.mirrors, {}).front();
  apply_revision();
  EXPECT_EQ(slots_, slots);
  EXPECT_EQ(mirror_.open_request_count_, 1);
}

TEST_F(MirroredWriterTest, IgnoresCapOfDisconnectedWitness) {
  accept_both();
  const Lsn end_lsn = writer_->append("record").value();
  send_message(Acknowledge{.cap_lsn = end_lsn});
  EXPECT_FALSE(writer_->is_at_cap());
  mirror_.channel_.reset();
  run_briefly();
  send_message(Acknowledge{.cap_lsn = end_lsn});
  EXPECT_TRUE(writer_->is_at_cap());
}

TEST_F(MirroredWriterTest, ObeysAnOwnerThatHasNoActiveSlot) {
  accept_both();
  send_message(Acknowledge{.cap_lsn = {}});
  EXPECT_TRUE(writer_->is_at_cap());
}

}  // namespace
}  // namespace walwitness

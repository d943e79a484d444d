#include "walwitness/log_writer.h"

#include "client/session_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class LogWriterTest : public SessionTest {
 protected:
  LogWriterTest() {
    writer_ = create_log_writer(loop_, configuration_, log_, {.max_uncommitted_bytes = 100},
                                {.on_commit =
                                     [this](Lsn lsn) {
                                       commit_lsn_ = lsn;
                                       if (is_destroyed_on_commit_) writer_.reset();
                                     },
                                 .on_fenced = [this](Error error) { fence_code_ = error.code; }});
  }

  void accept_writer(Lsn write_lsn = {}, Lsn limit_lsn = kMaxLsn) {
    accept_session(OpenWriterResponse{write_lsn, {.limit_lsn = limit_lsn}});
  }
  Lsn append_record(const std::string& payload) {
    const Lsn end_lsn = writer_->append(payload).value();
    run_briefly();
    return end_lsn;
  }

  std::unique_ptr<LogWriter> writer_;
  Lsn commit_lsn_;
  std::optional<ErrorCode> fence_code_;
  bool is_destroyed_on_commit_ = false;
};

TEST_F(LogWriterTest, CommitsOnlyWhatIsDurableOnBothSides) {
  accept_writer();
  const Lsn first_lsn = append_record("debit");
  EXPECT_EQ(commit_lsn_, Lsn{});

  log_.set_stalled(true);
  const Lsn second_lsn = append_record("credit");
  send_message(Acknowledge{second_lsn, kMaxLsn});
  EXPECT_EQ(commit_lsn_, first_lsn);

  log_.set_stalled(false);
  run_briefly();
  EXPECT_EQ(commit_lsn_, second_lsn);
  EXPECT_EQ(get_last_message<Append>().commit_lsn, second_lsn);
}

TEST_F(LogWriterTest, PacksTheRecordsBehindAnUncommittedOneIntoABlock) {
  accept_writer();
  writer_->allow_blocks(true);
  const std::string payload(1000, 'x');
  const Lsn first_lsn = writer_->append(payload).value();
  EXPECT_EQ(first_lsn.value, get_max_record_size(payload.size()));
  EXPECT_EQ(writer_->append(payload).value(), first_lsn + 1);
  EXPECT_EQ(append_record(payload), first_lsn + 2);

  const Lsn end_lsn = log_.get_positions().record_end_lsn;
  EXPECT_LT(end_lsn, first_lsn + 100);
  EXPECT_EQ(received_payload_.size(), end_lsn.value);
  send_message(Acknowledge{end_lsn, kMaxLsn});
  EXPECT_EQ(commit_lsn_, end_lsn);
}

TEST_F(LogWriterTest, SendsRecordsOfOneIterationInOneFrame) {
  accept_writer();
  const std::vector<std::string> payloads(300, std::string(100, 'x'));
  frame_count_ = 0;
  for (const std::string& payload : payloads) ASSERT_TRUE(writer_->append(payload));
  run_briefly();

  EXPECT_EQ(frame_count_, 1);
  EXPECT_EQ(received_payload_, encode_records({}, payloads));
}

TEST_F(LogWriterTest, KeepsRecordsIntactWhileSlabsAreReused) {
  accept_writer();
  std::vector<std::string> payloads;
  simulation::Random& random = world_.get_random();
  for (int index = 0; index < 300; ++index) {
    payloads.push_back(random.draw_bytes(random.draw_element({0, 900, 70000, 300000})));
    const Lsn end_lsn = append_record(payloads.back());
    if (random.draw_bool()) send_message(Acknowledge{end_lsn, kMaxLsn});
    log_.release(commit_lsn_);
  }
  EXPECT_TRUE(received_payload_ == encode_records({}, payloads));
}

TEST_F(LogWriterTest, SendsNothingBeyondLimitButStillConfirms) {
  accept_writer({}, Lsn{10});
  const Lsn end_lsn = append_record(std::string(200, 'x'));
  writer_->confirm_term([](const Status&) {});
  run_briefly();
  EXPECT_EQ(received_payload_.size(), 10);
  EXPECT_EQ(get_last_message<Append>().confirm_sequence, 1);
  EXPECT_TRUE(writer_->is_full());

  send_message(Acknowledge{{}, end_lsn});
  EXPECT_EQ(received_payload_.size(), end_lsn.value);
  send_message(Acknowledge{end_lsn, end_lsn});
  EXPECT_FALSE(writer_->is_full());
}

TEST_F(LogWriterTest, ResendsFromWitnessPositionWithoutCommittingIt) {
  accept_writer();
  const Lsn first_lsn = append_record("debit");
  append_record("credit");
  channel_.reset();

  accept_writer(first_lsn);

  EXPECT_EQ(received_payload_, encode_records(first_lsn, {"credit"}));
  EXPECT_EQ(commit_lsn_, Lsn{});
}

TEST_F(LogWriterTest, StopsIfWitnessLostAcknowledgedLog) {
  accept_writer();
  send_message(Acknowledge{append_record("debit"), kMaxLsn});
  channel_.reset();
  accept_writer(Lsn{});
  EXPECT_EQ(fence_code_, ErrorCode::kDataLoss);
}

TEST_F(LogWriterTest, StopsIfWitnessHasLogThatWasNeverWritten) {
  accept_writer(Lsn{16});
  EXPECT_EQ(fence_code_, ErrorCode::kDataLoss);
}

TEST_F(LogWriterTest, IgnoresAcknowledgementOfUnsentLog) {
  accept_writer({}, Lsn{4});
  send_message(Acknowledge{append_record("debit"), kMaxLsn});
  wait_for_open_request();
  EXPECT_EQ(commit_lsn_, Lsn{});
}

TEST_F(LogWriterTest, ConfirmsTermOnlyWithLaterRoundTrip) {
  accept_writer();
  int confirmed_count = 0;
  const auto on_done = [&](const Status& status) { confirmed_count += status.has_value(); };
  writer_->confirm_term(on_done);
  writer_->confirm_term(on_done);
  run_briefly();
  writer_->confirm_term(on_done);

  send_message(Acknowledge{.confirm_sequence = 1});
  EXPECT_EQ(confirmed_count, 2);
  channel_.reset();
  accept_writer();
  send_message(Acknowledge{.confirm_sequence = get_last_message<Append>().confirm_sequence});
  EXPECT_EQ(confirmed_count, 3);
}

TEST_F(LogWriterTest, FailsConfirmationsAndAppendsOnceFenced) {
  std::optional<Status> confirmation;
  writer_->confirm_term([&](Status status) { confirmation = std::move(status); });
  refuse_session(ErrorCode::kStaleTerm);
  world_.run_for(1s);

  EXPECT_EQ(fence_code_, ErrorCode::kStaleTerm);
  EXPECT_EQ(confirmation.value().error().code, ErrorCode::kStaleTerm);
  EXPECT_EQ(writer_->append("debit").error().code, ErrorCode::kStaleTerm);
  EXPECT_EQ(open_request_count_, 1);
}

TEST_F(LogWriterTest, CountsRefusalsAsSilence) {
  for (int index = 0; index < 20; ++index) refuse_session(ErrorCode::kUnavailable);
  EXPECT_GT(writer_->get_witness_silence(), 700ms);
  EXPECT_LT(writer_->get_witness_silence(), 2s);
  EXPECT_EQ(fence_code_, std::nullopt);
}

TEST_F(LogWriterTest, SendsKeepalivesAndReconnectsAfterSessionTimeout) {
  accept_writer();
  world_.run_for(kSessionTimeout - 200ms);
  EXPECT_GE(frame_count_, 28);
  EXPECT_EQ(open_request_count_, 1);
  world_.run_for(500ms);
  EXPECT_EQ(open_request_count_, 2);
}

TEST_F(LogWriterTest, FollowsNewWitnessAddress) {
  Configuration moved = configuration_;
  moved.witness.address = "witness:2";
  writer_->set_configuration(moved);
  world_.run_for(1s);
  EXPECT_EQ(open_request_count_, 0);
  writer_->set_configuration(configuration_);
  run_briefly();
  EXPECT_EQ(open_request_count_, 1);
}

TEST_F(LogWriterTest, PassesAppendedRecordsToLocalLogOnDestruction) {
  const Lsn end_lsn = writer_->append("debit").value();
  writer_.reset();
  run_briefly();
  EXPECT_EQ(log_.get_positions().record_end_lsn, end_lsn);
}

TEST_F(LogWriterTest, CanBeDestroyedByCommitHandler) {
  accept_writer();
  is_destroyed_on_commit_ = true;
  send_message(Acknowledge{append_record("debit"), kMaxLsn});
  EXPECT_EQ(writer_, nullptr);
}

TEST_F(LogWriterTest, RefusesOversizedRecord) {
  EXPECT_EQ(writer_->append(std::string(kMaxRecordBytes + 1, 'x')).error().code,
            ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace walwitness

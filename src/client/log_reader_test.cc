#include "walwitness/log_reader.h"

#include "client/log_receiver.h"
#include "client/session_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class LogReaderTest : public SessionTest {
 protected:
  void start_reader(Lsn applied_lsn = {}) {
    reader_ = create_log_reader(loop_, configuration_, "replica", log_, applied_lsn,
                                {.on_record =
                                     [this](Lsn, std::string_view payload) {
                                       if (is_destroyed_on_record_) reader_.reset();
                                       payloads_.emplace_back(payload);
                                     },
                                 .on_stopped = [this](Error error) { stop_code_ = error.code; }});
  }
  void connect_reader() {
    start_reader();
    accept_session(OpenReaderResponse{});
  }

  const std::string records_ = encode_records({}, {"debit", "credit"});
  const Lsn first_lsn_{13};
  const Lsn end_lsn_{records_.size()};
  std::unique_ptr<LogReader> reader_;
  std::vector<std::string> payloads_;
  std::optional<ErrorCode> stop_code_;
  bool is_destroyed_on_record_ = false;
};

TEST_F(LogReaderTest, DeliversAndReportsOnlyDurableRecords) {
  connect_reader();
  log_.set_stalled(true);
  send_message(LogData{{}, end_lsn_}, records_);
  world_.run_for(200ms);
  EXPECT_THAT(payloads_, IsEmpty());
  EXPECT_EQ(get_last_message<ReaderProgress>().flush_lsn, Lsn{});

  log_.set_stalled(false);
  run_briefly();
  EXPECT_THAT(payloads_, ElementsAre("debit", "credit"));
  EXPECT_EQ(get_last_message<ReaderProgress>().flush_lsn, end_lsn_);
  EXPECT_EQ(log_.get_positions().commit_lsn, end_lsn_);
}

TEST_F(LogReaderTest, DropsPartialRecordOnReconnect) {
  connect_reader();
  send_message(LogData{{}, end_lsn_}, records_.substr(0, 20));
  channel_.reset();
  accept_session(OpenReaderResponse{});
  EXPECT_EQ(get_last_message<OpenReader>().position.lsn, first_lsn_);

  send_message(LogData{first_lsn_, end_lsn_}, records_.substr(first_lsn_.value));
  EXPECT_THAT(payloads_, ElementsAre("debit", "credit"));
}

TEST_F(LogReaderTest, RejectsCorruptUncommittedAndMisplacedLog) {
  std::string corrupt_records = records_;
  corrupt_records[10] ^= 1;
  start_reader();
  for (const auto& [message, payload] : {std::pair{LogData{{}, end_lsn_}, corrupt_records},
                                         {LogData{{}, Lsn{}}, records_},
                                         {LogData{first_lsn_, end_lsn_}, records_.substr(13)}}) {
    accept_session(OpenReaderResponse{});
    send_message(message, payload);
  }
  wait_for_open_request();

  EXPECT_THAT(payloads_, IsEmpty());
  EXPECT_EQ(log_.get_positions().write_lsn, Lsn{});
  EXPECT_LT(world_.get_time() - simulation::World().get_time(), kSessionTimeout);
}

TEST_F(LogReaderTest, ReplaysLocalLogOnlyAsFarAsItIsCommitted) {
  log_.append(Bytes(records_), {.record_end_lsn = end_lsn_, .commit_lsn = first_lsn_});
  start_reader();
  run_briefly();
  EXPECT_THAT(payloads_, ElementsAre("debit"));

  accept_session(OpenReaderResponse{end_lsn_, end_lsn_});
  EXPECT_THAT(payloads_, ElementsAre("debit", "credit"));
  EXPECT_EQ(reader_->get_applied_lsn(), end_lsn_);
}

TEST_F(LogReaderTest, BoundsMemoryYetPassesLargestRecord) {
  connect_reader();
  log_.set_stalled(true);
  const Bytes record(encode_records({}, {std::string(kMaxRecordBytes, 'x')}));
  for (size_t offset = 0; offset < record.size(); offset += kMiB) {
    channel_->send_with_payload(LogData{Lsn{offset}, Lsn{record.size()}},
                                std::array{record.slice(offset, kMiB)});
  }
  world_.run_for(2 * kSessionTimeout);
  EXPECT_GT(log_.get_positions().write_lsn.value, LogReceiver::kWindowBytes);
  EXPECT_LT(log_.get_positions().write_lsn.value, LogReceiver::kWindowBytes + kMiB);

  log_.set_stalled(false);
  ASSERT_TRUE(world_.run_until([&] { return !payloads_.empty(); }));
  EXPECT_EQ(payloads_.front().size(), kMaxRecordBytes);
  EXPECT_EQ(open_request_count_, 1);
}

TEST_F(LogReaderTest, SpreadsReplayOverLoopIterations) {
  const Bytes records(encode_records({}, std::vector(4000, std::string(1000, 'x'))));
  log_.append(records, {Lsn{records.size()}, Lsn{records.size()}});
  start_reader();

  ASSERT_TRUE(world_.run_until([&] { return !payloads_.empty(); }));
  EXPECT_LT(payloads_.size(), 1000);
  EXPECT_TRUE(world_.run_until([&] { return payloads_.size() == 4000; }));
}

TEST_F(LogReaderTest, RetriesUntilRefusalIsFinal) {
  start_reader();
  refuse_session(ErrorCode::kUnavailable);
  refuse_session(ErrorCode::kResyncRequired);
  world_.run_for(1s);
  EXPECT_EQ(stop_code_, ErrorCode::kResyncRequired);
  EXPECT_EQ(open_request_count_, 2);
}

TEST_F(LogReaderTest, CanBeDestroyedByRecordHandler) {
  connect_reader();
  is_destroyed_on_record_ = true;
  send_message(LogData{{}, end_lsn_}, records_);
  EXPECT_THAT(payloads_, ElementsAre("debit"));
}

}  // namespace
}  // namespace walwitness

#include "journal/journal_testing.h"
#include "journal/limits.h"

namespace walwitness::journal {
namespace {

using namespace std::chrono_literals;
using simulation::PowerLossMode;
using LogStoreTest = JournalTest;

TEST_F(LogStoreTest, ReportsAStallOnceAndThenItsEnd) {
  options.stall_timeout = 1s;
  start();
  append_durably(1, 1000);
  testing::internal::CaptureStderr();
  set_log_level(LogLevel::kInfo);
  delay_write(1, 1000, 5s);
  for (int index = 0; index < 4; ++index) {
    append(2, 100);
    world.run_for(1s);
  }
  EXPECT_TRUE(has_error(journal->check_progress(), ErrorCode::kUnavailable));
  world.run_for(3s);
  EXPECT_TRUE(journal->check_progress());
  set_log_level(LogLevel::kOff);
  const std::string log = testing::internal::GetCapturedStderr();

  const size_t stall_offset = log.find("no write to");
  ASSERT_NE(stall_offset, std::string::npos) << log;
  EXPECT_EQ(log.rfind("no write to"), stall_offset) << log;
  EXPECT_NE(log.find("writes complete again", stall_offset), std::string::npos) << log;
}

TEST_F(LogStoreTest, KeepsFlushedBytesMarksAndMetadataAcrossPowerLoss) {
  start();
  get_log(1).reset(Lsn{5000});
  get_log(1).append(Bytes(generate_bytes(1, Lsn{5000}, 100'000)), {Lsn{90'000}, Lsn{95'000}});
  get_log(1).put_metadata("term=3");
  ASSERT_TRUE(flush(1));
  lose_power(PowerLossMode::kDropAll);
  start();

  EXPECT_EQ(journal->list_recovered_logs(), std::vector{LogId{1}});
  const LogPositions& positions = get_log(1).get_positions();
  EXPECT_EQ(positions.start_lsn, Lsn{5000});
  EXPECT_EQ(positions.record_end_lsn, Lsn{90'000});
  EXPECT_EQ(positions.commit_lsn, Lsn{90'000});
  EXPECT_EQ(positions.flush_lsn, Lsn{105'000});
  EXPECT_EQ(get_log(1).get_metadata(), "term=3");
  EXPECT_EQ(journal->get_space().live_bytes, 100'000);
  EXPECT_TRUE(has_appended_bytes(1));
}

TEST_F(LogStoreTest, StoresMetadataThatIsLargerThanASegment) {
  options.capacity_bytes = 4 * kMiB;
  start();
  for (const char filler : {'a', 'b', 'c'}) {
    const std::string metadata(LogStore::kMaxMetadataBytes, filler);
    get_log(1).put_metadata(metadata);
    ASSERT_TRUE(flush(1));
    restart();
    EXPECT_TRUE(get_log(1).get_metadata() == metadata);
  }
  EXPECT_LE(get_disk().counters.peak_used_bytes, options.capacity_bytes);
}

TEST_F(LogStoreTest, RefusesReadsOutsideTheDurableRange) {
  start();
  append_durably(1, 1000);
  get_log(1).release(Lsn{400});
  EXPECT_TRUE(has_error(read(1, Lsn{399}, Lsn{500}), ErrorCode::kLogNotRetained));
  append(1, 1000);
  EXPECT_TRUE(has_error(read(1, Lsn{1000}, Lsn{1001}), ErrorCode::kLogNotRetained));
}

TEST_F(LogStoreTest, FailsAReadThatATruncationOvertakes) {
  start();
  append_durably(1, 1000);
  EXPECT_TRUE(has_error(wait_for_result<Bytes>([&](Callback<Bytes> on_done) {
                          get_log(1).read(Lsn{0}, 1000, on_done);
                          get_log(1).truncate(Lsn{500});
                        }),
                        ErrorCode::kUnavailable));
}

TEST_F(LogStoreTest, RemovesALogDurably) {
  start();
  append_durably(1, 1000);
  append_durably(2, 1000);
  append(1, 1000);
  remove_log(1);
  EXPECT_EQ(journal->get_space().live_bytes, 1000);
  run_until_idle();
  restart();
  EXPECT_EQ(journal->list_recovered_logs(), std::vector{LogId{2}});
}

TEST_F(LogStoreTest, AllowsACallbackToDestroyTheLog) {
  start();
  append(1, 1000);
  get_log(1).set_handlers({.on_flushed = [&] { logs.erase(1); }});
  get_log(1).flush([](const Status&) { FAIL() << "a callback ran after destruction"; });
  run_until_idle();
  EXPECT_TRUE(logs.empty());
}

TEST_F(LogStoreTest, EndsAcknowledgementsAfterAWriteError) {
  start();
  append_durably(1, 1000);
  int failure_count = 0;
  get_log(2).set_handlers({.on_failed = [&](const Error&) { ++failure_count; }});
  get_disk().options.write_error_probability = 1;
  append(1, 1000);
  EXPECT_TRUE(has_error(flush(1), ErrorCode::kIoError));

  get_disk().options.write_error_probability = 0;
  append(2, 1000);
  EXPECT_TRUE(has_error(flush(2), ErrorCode::kIoError));
  EXPECT_TRUE(has_error(flush(3), ErrorCode::kIoError));
  run_until_idle();
  EXPECT_EQ(get_log(1).get_positions().flush_lsn, Lsn{1000});
  EXPECT_EQ(get_log(2).get_positions().flush_lsn, Lsn{0});
  EXPECT_EQ(failure_count, 1);
  EXPECT_TRUE(journal->get_failure());
  EXPECT_TRUE(has_appended_bytes(1));
}

TEST_F(LogStoreTest, EndsAcknowledgementsAfterAReadError) {
  start();
  append_durably(1, 1000);
  get_disk().options.read_error_probability = 1;
  EXPECT_TRUE(has_error(read(1, Lsn{0}, Lsn{1000}), ErrorCode::kIoError));
  append(1, 1000);
  EXPECT_TRUE(has_error(flush(1), ErrorCode::kIoError));
}

TEST_F(LogStoreTest, ReportsAStallBelowOneSecondOnlyIfAWriteHangs) {
  options.stall_timeout = std::chrono::milliseconds(900);
  start();
  get_disk().options.latency = {std::chrono::milliseconds(5), std::chrono::milliseconds(5)};
  for (int index = 0; index < 1000; ++index) {
    append_durably(1, 100);
    release_all(1);
    ASSERT_TRUE(journal->check_progress());
  }
  delay_write(1, 100, std::chrono::seconds(10));
  world.run_for(std::chrono::seconds(3));
  EXPECT_FALSE(journal->check_progress());
}

TEST_F(LogStoreTest, RefusesASecondOpenAndInvalidOptions) {
  start();
  EXPECT_TRUE(has_error(open_journal(machine.start_process().get_loop(), options),
                        ErrorCode::kAlreadyExists));
  for (const JournalOptions& invalid :
       {JournalOptions{.directory = "/a", .capacity_bytes = 100 * kKiB},
        JournalOptions{.directory = "/b", .segment_bytes = 65537},
        JournalOptions{.directory = "/c", .max_batch_bytes = kGiB},
        JournalOptions{.directory = "/d", .latency_objective = {}}}) {
    EXPECT_TRUE(has_error(open_journal(process->get_loop(), invalid), ErrorCode::kInvalidArgument));
  }
}

TEST_F(LogStoreTest, PerformsNoWriteWhileIdle) {
  options = {.directory = "/journal", .spare_bytes = 4 * kMiB};
  start();
  append_durably(1, 1000);
  world.run_for(5s);
  const uint64_t write_count = get_disk().counters.write_count;
  world.run_for(1h);
  EXPECT_EQ(get_disk().counters.write_count, write_count);
  EXPECT_LE(journal->get_space().disk_bytes, (kMinSegmentCount + 1) * kMiB);
  EXPECT_EQ(journal->get_space().disk_bytes, get_disk().get_used_bytes());
}

}  // namespace
}  // namespace walwitness::journal

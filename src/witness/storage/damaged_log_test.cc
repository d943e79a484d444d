#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// A witness has the only copy of ten commits, none of which is in memory.
class DamagedLogTest : public WitnessTest {
 protected:
  DamagedLogTest() {
    host_.options.journal.scrub_bytes_per_second = 0;
    create_stream(stream_, start_host(host_));
    const auto writer = open_writer(stream_);
    for (int index = 0; index < 10; ++index) commit_records(stream_, *writer, 1000);
    stream_.start_lsn = stream_.get_end_lsn();
    world_.run_for(2s);
    restart_host(host_);
    for (const std::string& path : disk_.list_files()) {
      const size_t offset = disk_.read_file(path).find(stream_.log.substr(3100, 100));
      if (offset != std::string::npos) std::tie(path_, offset_) = std::tie(path, offset);
    }
  }

  void expect_only_the_fourth_commit_is_missing() {
    EXPECT_FALSE(read_log(stream_, host_, Lsn{0}, stream_.get_end_lsn()));
    EXPECT_TRUE(read_log(stream_, host_, Lsn{0}, Lsn{3000}));
    EXPECT_TRUE(read_log(stream_, host_, Lsn{4000}, stream_.get_end_lsn()));
  }

  TestHost& host_ = add_host("host-a");
  TestStream& stream_ = add_stream("ledger", {"east"});
  simulation::Disk& disk_ = host_.machine.get_disk();
  std::string path_;
  uint64_t offset_ = 0;
};

TEST_F(DamagedLogTest, FlippedBitHidesOnlyItsPayload) {
  disk_.flip_bit(path_, offset_);
  EXPECT_FALSE(read_log(stream_, host_, Lsn{3000}, stream_.get_end_lsn()));
  expect_only_the_fourth_commit_is_missing();
}

TEST_F(DamagedLogTest, ServesAnUnreadablePayloadOnceItIsReadableAgain) {
  disk_.find_inode(path_)->unreadable_pages = {offset_ / 4096 * 4096};
  expect_only_the_fourth_commit_is_missing();
  disk_.find_inode(path_)->unreadable_pages.clear();
  poll_until([&] { return read_log(stream_, host_, Lsn{0}, stream_.get_end_lsn()).has_value(); });
  EXPECT_EQ(get_status(stream_, host_).role, WitnessRole::kServing);
}

}  // namespace
}  // namespace walwitness

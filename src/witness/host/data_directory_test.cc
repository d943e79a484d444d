#include "witness/storage/stream_metadata.h"
#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class DataDirectoryTest : public WitnessTest {
 protected:
  TestHost& host_ = add_host("host-a", 16 * kMiB);
  TestStream& stream_ = add_stream("ledger", {"east"});
};

TEST_F(DataDirectoryTest, RefusesTheLogOfAnotherNameAndKeepsItsIncarnation) {
  create_stream(stream_, start_host(host_));
  commit_records(stream_, *open_writer(stream_), 5000);
  host_.process->crash();
  host_.options.name = "host-b";
  host_.options.runtime_directory = "/dev/shm/other";
  launch_host(host_);
  world_.run_for(2min);
  ASSERT_FALSE(host_.start_status.value());
  EXPECT_THAT(host_.start_status->error().message, HasSubstr("belongs to log host host-a"));

  host_.options.name = "host-a";
  host_.options.runtime_directory = "/dev/shm/walwitness";
  restart_host(host_);
  commit_records(stream_, *open_writer(stream_), 5000);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(DataDirectoryTest, AcceptsAnotherNameOnceTheRetiredLogIsDeleted) {
  create_stream(stream_, start_host(host_));
  move_stream(stream_, host_, start_host(add_host("host-b")));
  stream_.configuration.previous_witnesses.clear();
  revise_stream(stream_, host_);
  world_.run_for(1min);
  host_.process->crash();
  host_.options.name = "host-c";
  launch_host(host_);
  wait_until([&] { return host_.start_status.has_value(); });
  EXPECT_TRUE(*host_.start_status);
}

TEST_F(DataDirectoryTest, InfersTheNameFromMetadataThatHasNone) {
  const StreamMetadata metadata{
      .configuration = {.term = Term{1}, .witness = {"host-a"}, .mirrors = {{"host-b"}}},
      .is_synchronized = true,
      .runs = {.head = 1}};
  EXPECT_TRUE(check_witness_name(metadata, "host-a"));
  EXPECT_TRUE(check_witness_name(metadata, "host-b"));
  EXPECT_FALSE(check_witness_name(metadata, "host-c"));
}

TEST_F(DataDirectoryTest, ResumesAfterACleanShutdownWithOtherDirectoriesInFront) {
  has_registry_ = true;
  create_stream(stream_, start_host(host_));
  publish_record({stream_.configuration, Term{1}});
  commit_records(stream_, *open_writer(stream_), 5000);
  std::optional<Status> status;
  host_.witness->shut_down([&](const Status& result) { status = result; });
  wait_until([&] { return status.has_value(); });
  host_.machine.lose_power();
  host_.options.data_directories = {"/added", "/data"};
  EXPECT_EQ(get_status(stream_, start_host(host_)).role, WitnessRole::kServing);
}

TEST_F(DataDirectoryTest, StreamLeavesAFailedDeviceForAnotherOfItsHost) {
  host_.options.data_directories = {"/first", "/second"};
  create_stream(stream_, start_host(host_));
  const auto writer = open_writer(stream_);
  commit_records(stream_, *writer, 5000);
  EXPECT_TRUE(call(host_, Seal{stream_.configuration, Term{3}}));
  simulation::Disk& disk = host_.machine.get_disk();
  for (const std::string& path : disk.list_files()) {
    disk.find_inode(path)->is_unwritable = path.starts_with("/first/");
  }
  EXPECT_FALSE(call(host_, Seal{stream_.configuration, Term{4}}));

  const auto make_request = [&](Term term) {
    return make_synchronize(stream_, term, stream_.get_end_lsn(), {{"east", SlotState::kActive}});
  };
  EXPECT_EQ(get_error_code(synchronize(host_, make_request(Term{2}))), ErrorCode::kStaleTerm);
  start_term(stream_, host_, make_request(Term{4}));
  commit_records(stream_, *open_writer(stream_), 5000);

  for (const std::string& path : disk.list_files()) disk.find_inode(path)->is_unwritable = false;
  restart_host(host_);
  commit_records(stream_, *open_writer(stream_), 5000);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

class SecondCopyTest : public DataDirectoryTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(BothDirectoryOrders, SecondCopyTest, testing::Bool());

TEST_P(SecondCopyTest, UsesTheLongerCopyOfATerm) {
  create_stream(stream_, start_host(host_));
  commit_records(stream_, *open_writer(stream_), 5000);
  const simulation::DiskImage old_image = host_.machine.get_disk().copy_image();
  commit_records(stream_, *open_writer(stream_), 5000);
  host_.process->crash();
  simulation::Disk& disk = host_.machine.get_disk();
  disk.add_directory("/old");
  for (const auto& [path, inode] : old_image.files) {
    disk.put_file("/old" + path.substr(path.rfind('/')), inode);
  }
  host_.options.data_directories = {"/old", "/data"};
  if (GetParam()) std::ranges::reverse(host_.options.data_directories);
  start_host(host_);
  ASSERT_EQ(get_status(stream_, host_).flush_lsn, stream_.get_end_lsn());

  // The older copy is deleted only once a primary has confirmed the other one.
  const auto count_ignored_bytes = [&] {
    const HostStatus status = call(host_, GetHostStatus{}).value();
    return status.live_bytes - (status.streams.at(0).flush_lsn - status.streams.at(0).start_lsn);
  };
  world_.run_for(1min);
  EXPECT_GT(count_ignored_bytes(), 0);
  const auto writer = open_writer(stream_);
  commit_records(stream_, *writer, 5000);
  world_.run_for(1min);
  EXPECT_EQ(count_ignored_bytes(), 0);
  restart_host(host_);
  commit_records(stream_, *open_writer(stream_), 5000);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

}  // namespace
}  // namespace walwitness

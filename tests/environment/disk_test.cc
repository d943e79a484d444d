#include <gtest/gtest.h>

#include <cstring>

#include "tests/environment/world.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

class DiskTest : public testing::Test {
 protected:
  std::shared_ptr<File> create_durable_file(const std::string& path, bool is_direct = false) {
    auto file = *file_system.open_file(path, {.create = true, .direct = is_direct});
    EXPECT_TRUE(file_system.sync_directory("/"));
    return file;
  }

  World world;
  Machine& machine = world.add_machine("host");
  Disk& disk = machine.get_disk();
  Process& process = machine.start_process();
  FileSystem& file_system = process.get_file_system();
};

TEST_F(DiskTest, PowerLossDropsUnsyncedWritesAndNames) {
  const auto file = create_durable_file("/a");
  ASSERT_TRUE(file->write(0, "old"));
  ASSERT_TRUE(file->sync());
  ASSERT_TRUE(file->write(0, "newer"));
  ASSERT_TRUE(file_system.rename_file("/a", "/b"));
  machine.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(disk.list_files(), std::vector<std::string>{"/a"});
  EXPECT_EQ(disk.read_file("/a"), "old");
}

TEST_F(DiskTest, ProcessCrashKeepsUnsyncedWritesAndIgnoresLaterOnes) {
  const auto file = *file_system.open_file("/a", {.create = true, .lock = true});
  const auto memory = *file_system.map_shared_memory("/run/a", 1);
  ASSERT_TRUE(file->write(0, "kept"));
  memory->get_data()[0] = 'k';
  FileSystem& successor = machine.start_process().get_file_system();
  EXPECT_EQ(successor.open_file("/a", {.lock = true}).error().code, ErrorCode::kAlreadyExists);
  process.crash();
  EXPECT_FALSE(file->write(0, "lost"));
  memory->get_data()[0] = 'l';
  EXPECT_EQ(disk.read_file("/a"), "kept");
  EXPECT_TRUE(successor.open_file("/a", {.lock = true}));
  EXPECT_EQ((*successor.map_shared_memory("/run/a", 1))->get_data()[0], 'k');
}

TEST_F(DiskTest, PowerLossTearsWriteInFlightAtSectors) {
  const auto file = create_durable_file("/a", true);
  const Buffer buffer(64 * kKiB);
  std::memset(buffer.data(), 'x', buffer.size());
  ASSERT_TRUE(file->allocate(buffer.size()));
  ASSERT_TRUE(file->sync());
  process.get_loop().write_file(file, 0, {buffer.share(0, buffer.size())}, [](Status) { FAIL(); });
  machine.lose_power(PowerLossMode::kTear);
  world.run_for(1s);
  std::set<std::string> sectors;
  const std::string content = disk.read_file("/a");
  for (size_t offset = 0; offset < content.size(); offset += kSectorBytes) {
    sectors.insert(content.substr(offset, kSectorBytes));
  }
  EXPECT_EQ(sectors, (std::set{std::string(kSectorBytes, 0), std::string(kSectorBytes, 'x')}));
  EXPECT_EQ(disk.counters.torn_write_count, 1);
}

TEST_F(DiskTest, WriteThatIsKeptOrDroppedWholeIsNotCountedAsTorn) {
  ASSERT_TRUE(create_durable_file("/a")->write(0, std::string(64 * kKiB, 'x')));
  machine.lose_power(PowerLossMode::kKeepAll);
  disk.find_inode("/a")->write(0, std::string(64 * kKiB, 'y'));
  machine.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(disk.read_file("/a"), std::string(64 * kKiB, 'x'));
  EXPECT_EQ(disk.counters.torn_write_count, 0);
}

TEST_F(DiskTest, MutationTriggerInterruptsBlockingJob) {
  const auto file = create_durable_file("/a");
  disk.set_mutation_trigger(2, [&] { machine.lose_power(PowerLossMode::kDropAll); });
  process.get_loop().run_blocking(
      [file] {
        for (const char* text : {"first", "other"})
          std::ignore = file->write(0, text) && file->sync();
      },
      [] { FAIL(); });
  world.run_for(1s);
  EXPECT_EQ(disk.read_file("/a"), "first");
}

TEST_F(DiskTest, ReportsNoSpaceAndInjectedErrors) {
  const auto file = create_durable_file("/a");
  disk.options.capacity_bytes = 8 * kKiB;
  EXPECT_TRUE(file->allocate(8 * kKiB));
  EXPECT_EQ(file->write(8 * kKiB, "x").error().code, ErrorCode::kNoSpace);
  disk.options.write_error_probability = 1;
  EXPECT_EQ(file->sync().error().code, ErrorCode::kIoError);
}

TEST_F(DiskTest, ImageIsIndependentOfLaterChanges) {
  ASSERT_TRUE(create_durable_file("/a")->write(0, "b"));
  const DiskImage image = disk.copy_image();
  disk.flip_bit("/a", 0);
  EXPECT_EQ(disk.read_file("/a"), "c");
  disk.restore_image(image);
  EXPECT_EQ(disk.read_file("/a"), "b");
}

TEST_F(DiskTest, AbortsOnUnalignedDirectWrite) {
  EXPECT_DEATH(std::ignore = create_durable_file("/a", true)->write(0, "x"), "not aligned");
}

}  // namespace
}  // namespace walwitness::simulation

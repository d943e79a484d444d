#include "io/posix_file_system.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "io/loop_testing.h"
#include "io/posix_file.h"

namespace walwitness {
namespace {

namespace fs = std::filesystem;

class PosixFileSystemTest : public testing::Test {
 protected:
  FileSystem& file_system_ = get_posix_file_system();
  TemporaryDirectory directory_;
};

TEST_F(PosixFileSystemTest, CreatesPrivateDirectoriesAndFiles) {
  ASSERT_TRUE(file_system_.create_directories(directory_.get_path("a/b/")));
  ASSERT_TRUE(file_system_.create_directories(directory_.get_path("a/b")));
  ASSERT_TRUE(file_system_.open_file(directory_.get_path("a/z"), {.create = true}));
  ASSERT_TRUE(file_system_.rename_file(directory_.get_path("a/z"), directory_.get_path("a/c")));
  EXPECT_THAT(get_value(file_system_.list_directory(directory_.get_path("a"))),
              testing::ElementsAre("b", "c"));
  EXPECT_EQ(fs::status(directory_.get_path("a/b")).permissions(), fs::perms{0700});
  EXPECT_EQ(fs::status(directory_.get_path("a/c")).permissions(), fs::perms{0600});
  EXPECT_EQ(get_error_code(file_system_.create_directories(directory_.get_path("a/c"))),
            ErrorCode::kIoError);
}

TEST_F(PosixFileSystemTest, ReportsMissingPaths) {
  const std::string path = directory_.get_path("missing");
  for (const auto code : {get_error_code(file_system_.open_file(path, {})),
                          get_error_code(file_system_.list_directory(path)),
                          get_error_code(file_system_.rename_file(path, path + "2")),
                          get_error_code(file_system_.remove_file(path)),
                          get_error_code(file_system_.sync_directory(path)),
                          get_error_code(file_system_.get_available_bytes(path))}) {
    EXPECT_EQ(code, ErrorCode::kNotFound);
  }
}

TEST_F(PosixFileSystemTest, DescriptorExhaustionIsNotAnIoError) {
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original), 0);
  // The first call also lets UndefinedBehaviorSanitizer check the types, which needs a descriptor.
  ASSERT_FALSE(file_system_.sync_directory(directory_.get_path("missing")));
  const rlimit exhausted{0, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const Status status = file_system_.sync_directory(directory_.get_path());
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original), 0);
  EXPECT_EQ(get_error_code(status), ErrorCode::kUnavailable);
}

TEST_F(PosixFileSystemTest, LockLastsUntilTheFileIsClosed) {
  const auto open_locked = [&] {
    return file_system_.open_file(directory_.get_path("lock"), {.create = true, .lock = true});
  };
  std::shared_ptr<File> file = get_value(open_locked());
  EXPECT_EQ(get_error_code(open_locked()), ErrorCode::kAlreadyExists);
  file.reset();
  EXPECT_TRUE(open_locked());
}

TEST_F(PosixFileSystemTest, AllocateExtendsWithZerosAndNeverShrinks) {
  const auto file = get_value(file_system_.open_file(directory_.get_path("a"), {.create = true}));
  ASSERT_TRUE(file->write(0, "ab") && file->allocate(4) && file->allocate(1) && file->sync());
  std::string content(5, 'x');
  EXPECT_EQ(get_value(file->read(0, content)), 4);
  EXPECT_EQ(content, std::string("ab\0\0x", 5));
}

TEST_F(PosixFileSystemTest, TransferContinuesAfterPartialWriteAndReportsFullDisk) {
  const PosixFile file(FileDescriptor(), "path", false);
  FileTransfer transfer(file, FileTransfer::Direction::kWrite, 10,
                        {make_iovec("abc"), make_iovec("defg")});
  EXPECT_FALSE(transfer.record_result(-EINTR));
  EXPECT_FALSE(transfer.record_result(4));
  EXPECT_EQ(transfer.get_offset(), 14);
  ASSERT_EQ(transfer.get_parts().size(), 1);
  EXPECT_STREQ(static_cast<const char*>(transfer.get_parts()[0].iov_base), "efg");
  EXPECT_TRUE(transfer.record_result(-ENOSPC));
  EXPECT_EQ(get_error_code(transfer.get_result()), ErrorCode::kNoSpace);
}

TEST_F(PosixFileSystemTest, SharedMemoryIsExclusiveAndOutlivesItsMapping) {
  const TemporaryDirectory tmpfs("/dev/shm");
  const std::string path = tmpfs.get_path("memory");
  auto memory = get_value(file_system_.map_shared_memory(path, 16));
  EXPECT_THAT(std::string(memory->get_data().data(), 16), testing::Each(0));
  memory->get_data()[15] = 'x';
  EXPECT_EQ(get_error_code(file_system_.map_shared_memory(path, 16)), ErrorCode::kAlreadyExists);
  memory.reset();
  EXPECT_EQ(get_value(file_system_.map_shared_memory(path, 16))->get_data()[15], 'x');
  fs::create_symlink(path, tmpfs.get_path("link"));
  EXPECT_FALSE(file_system_.map_shared_memory(tmpfs.get_path("link"), 16));
}

}  // namespace
}  // namespace walwitness

#include <gmock/gmock.h>

#include <future>

#include "io/local_files.h"
#include "object_store/directory_store.h"
#include "object_store/store_marker.h"
#include "object_store/store_testing.h"

namespace walwitness {
namespace {

namespace filesystem = std::filesystem;
using testing::HasSubstr;

class DirectoryStoreTest : public testing::Test, protected SynchronousClient {
 protected:
  DirectoryStoreTest() {
    filesystem::create_directory(root_);
    open_store({.url = "file://" + escape_url_path(root_)});
    get_value(put_object(kStoreMarkerKey, "marker"));
  }

  /// Runs `unmount` while a put writes its temporary file, which is in `moved_root` afterwards.
  Status put_during_unmount(const Task& unmount, const std::string& moved_root,
                            const Task& remount) {
    const auto has_temporary_file = [](const std::string& root) {
      std::error_code error;
      const filesystem::directory_iterator entry(root + "/v1", error);
      return !error && entry != filesystem::directory_iterator() && entry->path().filename() != "a";
    };
    const auto store = create_directory_store(root_, 1);
    const std::vector parts(16 * kKiB, Bytes(std::string(kKiB, 'x')));
    while (true) {
      RequestMonitor monitor;
      auto put = std::async(std::launch::async, [&] {
        return store->put_object(monitor, "v1/a", parts, PutMode::kReplace);
      });
      while (!has_temporary_file(root_) && put.wait_for(Duration{}) != std::future_status::ready) {
      }
      unmount();
      if (has_temporary_file(moved_root)) return put.get();
      put.wait();
      remount();
      filesystem::remove_all(root_ + "/v1");
    }
  }

  TemporaryDirectory directory_;
  const std::string root_ = directory_.get_path("a store");
};

TEST_F(DirectoryStoreTest, ReportsNoMissingObjectWhileTheFileSystemIsUnmounted) {
  get_value(put_object("v1/a", "log"));
  filesystem::rename(root_, directory_.get_path("unmounted"));
  EXPECT_EQ(get_error_code(get_object("v1/a")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(get_object(kStoreMarkerKey)), ErrorCode::kInvalidArgument);
  EXPECT_THAT(get_error_message(put_object(kStoreMarkerKey, "x")), HasSubstr("does not exist"));

  filesystem::create_directory(root_);
  EXPECT_EQ(get_error_code(get_object("v1/a")), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(list_objects("v1/")), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(remove_object("v1/a")), ErrorCode::kUnavailable);
  EXPECT_THAT(get_error_message(put_object("v1/b", "log")), HasSubstr("is mounted"));
  EXPECT_TRUE(filesystem::is_empty(root_));

  filesystem::rename(directory_.get_path("unmounted"), root_);
  EXPECT_EQ(get_value(get_object("v1/a")), "log");
}

TEST_F(DirectoryStoreTest, DoesNotRepeatAPutBelowTheMountPoint) {
  const std::string moved_root = directory_.get_path("unmounted");
  const Status status = put_during_unmount(
      [&] {
        filesystem::rename(root_, moved_root);
        filesystem::create_directory(root_);
      },
      moved_root,
      [&] {
        filesystem::remove_all(root_);
        filesystem::rename(moved_root, root_);
      });
  EXPECT_FALSE(status);
  EXPECT_TRUE(filesystem::is_empty(root_));
}

TEST_F(DirectoryStoreTest, FailsAPutThatEndsInADirectoryWithoutTheMarker) {
  const std::string marker_path = fmt::format("{}/{}", root_, kStoreMarkerKey);
  const Status status = put_during_unmount([&] { filesystem::remove(marker_path); }, root_,
                                           [&] { get_value(write_file(marker_path, "marker")); });
  EXPECT_THAT(get_error_message(status), HasSubstr("is mounted"));
}

TEST_F(DirectoryStoreTest, LeavesNoEmptyDirectoryOrAbandonedFile) {
  get_value(put_object("v1/a/b", "log"));
  const std::string old_path = root_ + "/v1/a/.upload-1";
  const std::string new_path = root_ + "/v1/a/.upload-2";
  get_value(write_file(old_path, "partial"));
  get_value(write_file(new_path, "partial"));
  filesystem::last_write_time(old_path,
                              filesystem::file_time_type::clock::now() - std::chrono::hours(2));

  EXPECT_THAT(get_value(list_objects("v1/")).objects,
              testing::ElementsAre(ListedObject{"v1/a/b", 3}));
  EXPECT_FALSE(filesystem::exists(old_path));
  EXPECT_TRUE(filesystem::remove(new_path));
  get_value(remove_object("v1/a/b"));
  EXPECT_FALSE(filesystem::exists(root_ + "/v1"));
}

TEST_F(DirectoryStoreTest, ReadsNoOversizedFile) {
  get_value(put_object("v1/a", "log"));
  filesystem::resize_file(root_ + "/v1/a", kMaxObjectBytes + 1);
  EXPECT_EQ(get_error_code(get_object("v1/a")), ErrorCode::kCorruption);
}

TEST(StoreUrlTest, ParsesBothSchemes) {
  EXPECT_EQ(get_value(parse_store_url("s3://my.bucket-1/a/b=c/")).path, "a/b=c");
  EXPECT_EQ(get_value(parse_store_url("s3://bucket/")).format_url(), "s3://bucket");
  EXPECT_EQ(get_value(parse_store_url("file:///mnt/a%20b/")).path, "/mnt/a b");
}

TEST(StoreUrlTest, RefusesInvalidUrlsWithoutRepeatingThem) {
  for (const char* url : {"", "/mnt/SECRET", "file://SECRET/a", "file:///", "file:///a%00SECRET",
                          "https://SECRET/b", "s3://", "s3://SECRET", "s3://id:SECRET@bucket",
                          "s3://key/SECRET@bucket", "s3://host:9000/b", "s3://bucket//a",
                          "s3://bucket/a/../b", "s3://bucket/a?SECRET", "s3://bucket/a\r"}) {
    const Result<StoreUrl> result = parse_store_url(url);
    EXPECT_EQ(get_error_code(result), ErrorCode::kInvalidArgument) << url;
    EXPECT_THAT(get_error_message(result), testing::Not(HasSubstr("SECRET")));
  }
  EXPECT_THAT(get_error_message(open_object_store({"file:///a", "http://127.0.0.1:1"})),
              HasSubstr("applies only to an s3:// store"));
}

}  // namespace
}  // namespace walwitness

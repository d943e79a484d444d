#include "postgres_control/rejoin/lock_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "io/loop_testing.h"
#include "io/process.h"

namespace walwitness::postgres {
namespace {

using namespace std::chrono_literals;

constexpr char kSegmentName[] = "000000060000000000000002";

TEST(LockFileTest, ReceiverWithoutAPositionStreamsWhileItWritesTheReplayedFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path("pg_wal") + "/" + kSegmentName;
  std::filesystem::create_directory(path.parent_path());
  std::ofstream(path) << "WAL";
  // The children have the titles of a starting standby's processes, and end with their parent.
  const std::string script = R"(cd "$0"
    for title in "startup waiting for $1" "walreceiver "; do
      exec -a "postgres: $title" tail --pid=$$ -f /dev/null &
    done
    wait)";
  const auto server =
      get_value(ChildProcess::start({"bash", "-c", script, directory.get_path(), kSegmentName},
                                    ProcessSession::kShared, STDERR_FILENO, STDERR_FILENO));
  const LockFile lock_file{.pid = std::to_string(server->get_pid())};
  const auto loop = get_value(create_system_loop());
  ASSERT_TRUE(run_until(*loop, [&] {
    const ServerActivity activity = read_server_activity(lock_file);
    return activity.has_receiver && activity.replayed_file == kSegmentName;
  }));

  std::filesystem::last_write_time(path, std::chrono::file_clock::now() - 1min);
  EXPECT_EQ(find_replayed_file(lock_file), kSegmentName);
  EXPECT_TRUE(run_until(*loop, [&] {
    std::filesystem::last_write_time(path, std::chrono::file_clock::now());
    return find_replayed_file(lock_file).empty();
  }));
}

}  // namespace
}  // namespace walwitness::postgres

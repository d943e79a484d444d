#include <gmock/gmock.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include "io/connection_testing.h"
#include "io/file_descriptor.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class SystemLoopTest : public testing::Test {
 protected:
  std::shared_ptr<File> open_file(OpenOptions options) {
    return get_value(loop_->get_file_system().open_file(directory_.get_path("file"), options));
  }
  Status write_file(std::shared_ptr<File> file, uint64_t offset, std::vector<Bytes> parts) {
    return wait_for_result<void>(*loop_,
                                 [&](auto done) { loop_->write_file(file, offset, parts, done); });
  }
  Result<Bytes> read_file(std::shared_ptr<File> file, uint64_t offset, size_t size) {
    return wait_for_result<Bytes>(*loop_,
                                  [&](auto done) { loop_->read_file(file, offset, size, done); });
  }

  TemporaryDirectory directory_;
  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
};

TEST_F(SystemLoopTest, PollingLoopRunsPostedTasksAndTimers) {
  loop_ = get_value(create_system_loop({.poll_duration = 1h}));
  constexpr int kTaskCount = 100;
  int task_count = 0;
  const auto timer = loop_->create_timer([&] { loop_->stop(); });
  const Task count_task = [&] {
    ++task_count < kTaskCount ? loop_->post(count_task) : timer->start(1ms);
  };
  loop_->post(count_task);
  loop_->run();
  EXPECT_EQ(task_count, kTaskCount);
}

TEST_F(SystemLoopTest, TimersFireInOrderOfTheirLatestDeadlines) {
  std::vector<int> order;
  std::vector<std::unique_ptr<Timer>> timers(5);
  for (int index = 0; index < 5; ++index) {
    timers[index] = loop_->create_timer([&, index] {
      timers[index].reset();
      order.push_back(index);
    });
    timers[index]->start(index == 1 ? Duration::max() : 0ms);
  }
  timers[2]->cancel();
  timers[3].reset();
  const TimePoint start_time = loop_->get_time();
  timers[1]->start(1ms);
  timers[0]->start(20ms);
  EXPECT_FALSE(timers[2]->is_started());
  ASSERT_TRUE(run_until(*loop_, [&] { return order.size() == 3; }));
  EXPECT_THAT(order, ElementsAre(4, 1, 0));
  EXPECT_GE(loop_->get_time() - start_time, 20ms);
}

TEST_F(SystemLoopTest, EndlessTimerAndDeferralChainsDoNotStarvePostedTasks) {
  Task defer_again = [&] { loop_->defer(defer_again); };
  std::unique_ptr<Timer> timer = loop_->create_timer([&] { timer->start(-1s); });
  timer->start({});
  defer_again();
  bool has_finished = false;
  loop_->run_blocking([] {}, [&] { has_finished = true; });
  EXPECT_TRUE(run_until(*loop_, [&] { return has_finished; }));
}

TEST_F(SystemLoopTest, PostWakesSleepingLoopAndPrecedesStop) {
  for (int round = 0; round < 3; ++round) {
    std::jthread thread([&] { loop_->run(); });
    for (int count = 0; count < 2000; ++count) {
      auto promise = std::make_shared<std::promise<void>>();
      std::future<void> future = promise->get_future();
      loop_->post([promise] { promise->set_value(); });
      future.wait();
    }
    std::vector<int> order;
    for (int index = 0; index < 3; ++index) loop_->post([&, index] { order.push_back(index); });
    loop_->stop();
    thread.join();
    EXPECT_THAT(order, ElementsAre(0, 1, 2));
  }
}

TEST_F(SystemLoopTest, PollingLoopRunsTasksAndWrites) {
  loop_ = get_value(create_system_loop({.poll_duration = 1ms}));
  const std::shared_ptr<File> file = open_file({.create = true});
  for (uint64_t offset = 0; offset < 20; ++offset)
    ASSERT_TRUE(write_file(file, offset, {Bytes("x")}));
  EXPECT_EQ(get_value(file->get_size()), 20);
}

TEST_F(SystemLoopTest, DirectWriteConcatenatesManyPartsAndReleasesThem) {
  const std::shared_ptr<File> file = open_file({.create = true, .direct = true});
  const Buffer buffer(1500 * Buffer::kAlignment);
  std::string expected;
  std::optional<Status> status;
  {
    std::vector<Bytes> parts(1);
    for (size_t offset = buffer.size(); offset > 0;) {
      offset -= Buffer::kAlignment;
      std::fill_n(buffer.data() + offset, Buffer::kAlignment, static_cast<char>(parts.size()));
      expected += parts.emplace_back(buffer.share(offset, Buffer::kAlignment)).view();
    }
    loop_->write_file(file, Buffer::kAlignment, std::move(parts), [&](Status result) {
      EXPECT_TRUE(buffer.is_unique());
      status = result;
    });
  }
  ASSERT_TRUE(run_until(*loop_, [&] { return status.has_value(); }));
  ASSERT_TRUE(*status);
  EXPECT_TRUE(get_value(read_file(file, Buffer::kAlignment, 2 * buffer.size())).view() == expected);
}

TEST_F(SystemLoopTest, ReadIsShortAtUnalignedEndOfFile) {
  ASSERT_TRUE(write_file(open_file({.create = true}), 0, {Bytes("abc"), Bytes("de")}));
  EXPECT_TRUE(write_file(open_file({}), 0, {}));
  for (const bool is_direct : {false, true}) {
    const std::shared_ptr<File> file = open_file({.direct = is_direct});
    EXPECT_EQ(get_value(read_file(file, 0, 8192)).view(), "abcde");
    EXPECT_EQ(get_value(read_file(file, 8192, 4096)).size(), 0);
  }
}

TEST_F(SystemLoopTest, FailedWriteNamesTheFile) {
  open_file({.create = true});
  const Status status = write_file(open_file({.read_only = true}), 0, {Bytes("data")});
  ASSERT_EQ(get_error_code(status), ErrorCode::kIoError);
  EXPECT_THAT(status.error().message, testing::HasSubstr(directory_.get_path("file")));
}

TEST_F(SystemLoopTest, BlockedJobsDoNotDelayWrites) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  int finished_count = 0;
  for (int count = 0; count < 100; ++count) {
    loop_->run_blocking([released] { released.wait(); }, [&] { ++finished_count; });
  }
  EXPECT_TRUE(write_file(open_file({.create = true}), 0, {Bytes("data")}));
  EXPECT_EQ(finished_count, 0);
  release.set_value();
  EXPECT_TRUE(run_until(*loop_, [&] { return finished_count == 100; }));
}

TEST_F(SystemLoopTest, DestructionFinishesWritesAndReleasesPendingTasks) {
  const std::shared_ptr<File> file = open_file({.create = true});
  loop_->write_file(file, 0, {Bytes("data")}, [](const Status&) { ADD_FAILURE(); });
  loop_->post([listener = std::shared_ptr(
                   get_value(loop_->get_network().listen("127.0.0.1:0", {})))] { ADD_FAILURE(); });
  loop_.reset();
  EXPECT_EQ(get_value(file->get_size()), 4);
  EXPECT_EQ(file.use_count(), 1);
}

TEST_F(SystemLoopTest, AcceptResumesAfterDescriptorsRunOut) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer needs free descriptors for its type checks";
#endif
  size_t accepted_count = 0;
  const auto listener =
      get_value(loop_->get_network().listen("127.0.0.1:0", [&](auto) { ++accepted_count; }));
  const auto connection = loop_->get_network().connect(listener->get_address());
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit exhausted{static_cast<rlim_t>(FileDescriptor(::dup(0)).get()), original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  run_for(*loop_, 50ms);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original), 0);
  EXPECT_EQ(accepted_count, 0);
  EXPECT_TRUE(run_until(*loop_, [&] { return accepted_count == 1; }));
}

}  // namespace
}  // namespace walwitness

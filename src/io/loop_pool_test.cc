#include "io/loop_pool.h"

#include <sys/resource.h>

#include <future>

#include "io/connection_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class LoopPoolTest : public testing::Test {
 protected:
  static constexpr size_t kLoopCount = 4;

  explicit LoopPoolTest(Duration wake_interval = {}) : pool_("test", [] {}, wake_interval) {}

  void SetUp() override {
    for (auto& loop : loops_) {
      loop = get_value(create_system_loop());
      get_value(pool_.add_loop(*loop));
    }
    pool_.start();
  }
  void TearDown() override { pool_.stop(); }

  template <typename Function>
  static auto call_on(EventLoop& loop, Function function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto result = task->get_future();
    loop.post([task] { (*task)(); });
    return result.get();
  }

  static bool wait_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(1ms);
    }
    return true;
  }

  void keep_busy(EventLoop& loop) {
    std::this_thread::sleep_for(1ms);
    if (is_busy_) loop.post([this, &loop] { keep_busy(loop); });
  }

  /// Calls `step` until each loop has its own thread, and then ends the load.
  bool saturate_threads(const Task& step = [] {}) {
    is_busy_ = true;
    for (auto& loop : loops_) loop->post([this, &loop] { keep_busy(*loop); });
    const bool is_split = wait_until([&] {
      step();
      return pool_.count_active_threads() == kLoopCount;
    });
    is_busy_ = false;
    return is_split;
  }

  LoopPool pool_;
  std::array<std::unique_ptr<SystemLoop>, kLoopCount> loops_;
  std::atomic<bool> is_busy_ = false;
};

TEST_F(LoopPoolTest, ThreadCountFollowsLoadWhileTasksStayInOrder) {
  std::array<uint64_t, kLoopCount> run_counts{};
  uint64_t post_count = 0;
  const Task post_tasks = [&] {
    for (size_t index = 0; index < kLoopCount; ++index) {
      loops_[index]->post([&, index, post_count] { EXPECT_EQ(run_counts[index]++, post_count); });
    }
    ++post_count;
  };
  EXPECT_EQ(pool_.count_active_threads(), 1);
  EXPECT_TRUE(saturate_threads(post_tasks));
  EXPECT_TRUE(wait_until([&] {
    post_tasks();
    return pool_.count_active_threads() == 1;
  }));
  for (size_t index = 0; index < kLoopCount; ++index) {
    EXPECT_EQ(call_on(*loops_[index], [&] { return run_counts[index]; }), post_count);
  }
}

TEST_F(LoopPoolTest, BurstOfPostsWakesEverySleepingThread) {
  ASSERT_TRUE(saturate_threads());
  for (int round = 0; round < 1000; ++round) {
    std::vector<std::future<void>> completions;
    for (auto& loop : loops_) {
      const auto promise = std::make_shared<std::promise<void>>();
      completions.push_back(promise->get_future());
      loop->post([promise] { promise->set_value(); });
    }
    for (const auto& completion : completions) {
      ASSERT_EQ(completion.wait_for(60s), std::future_status::ready) << round;
    }
  }
}

class LoopPoolWakeIntervalTest : public LoopPoolTest {
 protected:
  static constexpr Duration kWakeInterval = 50ms;
  LoopPoolWakeIntervalTest() : LoopPoolTest(kWakeInterval) {}
};

TEST_F(LoopPoolWakeIntervalTest, FrequentTasksWaitForTheIntervalAndRunAfterAnIdlePeriod) {
  for (int burst = 0; burst < 2; ++burst) {
    const auto start_time = std::chrono::steady_clock::now();
    for (size_t index = 0; index < 8; ++index) {
      EXPECT_EQ(call_on(*loops_[index % kLoopCount], [index] { return index; }), index);
      std::this_thread::sleep_for(2ms);
    }
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, kWakeInterval);
    std::this_thread::sleep_for(3 * kWakeInterval);
  }
}

/// A connection from the first loop to the last.
class LoopPoolSocketTest : public LoopPoolTest {
 protected:
  void SetUp() override {
    LoopPoolTest::SetUp();
    const std::string address = call_on(get_server_loop(), [this] {
      listener_ = get_value(get_server_loop().get_network().listen(
          "127.0.0.1:0", [this](auto connection) { server_.attach(std::move(connection)); }));
      return listener_->get_address();
    });
    call_on(*loops_[0], [&] { client_.attach(loops_[0]->get_network().connect(address)); });
    send_text("a");
    ASSERT_TRUE(wait_until([&] { return get_received_text() == "a"; }));
  }

  EventLoop& get_server_loop() { return *loops_.back(); }
  void send_text(const std::string& text) {
    call_on(*loops_[0], [&] {
      client_.connection->send_copy(text);
      client_.connection->flush();
    });
  }
  std::string get_received_text() {
    return call_on(get_server_loop(), [this] { return server_.received; });
  }

  std::unique_ptr<Listener> listener_;
  Endpoint client_;
  Endpoint server_;
};

TEST_F(LoopPoolSocketTest, ConnectionDeliversEveryByteWhileLoopsChangeThreads) {
  std::string expected_text = "a";
  ASSERT_TRUE(saturate_threads([&] {
    const std::string text = std::to_string(expected_text.size());
    expected_text += text;
    send_text(text);
  }));
  EXPECT_TRUE(wait_until([&] { return get_received_text() == expected_text; }));
}

TEST_F(LoopPoolSocketTest, ConnectionDeliversBytesWhileTheDescriptorLimitIsZero) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer needs free descriptors for its type checks";
#endif
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit exhausted{0, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  send_text("b");
  EXPECT_TRUE(wait_until([&] { return get_received_text() == "ab"; }));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original), 0);
}

TEST_F(LoopPoolTest, TimersOfEveryLoopWakeTheirThread) {
  std::atomic<size_t> expiry_count = 0;
  std::array<std::unique_ptr<Timer>, kLoopCount> timers;
  for (size_t index = 0; index < kLoopCount; ++index) {
    call_on(*loops_[index], [&] {
      timers[index] = loops_[index]->create_timer([&] { ++expiry_count; });
      timers[index]->start(10ms * (index + 1));
    });
  }
  EXPECT_TRUE(wait_until([&] { return expiry_count == kLoopCount; }));
  pool_.stop();
}

}  // namespace
}  // namespace walwitness

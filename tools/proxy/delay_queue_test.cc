#include "tools/proxy/delay_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <string>

#include "tools/proxy/link_shaper.h"

namespace walwitness::proxy {
namespace {

using namespace std::chrono_literals;

constexpr Clock::time_point kStartTime(1h);

TEST(DelayQueueTest, EarlierDueTimeDoesNotOvertakeEarlierBytes) {
  BlockPool pool;
  DelayQueue queue(pool);
  for (const auto delay : {5ms, 1ms, 9ms}) {
    queue.reserve_bytes();
    queue.commit_bytes(10, kStartTime + delay);
  }

  EXPECT_EQ(queue.get_due_bytes(kStartTime + 4ms).size(), 0);
  EXPECT_EQ(queue.get_due_bytes(kStartTime + 5ms).size(), 20);
  queue.consume_bytes(20);
  EXPECT_EQ(queue.get_next_due_time(), kStartTime + 9ms);
}

TEST(DelayQueueTest, PreservesBytesAcrossRandomReadsAndWrites) {
  std::mt19937 random(1);
  BlockPool pool;
  DelayQueue queue(pool);
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  for (int step = 0; step < 2000; ++step) {
    const size_t limit = random() % 3 == 0 ? random() % 3 : random() % 100'000;
    if (random() % 2 == 0) {
      const std::span<char> space = queue.reserve_bytes();
      const std::span<char> filled = space.first(std::min(limit, space.size()));
      for (char& byte : filled) byte = static_cast<char>(written_bytes++ % 127);
      queue.commit_bytes(filled.size(), kStartTime);
    } else {
      const std::span<const char> due = queue.get_due_bytes(kStartTime);
      ASSERT_EQ(due.empty(), read_bytes == written_bytes);
      const std::span<const char> consumed = due.first(std::min(limit, due.size()));
      for (const char byte : consumed) ASSERT_EQ(byte, read_bytes++ % 127);
      queue.consume_bytes(consumed.size());
    }
    ASSERT_EQ(queue.get_queued_bytes(), written_bytes - read_bytes);
  }
}

TEST(LinkShaperTest, SerializesChunksAtTheBandwidthAndAddsTheDelay) {
  LinkShaper shaper({.delay_ns = 15'000'000, .bytes_per_second = 1'000'000});

  EXPECT_EQ(shaper.schedule_arrival(1000, kStartTime), kStartTime + 16ms);
  EXPECT_EQ(shaper.schedule_arrival(2000, kStartTime), kStartTime + 18ms);
  EXPECT_EQ(shaper.schedule_arrival(1000, kStartTime + 1s), kStartTime + 1016ms);
}

TEST(LinkShaperTest, JitterCoversItsRangeAndStaysWithinIt) {
  LinkShaper shaper({.delay_ns = 1'000'000, .jitter_ns = 4'000'000});
  std::vector<Clock::time_point> arrival_times(1000);
  for (auto& time : arrival_times) time = shaper.schedule_arrival(1, kStartTime);

  const auto [earliest, latest] = std::ranges::minmax(arrival_times);
  EXPECT_TRUE(earliest >= kStartTime + 1ms && earliest < kStartTime + 2ms);
  EXPECT_TRUE(latest > kStartTime + 4ms && latest <= kStartTime + 5ms);
}

}  // namespace
}  // namespace walwitness::proxy

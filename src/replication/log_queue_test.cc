#include "replication/log_queue.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "tests/environment/world.h"
#include "walwitness/log_store.h"

namespace walwitness {
namespace {

TEST(LogQueueTest, AgreesWithAStringUnderRandomOperations) {
  simulation::Random random(1);
  const auto draw_below = [&](uint64_t limit) { return random.generate() % limit; };
  Bytes source(random.draw_bytes(kMiB));
  LogQueue queue;
  std::string log;
  Lsn start_lsn;
  for (int step = 0; step < 20000; ++step) {
    const Lsn lsn{log.size() + 5 - draw_below(std::min<size_t>(log.size(), 60) + 6)};
    if (const uint64_t operation = draw_below(10); operation == 0) {
      queue.release(lsn);
      start_lsn = std::clamp(lsn, start_lsn, Lsn{log.size()});
    } else if (operation == 1) {
      queue.truncate(lsn);
      log.resize(std::min(log.size(), lsn.value));
      start_lsn = std::min(start_lsn, lsn);
    } else {
      // Adjacent slices merge, and a skipped byte prevents that.
      const Bytes part = source.slice(0, draw_below(20));
      source.remove_prefix(part.size() + draw_below(2));
      queue.append(part);
      log += part.view();
    }
    ASSERT_EQ(queue.get_start_lsn(), start_lsn);
    ASSERT_EQ(queue.get_end_lsn(), Lsn{log.size()});
    const Lsn begin_lsn = start_lsn + draw_below(queue.get_size() + 1);
    const size_t size = draw_below(queue.get_end_lsn() - begin_lsn + 1);
    std::vector<Bytes> slices;
    queue.collect_slices(begin_lsn, begin_lsn + size, slices);
    std::string collected;
    for (const Bytes& slice : slices) collected += slice.view();
    ASSERT_EQ(collected, log.substr(begin_lsn.value, size));
    if (size == 0) continue;
    ASSERT_EQ(queue.get_slice(begin_lsn, size).view(), slices.front().view());
  }
}

class MemoryLogStoreTest : public testing::Test {
 protected:
  /// Calls `overtake` between the start and the completion of the read.
  Result<Bytes> read_log(Lsn begin_lsn, const Task& overtake = [] {}) {
    std::optional<Result<Bytes>> result;
    store_->read(begin_lsn, 100, [&](Result<Bytes> data) { result = data; });
    overtake();
    CHECK(!result && world_.run_until([&] { return result.has_value(); }), "the read is not async");
    return *result;
  }

  simulation::World world_;
  std::unique_ptr<LogStore> store_ =
      create_memory_log_store(world_.add_machine("host").start_process().get_loop());
};

TEST_F(MemoryLogStoreTest, LimitsCommitAndReleaseToTheRecordEnd) {
  int flush_count = 0;
  store_->set_handlers({.on_flushed = [&] { ++flush_count; }});
  store_->reset(Lsn{10});
  store_->append(Bytes("abcdef"), {.record_end_lsn = Lsn{14}, .commit_lsn = Lsn{16}});
  EXPECT_EQ(flush_count, 0);
  EXPECT_EQ(store_->get_positions().commit_lsn, Lsn{14});
  store_->release(Lsn{16});
  EXPECT_EQ(get_value(read_log(Lsn{14})).view(), "ef");
  EXPECT_EQ(get_error_code(read_log(Lsn{13})), ErrorCode::kLogNotRetained);
  EXPECT_EQ(get_error_code(read_log(Lsn{16})), ErrorCode::kLogNotRetained);
  EXPECT_EQ(flush_count, 1);
}

TEST_F(MemoryLogStoreTest, FailsReadThatATruncationOvertakes) {
  store_->append(Bytes("old"), {});
  const Result<Bytes> data = read_log(Lsn{}, [&] {
    store_->truncate(Lsn{});
    store_->append(Bytes("new"), {});
  });
  EXPECT_EQ(get_error_code(data), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace walwitness

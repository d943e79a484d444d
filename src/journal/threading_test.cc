#include <atomic>
#include <thread>

#include "io/loop_testing.h"
#include "journal/journal_testing.h"

namespace walwitness::journal {
namespace {

/// Appends, reads back and releases one log on its own loop, until it has `kEndLsn` bytes.
class LogDriver {
 public:
  static constexpr Lsn kEndLsn{3 * kMiB};

  LogDriver(Journal& journal, EventLoop& loop, uint64_t id, std::atomic<int>& finished_count)
      : id_(id),
        random_(id),
        log_(journal.open_log(loop, LogId{id})),
        finished_count_(finished_count) {
    log_->set_handlers({.on_flushed = [this] { append_records(); }});
    append_records();
    read_next();
  }

 private:
  void append_records() {
    const LogPositions& positions = log_->get_positions();
    const uint64_t window_bytes = random_.draw_element({2000, 20'000, 200'000});
    while (positions.write_lsn < kEndLsn &&
           positions.write_lsn - positions.flush_lsn < window_bytes) {
      append_record(*log_, id_,
                    std::min(random_.draw_between(1, 9000), kEndLsn - positions.write_lsn));
    }
    if (random_.draw_bool(0.05)) log_->put_metadata(std::to_string(id_));
  }

  void read_next() {
    if (read_lsn_ == kEndLsn) return void(++finished_count_);
    if (read_lsn_ == log_->get_positions().flush_lsn) {
      return log_->flush([this](const Status&) { read_next(); });
    }
    log_->read(read_lsn_, 100'000, [this](const Result<Bytes>& data) {
      ASSERT_TRUE(data && data->view() == generate_bytes(id_, read_lsn_, data->size()));
      read_lsn_ += data->size();
      if (id_ != 0) log_->release(read_lsn_);
      read_next();
    });
  }

  uint64_t id_;
  simulation::Random random_;
  std::unique_ptr<LogStore> log_;
  std::atomic<int>& finished_count_;
  Lsn read_lsn_;
};

TEST(ThreadingTest, ServesLogsOnSeveralThreadsAndRecoversThem) {
  constexpr int kShardCount = 3;
  constexpr int kLogCount = 12;
  const TemporaryDirectory directory;
  const JournalOptions options{.directory = directory.get_path("journal"),
                               .capacity_bytes = 64 * kMiB,
                               .spare_bytes = 4 * kMiB,
                               .uses_huge_pages = true,
                               .compaction_delay = {}};
  std::unique_ptr<SystemLoop> loop = get_value(create_system_loop());
  const std::unique_ptr<SystemLoop> writer_loop =
      get_value(create_system_loop({.blocks_on_writes = true}));
  std::thread writer_thread([&] { writer_loop->run(); });
  JournalOptions writer_options = options;
  writer_options.writer_loop = writer_loop.get();
  std::unique_ptr<Journal> journal = get_value(open_journal(*loop, writer_options));
  std::atomic<int> finished_count = 0;
  std::atomic<int> stopped_count = 0;
  std::vector<std::thread> threads;
  threads.reserve(kShardCount);
  for (int shard = 0; shard < kShardCount; ++shard) {
    threads.emplace_back([&, shard] {
      const std::unique_ptr<SystemLoop> shard_loop = get_value(create_system_loop());
      std::deque<LogDriver> drivers;
      for (int id = shard; id < kLogCount; id += kShardCount) {
        drivers.emplace_back(*journal, *shard_loop, id, finished_count);
      }
      EXPECT_TRUE(run_until(*shard_loop, [&] {
        EXPECT_LE(journal->get_space().disk_bytes, options.capacity_bytes);
        return finished_count == kLogCount;
      }));
      ++stopped_count;
    });
  }
  EXPECT_TRUE(
      run_until(*loop, [&] { return stopped_count == kShardCount; }, std::chrono::minutes(2)));
  for (std::thread& thread : threads) thread.join();
  writer_loop->stop();
  writer_thread.join();
  EXPECT_EQ(journal->get_statistics().appended_bytes, kLogCount * LogDriver::kEndLsn.value);

  journal.reset();
  loop = get_value(create_system_loop());
  journal = get_value(open_journal(*loop, options));
  const std::unique_ptr<LogStore> log = journal->open_log(*loop, LogId{0});
  for (Lsn lsn; lsn < LogDriver::kEndLsn;) {
    const Bytes data = get_value(wait_for_result<Bytes>(
        *loop, [&](Callback<Bytes> on_done) { log->read(lsn, kMiB, on_done); }));
    ASSERT_TRUE(data.view() == generate_bytes(0, lsn, data.size()));
    lsn += data.size();
  }
}

}  // namespace
}  // namespace walwitness::journal

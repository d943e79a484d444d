#include "client/log_applier.h"

#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness {
namespace {

constexpr size_t kRecordBytes = 1000;
constexpr size_t kRecordCount = 3000;

class LogApplierTest : public testing::Test {
 protected:
  LogApplierTest() {
    const std::string payload(kRecordBytes - sizeof(RecordHeader), 'x');
    for (size_t offset = 0; offset < records_.size(); offset += kRecordBytes) {
      encode_log_record(Lsn{offset}, payload, Compression::kNone, &records_[offset]);
    }
  }

  /// Applies a store that has `content`, and whose reads fail from `damage_offset`.
  void apply_until_failure(const std::string& content, size_t damage_offset) {
    const Lsn end_lsn{content.size()};
    memory_->append(Bytes(std::string(content)), {});
    store_.emplace(*memory_, 0, LogStore::Handlers{});
    memory_->truncate(Lsn{damage_offset});
    memory_->append({}, {.record_end_lsn = end_lsn});
    applier_.emplace(
        loop_, *store_, Lsn{},
        LogApplier::Handlers{.on_record = [this](Lsn, std::string_view) { ++applied_count_; },
                             .on_progress = [] {},
                             .on_failed = [this](const Error&) { has_failed_ = true; }});
    applier_->advance_commit_lsn(end_lsn);
    ASSERT_TRUE(world_.run_until([&] { return has_failed_; }));
  }

  void expect_complete_replay_after_resume() {
    LogQueue rest(applier_->get_missing_lsn());
    rest.append(Bytes(records_.substr(rest.get_start_lsn().value)));
    applier_->resume(std::move(rest));
    EXPECT_TRUE(world_.run_until([&] { return applied_count_ == kRecordCount; }));
  }

  simulation::World world_{1};
  EventLoop& loop_ = world_.add_machine("node").start_process().get_loop();
  std::string records_ = std::string(kRecordCount * kRecordBytes, 0);
  std::unique_ptr<LogStore> memory_ = create_memory_log_store(loop_);
  std::optional<CachedLogStore> store_;
  std::optional<LogApplier> applier_;
  size_t applied_count_ = 0;
  bool has_failed_ = false;
};

TEST_F(LogApplierTest, DeliversEveryRecordBeforeAFailedRead) {
  apply_until_failure(records_, 2000 * kRecordBytes + 10);
  EXPECT_EQ(applied_count_, 2000);
  expect_complete_replay_after_resume();
}

TEST_F(LogApplierTest, ResumesAtTheStartOfAnInvalidRecord) {
  std::string content = records_;
  content[2000 * kRecordBytes + 10] ^= 1;
  apply_until_failure(content, content.size());
  EXPECT_EQ(applier_->get_missing_lsn(), Lsn{2000 * kRecordBytes});
  expect_complete_replay_after_resume();
}

}  // namespace
}  // namespace walwitness

#include "client/node_log.h"

#include <gtest/gtest.h>

#include "base/logging.h"
#include "base/result_testing.h"
#include "journal/format.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

class NodeLogTest : public testing::Test {
 protected:
  NodeLogTest() { set_log_level(LogLevel::kOff); }

  void open_log() {
    process_ = &machine_.start_process();
    log_ = &process_->own(get_value(NodeLog::open(
        process_->get_loop(),
        {.stream = "stream", .data_directory = "/data", .log_capacity_bytes = 8 * kMiB},
        {.on_flushed = [] {}, .on_failed = [](const Error& error) { FAIL() << error.message; }})));
  }

  void flush_log() {
    bool is_durable = false;
    log_->get_store().flush([&](const Status& status) { is_durable = status.has_value(); });
    ASSERT_TRUE(world_.run_until([&] { return is_durable; }, kTimeout));
  }

  /// Appends one record, each byte of which is the number of the active term.
  void append_record() {
    const std::string record(kRecordBytes, static_cast<char>(log_->get_active_term().value));
    log_->get_store().append(Bytes(record),
                             {.record_end_lsn = log_->get_positions().write_lsn + kRecordBytes});
    flush_log();
  }

  void expect_records_of_own_history() {
    for (Lsn lsn; lsn < log_->get_positions().flush_lsn; lsn = lsn + kRecordBytes) {
      std::optional<Result<Bytes>> data;
      log_->get_store().read(lsn, 1, [&](Result<Bytes> result) { data = std::move(result); });
      ASSERT_TRUE(world_.run_until([&] { return data.has_value(); }, kTimeout));
      if (!*data) continue;
      EXPECT_EQ((*data)->view()[0],
                get_log_position(log_->get_metadata().history, lsn + 1).term.value);
    }
  }

  static constexpr size_t kRecordBytes = 100;
  static constexpr Duration kTimeout = std::chrono::seconds(60);

  simulation::World world_;
  simulation::Machine& machine_ = world_.add_machine("database");
  simulation::Process* process_ = nullptr;
  NodeLog* log_ = nullptr;
};

TEST_F(NodeLogTest, CorruptBatchNeverLeavesRecordsUnderAnotherHistory) {
  open_log();
  History history;
  for (const Timeline timeline :
       {Timeline{Term{1}, Lsn{0}}, {Term{2}, Lsn{200}}, {Term{3}, Lsn{100}}}) {
    history = extend_history(history, timeline);
    // Gives the truncation a batch of its own.
    log_->get_store().truncate(timeline.start_lsn);
    flush_log();
    log_->adopt_history(history);
    flush_log();
    for (int index = 0; index < 3; ++index) append_record();
  }
  process_->crash();

  simulation::Disk& disk = machine_.get_disk();
  const simulation::DiskImage image = disk.copy_image();
  const std::string path = journal::get_segment_path("/data/log", 0);
  const std::string content(disk.read_file(path));
  std::set<Term> recovered_terms;
  for (size_t offset = 0; content.substr(offset + 4, 4) == "BTCH"; offset += journal::kBlockBytes) {
    SCOPED_TRACE(offset);
    disk.restore_image(image);
    disk.flip_bit(path, offset);
    open_log();
    expect_records_of_own_history();
    recovered_terms.insert(log_->get_active_term());
    process_->crash();
  }
  EXPECT_EQ(recovered_terms, (std::set{Term{}, Term{1}, Term{2}, Term{3}}));
}

}  // namespace
}  // namespace walwitness

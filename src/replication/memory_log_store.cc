#include "base/check.h"
#include "replication/log_queue.h"
#include "walwitness/lifetime.h"
#include "walwitness/log_store.h"

namespace walwitness {
namespace {

class MemoryLogStore final : public LogStore {
 public:
  explicit MemoryLogStore(EventLoop& loop) : loop_(loop) {}

  void set_handlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  const LogPositions& get_positions() const override { return positions_; }

  void append(Bytes data, AppendMarks marks) override {
    queue_.append(std::move(data));
    positions_.flush_lsn = positions_.write_lsn = queue_.get_end_lsn();
    positions_.record_end_lsn = std::max(positions_.record_end_lsn, marks.record_end_lsn);
    positions_.commit_lsn =
        std::min(std::max(positions_.commit_lsn, marks.commit_lsn), positions_.record_end_lsn);
    if (std::exchange(is_notification_pending_, true)) return;
    loop_.defer(lifetime_.guard([this] {
      is_notification_pending_ = false;
      if (const auto on_flushed = handlers_.on_flushed) on_flushed();
    }));
  }

  void truncate(Lsn end_lsn) override {
    ++truncation_count_;
    queue_.truncate(end_lsn);
    positions_.record_end_lsn = positions_.flush_lsn = positions_.write_lsn = end_lsn;
    positions_.commit_lsn = std::min(positions_.commit_lsn, end_lsn);
  }

  void reset(Lsn start_lsn) override {
    ++truncation_count_;
    queue_ = LogQueue(start_lsn);
    positions_ = {start_lsn, start_lsn, start_lsn, start_lsn, Lsn{}};
  }

  void release(Lsn start_lsn) override {
    queue_.release(std::min(start_lsn, positions_.record_end_lsn));
    positions_.start_lsn = queue_.get_start_lsn();
  }

  void put_metadata(std::string metadata) override { metadata_ = std::move(metadata); }
  const std::string& get_metadata() const override { return metadata_; }

  void flush(Callback<void> on_done) override {
    loop_.defer(lifetime_.guard([on_done = std::move(on_done)] { on_done({}); }));
  }

  void read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) override {
    loop_.defer(lifetime_.guard([this, begin_lsn, max_bytes, truncation_count = truncation_count_,
                                 on_done = std::move(on_done)] {
      if (truncation_count != truncation_count_) {
        return on_done(make_error(ErrorCode::kUnavailable,
                                  "the log was truncated during a read at lsn={}", begin_lsn));
      }
      if (begin_lsn < positions_.start_lsn || begin_lsn >= positions_.flush_lsn) {
        return on_done(make_error(ErrorCode::kLogNotRetained, "lsn={} is outside [{}, {})",
                                  begin_lsn, positions_.start_lsn, positions_.flush_lsn));
      }
      on_done(queue_.get_slice(begin_lsn, max_bytes));
    }));
  }

 private:
  EventLoop& loop_;
  Handlers handlers_;
  LogQueue queue_;
  LogPositions positions_;
  std::string metadata_;
  uint64_t truncation_count_ = 0;
  bool is_notification_pending_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<LogStore> create_memory_log_store(EventLoop& loop) {
  return std::make_unique<MemoryLogStore>(loop);
}

}  // namespace walwitness

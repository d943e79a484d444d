#pragma once

#include <string>

#include "witness/offload/read_pacer.h"
#include "witness/stream/stream_context.h"

namespace walwitness {

class LogForwarder;

/// The witness's side of a StreamReader. Takes recent log from memory, and reads older log from
/// disk one part ahead. At a gap it waits for the backfill, or for its slot to break.
class LogCursor final : public StreamReader {
 public:
  LogCursor(LogForwarder& forwarder, StreamContext context, const ReaderRequest& request);
  ~LogCursor() override;

  void set_handlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  Lsn get_next_lsn() const override { return next_lsn_; }
  size_t take_log(size_t max_bytes, std::vector<Bytes>& parts) override;
  void report_flush_lsn(Lsn flush_lsn) override;
  void report_replay_lsn(Lsn replay_lsn) override {
    if (resume_lsn_ == Lsn{}) resume_lsn_ = replay_lsn;
    replay_lsn_ = replay_lsn;
  }
  void report_sent_bytes(uint64_t byte_count) override;

  /// Empty for a reader without a slot.
  const std::string& get_replica() const { return replica_; }
  Lsn get_replay_lsn() const { return replay_lsn_; }
  Lsn get_resume_lsn() const { return resume_lsn_; }
  /// Both may destroy this object.
  void notify_if_readable();
  void close(const Error& error);
  /// Ends all use of the forwarder, without notifying anyone.
  void detach();

 private:
  bool is_in_memory() const;
  void start_read();
  /// Returns true if the next read must wait for pacing_timer_.
  bool delay_read();

  LogForwarder* forwarder_;
  StreamContext context_;
  std::string replica_;
  Handlers handlers_;
  Lsn next_lsn_;
  Lsn replay_lsn_;
  Lsn resume_lsn_;
  /// Bytes from next_lsn_ that were read from disk.
  Bytes prefetched_;
  bool is_reading_ = false;
  /// Exists from a read of offloaded log until the reader has caught up.
  std::optional<ReadPacer> pacer_;
  std::unique_ptr<Timer> pacing_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness

#pragma once

#include <atomic>
#include <deque>

#include "tools/bench/load_generator.h"
#include "tools/bench/payload.h"
#include "walwitness/log_writer.h"

namespace walwitness::bench {

/// Overwrites the start of each payload.
struct RecordStamp {
  uint64_t record_index = 0;
  TimePoint append_time;
};
static_assert(sizeof(RecordStamp) == kMinRecordSize);

/// What a primary and its replicas, which run on different threads, share.
struct alignas(64) SyntheticStream {
  Configuration configuration;
  StreamLoad load;
  const PayloadPool* payloads = nullptr;
  std::atomic<uint64_t> committed_count = 0;
  std::atomic<uint64_t> committed_bytes = 0;
};

/// A primary without a local disk, which commits generated records through a LogWriter.
class SyntheticPrimary {
 public:
  SyntheticPrimary(EventLoop& loop, SyntheticStream& stream, Compression compression);

  /// Commits about `byte_count` bytes as fast as possible, unmeasured. Precedes start_load.
  void start_preload(uint64_t byte_count);
  bool is_preloaded() const { return error_ || pending_.empty(); }
  void start_load(StreamMeter& meter);
  bool is_finished() const { return error_ || generator_->is_finished(); }
  /// Fails the outstanding commits and disconnects.
  void finish();

  const std::optional<Error>& get_error() const { return error_; }
  uint64_t get_committed_payload_bytes() const { return committed_payload_bytes_; }

 private:
  struct PendingCommit {
    Lsn end_lsn;
    TimePoint scheduled_time;
    uint64_t byte_count = 0;
  };

  bool try_append(TimePoint scheduled_time);
  void continue_preload();
  void handle_commit(Lsn commit_lsn);

  EventLoop& loop_;
  SyntheticStream& stream_;
  PayloadSequence payloads_;
  std::unique_ptr<LogStore> log_;
  std::unique_ptr<LogWriter> writer_;
  StreamMeter* meter_ = nullptr;
  std::optional<LoadGenerator> generator_;
  std::deque<PendingCommit> pending_;
  uint64_t appended_count_ = 0;
  uint64_t remaining_preload_bytes_ = 0;
  uint64_t committed_payload_bytes_ = 0;
  std::optional<Error> error_;
};

}  // namespace walwitness::bench

#pragma once

#include <deque>

#include "tools/bench/load_generator.h"
#include "tools/bench/synthetic_stream.h"

namespace walwitness::bench {

/// A primary without a local disk, which offers commits and records their outcomes. A subclass
/// produces and sends the log.
class SyntheticPrimary {
 public:
  SyntheticPrimary(EventLoop& loop, SyntheticStream& stream) : loop_(loop), stream_(stream) {}
  virtual ~SyntheticPrimary() = default;

  /// Called once the stream exists on the log host.
  virtual void connect() {}
  /// Commits about `byte_count` bytes as fast as possible, unmeasured. Precedes start_load.
  void start_preload(uint64_t byte_count);
  bool is_preloaded() const { return error_ || pending_.empty(); }
  void start_load(StreamMeter& meter);
  bool is_finished() const { return error_ || generator_->is_finished(); }
  /// Fails the outstanding commits and disconnects.
  void finish();

  const std::optional<Error>& get_error() const { return error_; }
  uint64_t get_committed_payload_bytes() const { return committed_payload_bytes_; }

 protected:
  struct AppendedCommit {
    uint64_t end_offset = 0;
    uint64_t payload_bytes = 0;
  };

  /// Returns nullopt if the log cannot take a commit now.
  virtual std::optional<AppendedCommit> append_commit() = 0;
  virtual void disconnect() = 0;
  /// Completes the commits that end at or before `end_offset`.
  void acknowledge_commits(uint64_t end_offset);
  /// The log up to `end_offset` is sent at `time`. Without this call, a commit is sent when it is
  /// appended.
  void record_send(uint64_t end_offset, TimePoint time);
  void record_error(const Error& error) { error_ = error; }
  /// Returns nullptr before start_load.
  LoadGenerator* find_generator() { return generator_ ? &*generator_ : nullptr; }
  EventLoop& get_loop() const { return loop_; }
  SyntheticStream& get_stream() const { return stream_; }

 private:
  struct PendingCommit : AppendedCommit {
    TimePoint scheduled_time;
  };

  bool try_append(TimePoint scheduled_time);
  void continue_preload();
  void trace_commit(const PendingCommit& commit);

  EventLoop& loop_;
  SyntheticStream& stream_;
  StreamMeter* meter_ = nullptr;
  std::optional<LoadGenerator> generator_;
  std::deque<PendingCommit> pending_;
  uint64_t untraced_count_ = 0;
  /// The first entry of SyntheticStream::traced_commits that is not complete.
  size_t traced_index_ = 0;
  /// The first one that record_send has not seen.
  size_t unsent_index_ = 0;
  uint64_t sent_offset_ = 0;
  uint64_t remaining_preload_bytes_ = 0;
  uint64_t committed_payload_bytes_ = 0;
  std::optional<Error> error_;
};

/// A primary whose log is a plain byte sequence. It sends at once if no log is in flight, and
/// otherwise at most once per interval, as the client library does.
class PacedPrimary : public SyntheticPrimary {
 public:
  static constexpr Duration kDefaultSendInterval = std::chrono::microseconds(150);

  PacedPrimary(EventLoop& loop, SyntheticStream& stream, Duration send_interval);

 protected:
  /// Extends the log by a commit of about `payload_bytes`, and returns the log's end offset.
  virtual uint64_t extend_log(uint64_t payload_bytes) = 0;
  /// Sends the log that was added since the last call.
  virtual void send_log() = 0;

 private:
  std::optional<AppendedCommit> append_commit() final;
  void handle_send_timer();
  void flush_log();

  const Duration send_interval_;
  PayloadSequence payloads_;
  std::unique_ptr<Timer> send_timer_;
  TimePoint next_send_time_;
  bool is_send_scheduled_ = false;
  uint64_t appended_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace walwitness::bench

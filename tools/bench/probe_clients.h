#pragma once

#include <atomic>

#include "tools/bench/load_generator.h"
#include "tools/bench/payload.h"
#include "tools/bench/send_times.h"

/// The peers of a ProbeServer. A stream's log is the bare bytes of a PayloadSequence.
namespace walwitness::bench {

/// What a primary and its replicas, which run on different threads, share.
struct alignas(64) ProbeLog {
  uint32_t stream_index = 0;
  StreamLoad load;
  const PayloadPool* payloads = nullptr;
  std::atomic<uint64_t> committed_bytes = 0;
  SendTimes send_times;
};

class ProbePrimary {
 public:
  /// While log is in flight, the primary sends at most once per `send_interval`.
  ProbePrimary(EventLoop& loop, const std::string& address, ProbeLog& log, Duration send_interval);

  void start_load(StreamMeter& meter);
  bool is_finished() const { return generator_->is_finished(); }
  /// Fails the outstanding commits and disconnects.
  void finish();

 private:
  struct PendingCommit {
    TimePoint scheduled_time;
    uint64_t byte_count = 0;
  };

  bool try_append(TimePoint scheduled_time);
  void send_log();
  void receive_acknowledgements(std::string_view data);

  EventLoop& loop_;
  ProbeLog& log_;
  const Duration send_interval_;
  PayloadSequence payloads_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> send_timer_;
  StreamMeter* meter_ = nullptr;
  std::optional<LoadGenerator> generator_;
  std::deque<PendingCommit> pending_;
  std::string input_;
  TimePoint next_send_time_;
  uint64_t appended_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t committed_bytes_ = 0;
};

/// Compares what it receives with the payloads.
class ProbeReplica {
 public:
  ProbeReplica(EventLoop& loop, const std::string& address, const ProbeLog& log);

  bool is_finished() const { return received_bytes_ >= log_.committed_bytes; }
  bool has_wrong_bytes() const { return has_wrong_bytes_; }
  const Histogram& get_lags_ns() const { return lags_ns_; }

 private:
  void receive_log(std::string_view data);

  EventLoop& loop_;
  const ProbeLog& log_;
  std::unique_ptr<Connection> connection_;
  uint64_t received_bytes_ = 0;
  bool has_wrong_bytes_ = false;
  size_t next_sample_index_ = 0;
  Histogram lags_ns_;
};

}  // namespace walwitness::bench

#pragma once

#include <libpq-fe.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <random>
#include <stop_token>
#include <string>
#include <vector>

namespace walwitness::fleet {

/// The record that clients.py reads.
struct Acknowledgement {
  uint64_t row_id = 0;
  int64_t time_microseconds = 0;
  /// From the scheduled time.
  uint32_t latency_microseconds = 0;
  uint16_t stream_index = 0;
  uint16_t zone_index = 0;
};

/// Machines compare their times, so this is the time of day.
using Clock = std::chrono::system_clock;

/// The schedule of one stream's inserts, and its current primary. Thread-safe.
class StreamLoad {
 public:
  struct Primary {
    std::string conninfo;
    uint16_t zone_index = 0;
    bool operator==(const Primary&) const = default;
  };

  StreamLoad(uint16_t index, double rate) : index_(index), rate_(rate), random_engine_(index) {}

  uint16_t get_index() const { return index_; }
  Primary get_primary() const;
  void set_primary(Primary primary);
  /// Returns the time of the next insert. Those that are over 1 s overdue count as expired.
  Clock::time_point take_next_time();

  std::atomic<uint64_t> failed_count = 0;
  std::atomic<uint64_t> expired_count = 0;

 private:
  const uint16_t index_;
  const double rate_;
  mutable std::mutex mutex_;
  Primary primary_;
  Clock::time_point next_time_;
  std::mt19937_64 random_engine_;
};

/// Inserts rows with consecutive IDs over one connection to a stream's current primary.
class InsertWorker {
 public:
  InsertWorker(StreamLoad& stream, uint64_t first_row_id, std::stop_token stop_token);

  /// Runs until a stop is requested.
  std::vector<Acknowledgement> run_inserts();

 private:
  /// Returns false once the primary has changed, the run has ended or `deadline` has passed.
  bool wait_for_socket(int16_t events, Clock::time_point deadline = Clock::time_point::max());
  bool open_connection();
  /// Returns true only after ReadyForQuery without an error.
  bool insert_row(uint64_t row_id);

  StreamLoad& stream_;
  uint64_t next_row_id_;
  const std::stop_token stop_token_;
  std::string payload_;
  StreamLoad::Primary primary_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
};

}  // namespace walwitness::fleet

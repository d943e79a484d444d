#pragma once

#include "postgres/pq_connection.h"

namespace walwitness::postgres {

/// Finds a primary whose disk is full or hangs. Its WAL sender keeps answering, so only a write
/// shows that. The probe exports a snapshot, which creates a file and no WAL. It commits a message
/// too if WAL has stayed unflushed, because an open transaction alone also leaves it so.
class DiskProbe {
 public:
  /// Queues a probe on `connection`, unless the last one is recent. `flush_lsn` is the primary's.
  void start_probe(PqConnection& connection, Lsn flush_lsn, TimePoint now);
  /// Call while a probe could wait for the witness instead of the disk.
  void clear_failure() { failure_time_ = request_time_ = std::nullopt; }
  /// A statement that only reads can hang on the disk too, and then outlasts its statement_timeout.
  void record_request(TimePoint now) { request_time_ = request_time_.value_or(now); }
  void record_answer() { request_time_.reset(); }
  /// Returns an empty string unless every probe has failed or hung for a long time.
  std::string get_problem(TimePoint now) const;

 private:
  TimePoint probe_time_;
  /// The start of the first probe since the last one that passed.
  std::optional<TimePoint> failure_time_;
  std::string failure_;
  std::optional<TimePoint> request_time_;
  /// The primary had inserted WAL up to here at insert_time_.
  Lsn insert_lsn_;
  TimePoint insert_time_;
};

}  // namespace walwitness::postgres

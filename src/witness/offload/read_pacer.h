#pragma once

#include "witness/offload/offload_context.h"

namespace walwitness {

/// Limits the rate at which one replica takes offloaded log. No device paces those reads, and a
/// region that returns would otherwise use every core of the host. Performs no I/O.
class ReadPacer {
 public:
  ReadPacer(OffloadHost& host, TimePoint now, Lsn commit_lsn);

  /// Returns how long the next read must wait at least, which is 0 if it may start.
  Duration compute_delay(TimePoint now, Lsn commit_lsn);
  void record_read(uint64_t byte_count) { credit_bytes_ -= static_cast<double>(byte_count); }

 private:
  OffloadHost& host_;
  CounterShare reader_count_;
  const TimePoint start_time_;
  TimePoint time_;
  Lsn commit_lsn_;
  double credit_bytes_ = 0;
};

}  // namespace walwitness

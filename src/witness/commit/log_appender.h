#pragma once

#include <deque>
#include <memory>

#include "base/trace.h"
#include "witness/commit/latency_tracker.h"
#include "witness/stream/stream_context.h"

namespace walwitness {

class Acknowledger;

/// The witness's side of a StreamWriter: checks positions and records, and holds the credit.
class LogAppender final : public StreamWriter {
 public:
  LogAppender(Acknowledger& acknowledger, StreamContext context, Handlers handlers);
  ~LogAppender() override;

  Lsn get_write_lsn() const override { return write_lsn_; }
  WriterProgress get_progress() const override { return progress_; }
  Lsn get_cap_lsn() const override;
  Status append(Lsn begin_lsn, Bytes data) override;
  Status advance_commit_lsn(Lsn commit_lsn) override;
  void set_stall(PrimaryStall stall) override { stall_ = stall; }
  void record_round_trip(Duration round_trip) override { latencies_.record_round_trip(round_trip); }

  PrimaryStall get_stall() const { return stall_; }
  /// Returns the end of the last complete record that was appended.
  Lsn get_record_end_lsn() const { return record_end_lsn_; }
  /// See StreamStatus::acknowledge_delay.
  Duration get_acknowledge_delay() const;
  StreamLatency get_latency() const {
    return latencies_.get_latency(context_.shard.loop.get_time());
  }
  /// Returns true if either position rose.
  bool raise_progress(WriterProgress progress);
  /// Both may destroy this object.
  void notify_progress();
  void close(const Error& error);
  /// Ends all use of the acknowledger, without notifying anyone.
  void detach() { acknowledger_ = nullptr; }

 private:
  struct Arrival {
    Lsn record_end_lsn;
    TimePoint time;
  };

  void trace_position(TraceEvent event, uint64_t position, TimePoint time) const;

  Acknowledger* acknowledger_;
  StreamContext context_;
  Handlers handlers_;
  Lsn write_lsn_;
  Lsn record_end_lsn_;
  std::unique_ptr<RecordScanner> scanner_;
  WriterProgress progress_;
  PrimaryStall stall_ = PrimaryStall::kNone;
  /// Record boundaries that are not acknowledged yet.
  std::deque<Arrival> arrivals_;
  /// Of the oldest record that the last acknowledgement covered.
  Duration acknowledge_latency_{};
  TimePoint acknowledge_time_;
  LatencyTracker latencies_;
};

}  // namespace walwitness

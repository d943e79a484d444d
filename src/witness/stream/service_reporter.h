#pragma once

#include <map>

#include "witness/commit/acknowledger.h"
#include "witness/retention/lag_trend.h"

namespace walwitness {

/// Describes a served stream for its status.
class ServiceReporter {
 public:
  ServiceReporter(StreamContext context, const LogForwarder& forwarder, const SlotTracker& slots,
                  const StreamRetention& retention, const Acknowledger& acknowledger)
      : context_(context),
        slot_table_(context.metadata.slot_table),
        forwarder_(forwarder),
        slots_(slots),
        retention_(retention),
        acknowledger_(acknowledger),
        rates_{.time = context.shard.loop.get_time(), .commit_lsn = context.get_commit_lsn()} {}

  void sample_rates(TimePoint now);
  void fill_status(StreamStatus& status) const;

 private:
  /// Rates over the last second.
  struct RateSample {
    TimePoint time;
    Lsn commit_lsn;
    std::vector<Slot> slots;
    uint64_t ingest_bytes_per_second = 0;
    std::map<std::string, double> lag_bytes_per_second;
  };

  void sample_lags(TimePoint now);
  std::string describe_throttle() const;
  std::string describe_missing_protection() const;

  StreamContext context_;
  const SlotTable& slot_table_;
  const LogForwarder& forwarder_;
  const SlotTracker& slots_;
  const StreamRetention& retention_;
  const Acknowledger& acknowledger_;
  RateSample rates_;
  /// Of the active and connected replicas.
  std::map<std::string, LagTrend> lag_trends_;
};

}  // namespace walwitness

#pragma once

#include "protocol/status_messages.h"
#include "registry/schema.h"

namespace walwitness {

/// Keeps the leading controller's findings until they expire, so that a stream stops showing as
/// protected when no controller could repair it. Used only on the control loop.
class ReadinessStore {
 public:
  ReadinessStore(EventLoop& loop, Registry& registry);

  void store_report(const ReportReadiness& report);
  /// Sets status.readiness, unless the stream is retired.
  void fill_status(StreamStatus& status) const;

 private:
  struct Entry {
    StreamReadiness readiness;
    TimePoint expiry_time;
  };

  void handle_leader_change(const RegistryEntry& entry);

  EventLoop& loop_;
  /// By stream.
  std::map<std::string, Entry> entries_;
  TimePoint report_expiry_time_;
  std::unique_ptr<RegistryWatch> leader_watch_;
};

}  // namespace walwitness

#pragma once

#include "witness/retention/stream_retention.h"

namespace walwitness {

/// Serves the requests that read or change the state of a slot. Each may complete from inside the
/// call.
class SlotRequests {
 public:
  SlotRequests(StreamContext context, SlotTracker& slots, const StreamRetention& retention,
               LogForwarder& forwarder)
      : context_(context),
        slot_table_(context.metadata.slot_table),
        slots_(slots),
        retention_(retention),
        forwarder_(forwarder) {}

  void open_reader(const ReaderRequest& request, Callback<std::unique_ptr<StreamReader>> on_done);
  void begin_resync(const BeginResync& request, Callback<BeginResyncResponse> on_done);
  void prepare_removal(const std::string& replica, Callback<EmptyResponse> on_done);
  void report_table(Callback<GetSlotTableResponse> on_done);

 private:
  /// Fails if `slot` is active and no other replica could replace it.
  Status check_dispensable(const Slot& slot) const;
  void advance_slot_of_leading_replica(Slot& slot);
  Status move_slot_to_reader(const ReaderRequest& request);
  Status check_reader_range(const ReaderRequest& request) const;

  StreamContext context_;
  SlotTable& slot_table_;
  SlotTracker& slots_;
  const StreamRetention& retention_;
  LogForwarder& forwarder_;
  Lifetime lifetime_;
};

}  // namespace walwitness

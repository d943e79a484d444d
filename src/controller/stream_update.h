#pragma once

#include <optional>

#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "controller/events/change_description.h"

namespace walwitness {

/// Changes one StreamRecord by compare-and-swap. After a conflict or a write with an unknown
/// outcome, it reads the record back and edits it again. Destruction abandons the update.
class StreamUpdate {
 public:
  /// Changes stream.record and returns true, or returns false if it needs no change. It must
  /// recognize its own earlier change. A missing key is passed with revision 0.
  using Edit = std::function<Result<bool>(StoredStream& stream)>;

  /// `known` saves the first read. Without it, the update fails with kDataLoss while a rollback of
  /// the registry is reported. `on_done` receives the record as it is stored, and may destroy the
  /// update. After kTimeout the change may still take effect. The write adds the change's
  /// StreamEvent to the record.
  StreamUpdate(const ControlContext& context, const std::string& stream,
               std::optional<StoredStream> known, Edit edit, Callback<StoredStream> on_done,
               ChangeOrigin origin = {});

 private:
  void read_record();
  /// `value` is the key's value that `stream` was decoded from.
  void edit_record(StoredStream stream, std::string value);
  void update_events(const StreamRecord& before, StreamRecord& record) const;
  void retry_update(const Error& error);
  void finish(Result<StoredStream> result);

  ControlContext context_;
  std::string key_;
  Edit edit_;
  Callback<StoredStream> on_done_;
  ChangeOrigin origin_;
  /// True until one read has found no report of a rollback.
  bool should_read_reports_;
  /// See Registry::get_store_id. Of the store for which the update was decided.
  uint64_t store_id_;
  TimePoint deadline_;
  int failure_count_ = 0;
  std::unique_ptr<Timer> retry_timer_;
  Lifetime lifetime_;
};

/// Fails with kNotFound for a missing or deleted stream.
Status check_stream_exists(const std::string& name, const StoredStream& stream);

/// Returns the message for a change that has lost a race against the one that wrote `record`.
std::string describe_concurrent_change(const StreamRecord& record);

/// Returns an Edit that applies `change` to the active configuration and raises its revision, if
/// `change` returns true. It fails with kConflict while a configuration is pending.
StreamUpdate::Edit make_configuration_edit(const std::string& stream,
                                           std::function<Result<bool>(Configuration&)> change);

/// Returns true if `active` is still the configuration on which an edit was decided. After a
/// rollback of the registry, it can also be an older one, or another one of the same revision.
bool is_same_configuration(const Configuration& active, const Configuration& checked);

/// Returns true if the witness that reported `status` no longer needs the previous witnesses.
bool can_prune_witnesses(const Configuration& configuration, const StreamStatus& status);

}  // namespace walwitness

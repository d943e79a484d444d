#pragma once

#include "controller/stream_update.h"

namespace walwitness {

/// One attempt's ownership of a term: claims it, rewrites the pending configuration to show that
/// the attempt is running, and activates it. Callbacks may destroy the claim.
class TermClaim {
 public:
  /// Claims the term after observed.record.claimed_term. `on_claimed` fails with kConflict if the
  /// stream was changed since `observed`. Afterwards `on_lost` reports that another attempt has
  /// claimed a higher term, unless `activate` was called. The replaced claim is kept in
  /// superseded_claims, unless it is `abandoned_attempt_id`, which never tried to activate.
  TermClaim(const ControlContext& context, StoredStream observed, PendingConfiguration pending,
            uint64_t abandoned_attempt_id, Callback<void> on_claimed,
            std::function<void(Error)> on_lost);

  Term get_term() const { return term_; }
  /// The newest record that this attempt has written or read back.
  const StoredStream& get_stream() const { return stream_; }

  /// Fails with kConflict if the claim was lost.
  void activate(Configuration next, bool is_placement_temporary, std::string summary,
                ChangeOrigin origin, Callback<void> on_done);

 private:
  bool is_owned(const StreamRecord& record) const;
  Error describe_conflict(const StreamRecord& record) const;
  void start_update(StreamUpdate::Edit edit, Callback<void> on_done, ChangeOrigin origin = {});
  void write_heartbeat();

  ControlContext context_;
  StoredStream stream_;
  PendingConfiguration pending_;
  Term term_;
  std::function<void(Error)> on_lost_;
  std::unique_ptr<StreamUpdate> update_;
  std::unique_ptr<Timer> heartbeat_timer_;
};

}  // namespace walwitness

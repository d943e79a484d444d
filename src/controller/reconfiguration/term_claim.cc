#include "controller/reconfiguration/term_claim.h"

#include <algorithm>

namespace walwitness {
namespace {

void keep_superseded_claim(StreamRecord& record) {
  // Every attempt of a creation synchronizes the same primary.
  if (record.active.term == Term{}) return;
  std::erase_if(record.superseded_claims, [&](const PendingConfiguration& claim) {
    return claim.primary == record.pending->primary && claim.witness == record.pending->witness;
  });
  record.superseded_claims.push_back(*record.pending);
}

}  // namespace

TermClaim::TermClaim(const ControlContext& context, StoredStream observed,
                     PendingConfiguration pending, uint64_t abandoned_attempt_id,
                     Callback<void> on_claimed, std::function<void(Error)> on_lost)
    : context_(context),
      stream_(std::move(observed)),
      pending_(std::move(pending)),
      term_{stream_.record.claimed_term.value + 1},
      on_lost_(std::move(on_lost)),
      heartbeat_timer_(context.loop.create_timer([this] { write_heartbeat(); })) {
  auto claim_term = [this, abandoned_attempt_id](StoredStream& stream) -> Result<bool> {
    StreamRecord& record = stream.record;
    if (is_owned(record)) return false;
    const StreamRecord& expected = stream_.record;
    if (record.is_deleted || record.claimed_term != expected.claimed_term ||
        record.active.system_id != expected.active.system_id ||
        record.active.term != expected.active.term ||
        record.active.revision != expected.active.revision) {
      if (stream.revision != 0) stream_ = stream;
      return make_error(describe_conflict(record));
    }
    if (record.active.term == Term{} && record.creation_revision == 0) {
      record.creation_revision = stream.revision;
    }
    if (record.pending && record.pending->attempt_id != abandoned_attempt_id) {
      keep_superseded_claim(record);
    }
    record.claimed_term = term_;
    record.claim_id = 0;
    // An interrupted attempt can have copied the unverified log to the nodes that verify it.
    if (record.pending && record.pending->verified_lsn) {
      pending_.verified_lsn =
          std::min(*record.pending->verified_lsn, pending_.verified_lsn.value_or(kMaxLsn));
    }
    record.pending = pending_;
    return true;
  };
  auto on_updated = [this, on_claimed = std::move(on_claimed)](const Status& status) {
    if (status) heartbeat_timer_->start(context_.options.heartbeat_interval);
    on_claimed(status);
  };
  start_update(claim_term, std::move(on_updated));
}

void TermClaim::activate(Configuration next, bool is_placement_temporary, std::string summary,
                         ChangeOrigin origin, Callback<void> on_done) {
  // A heartbeat in flight can still land. That costs a conflict and a read, nothing more.
  heartbeat_timer_->cancel();
  auto activate_term = [this, next = std::move(next), summary = std::move(summary),
                        is_placement_temporary](StoredStream& stream) -> Result<bool> {
    StreamRecord& record = stream.record;
    // Only this attempt can activate term_, and a later configuration may already follow it.
    const History& history = record.active.history;
    if (std::ranges::find(history, term_, &Timeline::term) != history.end()) return false;
    if (!is_owned(record)) return make_error(describe_conflict(record));
    record.active = next;
    record.activation_cause = record.pending->cause;
    record.pending.reset();
    record.superseded_claims.clear();
    record.is_placement_temporary = is_placement_temporary;
    record.activation_summary = summary;
    return true;
  };
  start_update(std::move(activate_term), std::move(on_done), std::move(origin));
}

bool TermClaim::is_owned(const StreamRecord& record) const {
  return !record.is_deleted && record.claimed_term == term_ && record.pending &&
         record.pending->attempt_id == pending_.attempt_id;
}

Error TermClaim::describe_conflict(const StreamRecord& record) const {
  if (record.is_deleted) return {ErrorCode::kNotFound, "the stream was deleted"};
  return {ErrorCode::kConflict,
          fmt::format("another change superseded term {}: the registry has term={} revision={} "
                      "claimed_term={}",
                      term_, record.active.term, record.active.revision, record.claimed_term)};
}

void TermClaim::start_update(StreamUpdate::Edit edit, Callback<void> on_done, ChangeOrigin origin) {
  auto on_updated = [this, on_done = std::move(on_done)](Result<StoredStream> stream) {
    if (!stream) return on_done(make_error(stream.error()));
    stream_ = std::move(*stream);
    on_done({});
  };
  update_ =
      std::make_unique<StreamUpdate>(context_, stream_.record.active.stream, stream_,
                                     std::move(edit), std::move(on_updated), std::move(origin));
}

void TermClaim::write_heartbeat() {
  auto keep_claim = [this](StoredStream& stream) -> Result<bool> {
    if (is_owned(stream.record)) return true;
    return make_error(describe_conflict(stream.record));
  };
  start_update(keep_claim, [this](const Status& status) {
    if (!status && status.error().code != ErrorCode::kTimeout) {
      return std::exchange(on_lost_, {})(status.error());
    }
    heartbeat_timer_->start(context_.options.heartbeat_interval);
  });
}

}  // namespace walwitness

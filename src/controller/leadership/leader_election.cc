#include "controller/leadership/leader_election.h"

#include "base/logging.h"

namespace walwitness {

LeaderElection::LeaderElection(EventLoop& loop, Registry& registry, ControllerRecord record,
                               Duration time_to_live, Duration failure_timeout)
    : loop_(loop),
      registry_(registry),
      record_(std::move(record)),
      time_to_live_(time_to_live),
      failure_timeout_(failure_timeout),
      lease_timer_(loop.create_timer([this] { maintain_lease(); })) {
  watch_ = registry_.watch(kLeaderKey, Registry::Match::kKey,
                           [this](const std::vector<RegistryEntry>& entries) {
                             handle_key(entries.empty() ? RegistryEntry{} : entries.back());
                           });
  maintain_lease();
}

bool LeaderElection::is_leader() const {
  return is_eligible_ && owned_revision_ != 0 && loop_.get_time() < lease_deadline_;
}

void LeaderElection::set_eligible(bool is_eligible) {
  if (std::exchange(is_eligible_, is_eligible) != is_eligible) reconcile_key();
}

void LeaderElection::maintain_lease() {
  const TimePoint request_time = loop_.get_time();
  if (lease_id_ != 0) {
    return registry_.renew_lease(lease_id_, lifetime_.guard([=, this](const Status& status) {
      handle_lease(request_time, status);
    }));
  }
  registry_.grant_lease(time_to_live_, lifetime_.guard([=, this](const Result<int64_t>& lease_id) {
    lease_id_ = lease_id.value_or(0);
    handle_lease(request_time, lease_id ? Status{} : make_error(lease_id.error()));
  }));
}

void LeaderElection::handle_lease(TimePoint request_time, const Status& status) {
  if (status) {
    lease_deadline_ = request_time + time_to_live_;
    write_record();
  } else if (status.error().code == ErrorCode::kNotFound) {
    lease_id_ = 0;
    owned_revision_ = 0;
  } else {
    log_debug("cannot maintain the controller's lease: {}", status.error());
  }
  lease_timer_->start(time_to_live_ / (status ? 5 : 20));
  reconcile_key();
}

void LeaderElection::write_record() {
  if (record_.machine_names.empty() || std::exchange(recorded_lease_id_, lease_id_) == lease_id_) {
    return;
  }
  record_.feature_level = kFeatureLevel;
  registry_.write({.key = kControllerKeyPrefix + std::to_string(lease_id_),
                   .value = encode_record(record_),
                   .lease_id = lease_id_},
                  lifetime_.guard([this](const Result<int64_t>& revision) {
                    if (!revision) recorded_lease_id_ = 0;
                  }));
}

void LeaderElection::handle_key(const RegistryEntry& entry) {
  key_revision_ = entry.revision;
  // The watch can lag behind this controller's own write, but then it shows that write next.
  if (entry.revision == 0 || entry.revision > owned_revision_) owned_revision_ = 0;
  const Result<LeaderRecord> record = decode_record<LeaderRecord>(entry.value);
  if (record && lease_id_ != 0 && record->lease_id == static_cast<uint64_t>(lease_id_)) {
    owned_revision_ = entry.revision;
  }
  reconcile_key();
}

bool LeaderElection::may_acquire() const {
  return is_eligible_ && owned_revision_ == 0 && lease_id_ != 0 &&
         loop_.get_time() < lease_deadline_;
}

void LeaderElection::reconcile_key() {
  if (may_acquire() && key_revision_ == 0) write_key(true, 0);
  if (!is_eligible_ && owned_revision_ != 0) write_key(false, owned_revision_);
}

void LeaderElection::replace_leader() {
  if (may_acquire() && key_revision_) write_key(true, *key_revision_);
}

void LeaderElection::write_key(bool is_acquisition, int64_t expected_revision) {
  if (std::exchange(is_writing_, true)) return;
  RegistryWrite request{.key = kLeaderKey, .expected_revision = expected_revision};
  if (is_acquisition) {
    request.value =
        encode_record(LeaderRecord{record_.controller, static_cast<uint64_t>(lease_id_),
                                   /*checks_readiness=*/true, kFeatureLevel, failure_timeout_});
    request.lease_id = lease_id_;
  }
  // A failed write is repeated with the next renewal, unless the watch shows that it took effect.
  registry_.write(request, lifetime_.guard([this, is_acquisition](const Result<int64_t>& revision) {
    is_writing_ = false;
    if (revision) owned_revision_ = is_acquisition ? *revision : 0;
    // The watch may have shown that the key was taken over since, and will not show it again.
    if (key_revision_ > owned_revision_ && revision) owned_revision_ = 0;
    if (!revision && revision.error().code == ErrorCode::kTimeout) read_key();
  }));
}

/// The watch can stay silent for seconds after its member has failed.
void LeaderElection::read_key() {
  registry_.read(kLeaderKey, Registry::Match::kKey, lifetime_.guard([this](const auto& entries) {
    if (entries && !entries->empty() && entries->front().revision > key_revision_) {
      handle_key(entries->front());
    }
  }));
}

}  // namespace walwitness

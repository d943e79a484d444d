#include "registry/rollback_guard.h"

#include "base/check.h"
#include "base/logging.h"

namespace walwitness::etcd {
namespace {

/// Each rewrite raises the revision and the raft_index, which widens the gap that a restore leaves.
constexpr Duration kPositionInterval = std::chrono::seconds(10);

KeyRange get_shutdown_range() {
  return make_key_range(kShutdownKeyPrefix, Registry::Match::kPrefix);
}

/// Requires status.revision >= position.revision.
bool has_restarted_raft_log(const StoredPosition& position, const Response& status) {
  return status.raft_index != 0 &&
         status.raft_index < get_min_raft_index(position, status.revision);
}

}  // namespace

uint64_t get_min_raft_index(const StoredPosition& position, int64_t revision) {
  return position.record.raft_index + 1 + static_cast<uint64_t>(revision - position.revision);
}

KeyRange get_evidence_range() {
  return {kPositionKey, get_shutdown_range().range_end};
}

RollbackGuard::RollbackGuard(EventLoop& loop, Client& client, Access access)
    : loop_(loop),
      client_(client),
      access_(access),
      check_([this](const Callback<Response>& on_done) { read_records(false, on_done); }),
      status_([this](const Callback<Response>& on_done) { read_status(on_done); }) {}

/// Some releases of etcd 3.5 and 3.6 give a status only to the root role. The header of a read has
/// the cluster_id and the revision too, so only the evidence of the raft_index is lost.
void RollbackGuard::read_status(const Callback<Response>& on_done) {
  client_.send_request(encode_status(), [=, this](const Result<Response>& status) {
    if (status) last_status_ = *status;
    if (status || status.error().code != ErrorCode::kPermissionDenied) return on_done(status);
    if (!std::exchange(is_denial_logged_, true)) {
      log_warning("cannot check the raft_index for a rollback: {}", status.error());
    }
    client_.send_request(encode_range({{kPositionKey}}), on_done);
  });
}

Result<RollbackGuard::Records> RollbackGuard::decode_records(const Response& response) {
  Records records{.revision = response.revision};
  for (const RegistryEntry& entry : response.entries) {
    if (entry.key == kPositionKey) {
      const Result<PositionRecord> record = decode_record<PositionRecord>(entry.value);
      if (!record) return make_error(record.error().code, "key {}: {}", entry.key, record.error());
      records.position = {*record, entry.revision};
    } else if (entry.key == kRollbackKey) {
      records.has_rollback_key = true;
      records.reason = decode_record<RollbackRecord>(entry.value).value_or(RollbackRecord{}).reason;
      if (records.reason.empty()) records.reason = fmt::format("key {} exists", entry.key);
    } else if (records.reason.empty() && entry.key.starts_with(kShutdownKeyPrefix)) {
      records.reason =
          decode_record<ShutdownRecord>(entry.value).value_or(ShutdownRecord{}).rollback_reason;
    }
  }
  return records;
}

void RollbackGuard::read_records(bool is_confirmation, const Callback<Response>& on_done) {
  // A linearizable read returns at least every revision that was observed before it was sent.
  const int64_t observed_revision = client_.get_observed_revision();
  auto on_status = [=, this](const Records& records, const Result<Response>& status) {
    if (!status) return on_done(status);
    if (status->revision < records.position.revision) {
      return on_done(make_error(ErrorCode::kUnavailable,
                                "an etcd member has revision={}, below revision={} of key {}",
                                status->revision, records.position.revision, kPositionKey));
    }
    const uint64_t recovery_id = records.position.record.recovery_id;
    const bool is_recovered = recovery_id != 0 && recovery_id != recovery_id_;
    if (is_recovered) {
      recovery_id_ = recovery_id;
      evidence_.clear();
      client_.reset_observed_revision(records.revision);
    }
    if (evidence_.empty()) {
      std::string evidence = find_evidence(records, *status, is_recovered ? 0 : observed_revision);
      // A false finding would stop every failover, so one anomalous response does not suffice.
      if (!evidence.empty() && !is_confirmation) return read_records(true, on_done);
      evidence_ = std::move(evidence);
    }
    adopt_records(records);
    store_finding(records, *status, on_done);
  };
  auto on_read = [=, this](const Result<Response>& response) {
    if (!response) return on_done(response);
    const Result<Records> records = decode_records(*response);
    if (!records) return on_done(make_error(records.error()));
    status_.request_result(std::bind_front(on_status, *records));
  };
  client_.send_request(encode_range({get_evidence_range()}), on_read);
}

std::string RollbackGuard::find_evidence(const Records& records, const Response& status,
                                         int64_t observed_revision) const {
  const StoredPosition& position = records.position;
  if (position.revision != 0 && status.cluster_id != position.record.cluster_id) {
    return fmt::format("etcd has cluster_id={:x}, but its data was written by cluster_id={:x}",
                       status.cluster_id, position.record.cluster_id);
  }
  if (position.revision != 0 && has_restarted_raft_log(position, status)) {
    return fmt::format("etcd has raft_index={}, but its revision={} needs at least raft_index={}",
                       status.raft_index, status.revision,
                       get_min_raft_index(position, status.revision));
  }
  if (records.revision < observed_revision) {
    return fmt::format("etcd has revision={}, below observed_revision={}", records.revision,
                       observed_revision);
  }
  if (position.record.recovery_id != recovery_id_) {
    return fmt::format("etcd has lost the record of recovery_id={}", recovery_id_);
  }
  return "";
}

void RollbackGuard::adopt_records(const Records& records) {
  if (records.position.revision != position_.revision) position_time_ = loop_.get_time();
  position_ = records.position;
  checked_revision_ = records.revision;
  reason_ = records.reason.empty() ? evidence_ : records.reason;
}

void RollbackGuard::store_finding(const Records& records, const Response& status,
                                  const Callback<Response>& on_done) {
  if (access_ == Access::kReadOnly) return on_done(status);
  const bool is_log_host = !log_host_.empty();
  if (reason_.empty() && position_.revision == 0 && !is_log_host) {
    return write_position(status, [=, this](const Status& written) {
      written ? read_records(false, on_done) : on_done(make_error(written.error()));
    });
  }
  if (reason_.empty() || records.has_rollback_key || (is_log_host && !records.reason.empty())) {
    return on_done(status);
  }
  const RegistryWrite write =
      is_log_host ? RegistryWrite{kShutdownKeyPrefix + log_host_,
                                  encode_record(ShutdownRecord{.rollback_reason = reason_})}
                  : RegistryWrite{kRollbackKey, encode_record(RollbackRecord{reason_}), 0};
  // The condition discards a finding that a recovery has overtaken. The next check repeats a failed
  // write, and until then this process refuses guarded writes by itself.
  client_.send_request(encode_writes({write}, {{{kPositionKey}, "EQUAL", position_.revision}}),
                       [=](const Result<Response>& response) {
                         if (!response)
                           log_warning("cannot write {}: {}", write.key, response.error());
                         on_done(status);
                       });
}

/// Succeeds also if another process has written the key first.
void RollbackGuard::write_position(const Response& status, Callback<void> on_done) {
  const PositionRecord record{status.cluster_id, status.raft_index, recovery_id_};
  client_.send_request(encode_writes({{kPositionKey, encode_record(record), position_.revision}}),
                       [on_done = std::move(on_done)](const Result<Response>& response) {
                         on_done(response ? Status() : make_error(response.error()));
                       });
}

void RollbackGuard::refresh_position(const Response& status) {
  if (!reason_.empty() || !log_host_.empty() || status.raft_index == 0) return;
  if (loop_.get_time() - position_time_ < kPositionInterval) return;
  write_position(status, [](const Status& written) {
    if (!written) log_debug("cannot write {}: {}", kPositionKey, written.error());
  });
}

void RollbackGuard::check_no_rollback(Callback<uint64_t> on_done) {
  check_registry([this, on_done = std::move(on_done)](const Result<Response>& status) {
    if (!status) return on_done(make_error(status.error()));
    if (reason_.empty()) return on_done(recovery_id_);
    on_done(make_error(ErrorCode::kDataLoss, "{}", describe_rollback(reason_)));
  });
}

/// A restore can follow the first check, and a recovery can end before the second. Both checks pass
/// around a stale read only if both happen, and then the recovery_id has changed.
void RollbackGuard::read_key(const std::string& key, Callback<std::vector<RegistryEntry>> on_done) {
  auto on_read = [=, this](uint64_t first_recovery_id, const Result<Response>& response) {
    if (!response) return on_done(make_error(response.error()));
    check_no_rollback([=, this](const Result<uint64_t>& recovery_id) {
      if (!recovery_id) return on_done(make_error(recovery_id.error()));
      *recovery_id == first_recovery_id ? on_done(response->entries) : read_key(key, on_done);
    });
  };
  check_no_rollback([=, this](const Result<uint64_t>& recovery_id) {
    if (!recovery_id) return on_done(make_error(recovery_id.error()));
    client_.send_request(encode_range({{key}}), std::bind_front(on_read, *recovery_id));
  });
}

void RollbackGuard::authorize_write(Callback<std::vector<Condition>> on_done) {
  auto on_checked = [this, on_done](const Result<Response>& status) {
    status ? on_done(list_conditions()) : on_done(make_error(status.error()));
  };
  if (checked_revision_ == 0 || !reason_.empty()) return check_registry(on_checked);
  // The status is newer than the caller's read, so it shows a restore that preceded that read.
  const int64_t observed_revision = client_.get_observed_revision();
  status_.request_result([=, this](const Result<Response>& status) {
    if (!status || (status->revision >= observed_revision && is_position_confirmed(*status))) {
      return on_checked(status);
    }
    check_registry(on_checked);
  });
}

/// False proves nothing: the member may lag, or position_ may be outdated.
bool RollbackGuard::is_position_confirmed(const Response& status) const {
  return checked_revision_ != 0 && status.revision >= position_.revision &&
         status.cluster_id == position_.record.cluster_id &&
         !has_restarted_raft_log(position_, status);
}

Result<std::vector<Condition>> RollbackGuard::list_conditions() const {
  if (!reason_.empty()) return make_error(ErrorCode::kDataLoss, "{}", describe_rollback(reason_));
  return std::vector<Condition>{{{kRollbackKey}, "EQUAL", 0},
                                {get_shutdown_range(), "LESS", checked_revision_ + 1},
                                {{kPositionKey}, "GREATER", position_.revision - 1}};
}

void RollbackGuard::begin_recovery(Callback<int64_t> on_done) {
  status_.request_result([this, on_done = std::move(on_done)](const Result<Response>& status) {
    if (!status) return on_done(make_error(status.error()));
    const PositionRecord position{status->cluster_id, status->raft_index,
                                  loop_.generate_random() | 1};
    const RollbackRecord rollback{"a recovery was started and has not finished"};
    client_.send_request(encode_writes({{kPositionKey, encode_record(position)},
                                        {kRollbackKey, encode_record(rollback)}}),
                         [on_done](const Result<Response>& response) {
                           if (!response) return on_done(make_error(response.error()));
                           on_done(response->revision);
                         });
  });
}

}  // namespace walwitness::etcd

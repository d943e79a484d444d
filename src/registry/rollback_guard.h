#pragma once

#include "registry/etcd_client.h"
#include "registry/schema.h"
#include "registry/shared_request.h"

namespace walwitness::etcd {

struct StoredPosition {
  PositionRecord record;
  /// 0 means that the key does not exist.
  int64_t revision = 0;
};

/// Returns the lowest raft_index that a member at `revision` can report, unless its Raft log was
/// restarted: the record was written after record.raft_index, and each later revision took an
/// entry of its own. Requires revision >= position.revision.
uint64_t get_min_raft_index(const StoredPosition& position, int64_t revision);

/// Returns the range of kPositionKey, kRollbackKey and the shutdown keys, which sort consecutively.
/// A full etcd refuses a transaction of several reads, but not the read of one range.
KeyRange get_evidence_range();

/// Detects that etcd has lost acknowledged writes, stores that finding in etcd, and refuses guarded
/// writes until a recovery deletes it. docs/registry-format.md lists the evidence.
/// A callback may destroy the guard together with the client.
class RollbackGuard {
 public:
  /// A kReadOnly guard keeps its finding to itself.
  enum class Access : uint8_t { kReadWrite, kReadOnly };

  RollbackGuard(EventLoop& loop, Client& client, Access access);

  /// Makes the guard store its finding in the host's ShutdownRecord, and write no other key.
  void set_log_host(std::string name) { log_host_ = std::move(name); }
  /// As of the last check. Empty if no rollback is known.
  const std::string& get_reason() const { return reason_; }
  const Response& get_last_status() const { return last_status_; }

  /// Updates get_reason(), and returns a member's status.
  void check_registry(Callback<Response> on_done) { check_.request_result(std::move(on_done)); }
  /// See Registry::read_guarded.
  void read_key(const std::string& key, Callback<std::vector<RegistryEntry>> on_done);
  /// Returns the conditions that a guarded write must carry, or fails with kDataLoss. Usually takes
  /// one request, which the member answers without its peers.
  void authorize_write(Callback<std::vector<Condition>> on_done);
  /// A condition may have failed, so the next authorization reads the records again.
  void handle_conflict() { checked_revision_ = 0; }
  /// Rewrites a PositionRecord that is older than kPositionInterval. `status` is from a check.
  void refresh_position(const Response& status);
  /// See Registry::begin_recovery.
  void begin_recovery(Callback<int64_t> on_done);

 private:
  struct Records {
    StoredPosition position;
    bool has_rollback_key = false;
    /// From the RollbackRecord or a ShutdownRecord.
    std::string reason;
    int64_t revision = 0;
  };

  static Result<Records> decode_records(const Response& response);
  /// Returns the recovery_id, or fails with kDataLoss.
  void check_no_rollback(Callback<uint64_t> on_done);
  void read_status(const Callback<Response>& on_done);
  void read_records(bool is_confirmation, const Callback<Response>& on_done);
  std::string find_evidence(const Records& records, const Response& status,
                            int64_t observed_revision) const;
  void adopt_records(const Records& records);
  void store_finding(const Records& records, const Response& status,
                     const Callback<Response>& on_done);
  void write_position(const Response& status, Callback<void> on_done);
  bool is_position_confirmed(const Response& status) const;
  Result<std::vector<Condition>> list_conditions() const;

  EventLoop& loop_;
  Client& client_;
  const Access access_;
  std::string log_host_;
  StoredPosition position_;
  /// When this process first saw position_.revision.
  TimePoint position_time_;
  /// The recovery to which evidence_ and the client's observed revision belong.
  uint64_t recovery_id_ = 0;
  /// What this process has found. Outlasts the symptom, until the next recovery.
  std::string evidence_;
  std::string reason_;
  /// The revision at which the records were last read, or 0 if they must be read again.
  int64_t checked_revision_ = 0;
  Response last_status_;
  bool is_denial_logged_ = false;
  SharedRequest<Response> check_;
  SharedRequest<Response> status_;
};

}  // namespace walwitness::etcd

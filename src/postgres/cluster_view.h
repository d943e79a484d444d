#pragma once

#include <map>
#include <optional>

#include "postgres/cluster_metadata.h"
#include "postgres/copy_messages.h"
#include "postgres/pq_connection.h"
#include "witness/adapter.h"

namespace walwitness::postgres {

/// The result of get_failover_slot_query on the primary.
struct FailoverSlots {
  uint64_t server_version_number = 0;
  std::vector<PqResult::Row> rows;
};

/// The state that a stream's connection to the primary and its standby sessions share.
class ClusterView {
 public:
  explicit ClusterView(AdapterStream& stream) : stream_(stream) {}

  AdapterStream& get_stream() const { return stream_; }
  const std::string& get_name() const { return stream_.get_configuration().stream; }

  /// Returns true if this witness is listed, but another one feeds the standbys.
  bool is_mirror() const {
    return find_member(stream_.get_configuration().mirrors, stream_.get_host_name()) != nullptr;
  }

  /// Returns this witness's application_name and slot on the primary, or an empty string unless it
  /// is counted.
  std::string get_own_name() const;

  /// Follows a change of the stream's adapter metadata.
  void reload_metadata();
  /// Holds an error until the stream has valid metadata.
  const Result<ClusterMetadata>& get_metadata() const { return metadata_; }
  /// Rises with each change of get_metadata.
  uint64_t get_metadata_version() const { return metadata_version_; }

  /// Returns true for a witness with a new incarnation that a controller has sealed, or that has
  /// loaded offloaded log. It has no slots, but can hold the only copy of log that the next primary
  /// must stream.
  bool is_stale_and_sealed() const;
  /// Returns the end of the log that standbys may get, a record boundary.
  Lsn get_end_lsn() const {
    return is_stale_and_sealed() ? stream_.get_flush_lsn() : stream_.get_commit_lsn();
  }
  /// Returns the newest timeline that has a committed record. Standbys must not learn of a later
  /// one: another node can still be promoted with the same ID, and a standby never fetches a
  /// history file twice. Requires metadata.
  TimelineId get_served_timeline() const;
  /// Succeeds if standbys can be served now.
  Status check_serving() const;
  /// Returns true if `error`, from check_serving or open_reader, can end with a term change that
  /// is in progress.
  bool is_transient(const Error& error) const;

  /// A replaced witness that no controller reaches still serves its old log. A term check tells the
  /// two apart: it asks the primary whether it is sealed. Returns the index of a new request.
  uint64_t request_term_check() { return ++term_request_count_; }
  /// Returns the index of the last request, which a check that starts now covers.
  uint64_t get_term_request_count() const { return term_request_count_; }
  void confirm_term(uint64_t request_index) { confirmed_request_index_ = request_index; }
  /// Returns true if no later term was active when the request was made.
  bool is_term_confirmed(uint64_t request_index) const {
    return confirmed_request_index_ >= request_index;
  }
  /// Returns the end of log for a message to a standby: get_end_lsn(), with kConfirmedEndFlag once
  /// the term is confirmed for that request. A standby that streams an ended `timeline` gets no
  /// flag, because it may have passed the end of that timeline.
  Lsn get_reported_end_lsn(uint64_t request_index, TimelineId timeline) const;

  /// See StreamAdapter::get_retained_lsn.
  Lsn get_retained_lsn(Lsn slot_lsn) const;
  /// Returns the position from which the standbys that are not broken need log.
  Lsn get_standby_floor_lsn() const;

  /// A replica's feedback outlasts its sessions, as in a replication slot.
  void set_replica_feedback(const std::string& replica, Feedback feedback);
  /// Returns the merged feedback of the replicas whose slots are active, and forgets the others.
  Feedback collect_replica_feedback();
  /// Returns true if this is the owner, and each replica with an active slot has sent it feedback.
  bool has_complete_feedback() const;

  /// As of the last check. No copy of the primary has more log.
  Lsn get_primary_flush_lsn() const { return primary_flush_lsn_; }
  void set_primary_flush_lsn(Lsn lsn) { primary_flush_lsn_ = lsn; }

  /// nullopt unless the current primary answered the last query.
  const std::optional<FailoverSlots>& get_failover_slots() const { return failover_slots_; }
  void set_failover_slots(std::optional<FailoverSlots> slots) {
    failover_slots_ = std::move(slots);
  }

 private:
  Status check_session(SessionKind kind) const;

  AdapterStream& stream_;
  std::string encoded_metadata_;
  Result<ClusterMetadata> metadata_ =
      make_error(ErrorCode::kUnavailable, "the witness has not reached the primary yet");
  uint64_t metadata_version_ = 0;
  uint64_t term_request_count_ = 0;
  uint64_t confirmed_request_index_ = 0;
  Lsn primary_flush_lsn_;
  std::map<std::string, Feedback> replica_feedback_;
  std::optional<FailoverSlots> failover_slots_;
};

}  // namespace walwitness::postgres

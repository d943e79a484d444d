#pragma once

#include <map>
#include <set>

#include "walwitness/registry.h"

/// Requests and responses of etcd's JSON gateway. Performs no I/O.
namespace walwitness::etcd {

struct Response;

/// Decodes a response body, or one line of a watch. An error is kUnavailable or kTimeout if another
/// attempt can succeed.
Result<Response> decode_response(std::string_view body);
/// Decodes the sizes, the start time and the peers in a member's Prometheus metrics.
Result<Response> decode_metrics(std::string_view body);
using ResponseDecoder = Result<Response> (*)(std::string_view body);

struct Request {
  std::string_view path;
  std::string body;
  bool is_idempotent = true;
  ResponseDecoder decode = decode_response;
  /// Copies may be sent while the request is unanswered.
  bool may_hedge = false;
  /// Reads keys, and changes nothing.
  bool is_read = false;
};

/// The keys in [key, range_end), or only `key` if range_end is empty.
struct KeyRange {
  std::string key;
  std::string range_end;
};
KeyRange make_key_range(const std::string& key, Registry::Match match);

struct RangeQuery {
  KeyRange range;
  /// For each number, 0 means no constraint.
  int64_t limit = 0;
  int64_t revision = 0;
  int64_t min_mod_revision = 0;
  bool keys_only = false;
};

Request encode_range(const RangeQuery& query);
/// Has at most one comparison and one operation, so that etcd can run with --max-txn-ops=1. That
/// setting refuses nested transactions, in which release 3.4.23 checks no permission.
Request encode_write(const RegistryWrite& write);
/// A write whose condition never holds. It fails with kNoSpace while the quota alarm is raised.
Request encode_quota_probe();
/// Every client may read a member's metrics, whereas some releases give its status only to root.
Request encode_metrics_query();
Request encode_member_listing();
/// Discards the values that were replaced at or before `revision`.
Request encode_compaction(int64_t revision);
Request encode_watch(const KeyRange& range, int64_t start_revision);
Request encode_lease_grant(Duration time_to_live);
Request encode_lease_renewal(int64_t lease_id);

struct Permission {
  KeyRange range;
  bool is_writable = false;
};

Request encode_authentication(const std::string& user, const std::string& password);
Request encode_authentication_start();
Request encode_user_creation(const std::string& user, const std::string& password);
Request encode_user_listing();
Request encode_user_deletion(const std::string& user);
Request encode_password_change(const std::string& user, const std::string& password);
Request encode_role_creation(const std::string& role);
Request encode_role_deletion(const std::string& role);
Request encode_role_assignment(const std::string& user, const std::string& role);
Request encode_permission_grant(const std::string& role, const Permission& permission);

/// The fields of all responses. The gateway omits those that are zero or false.
struct Response {
  int64_t revision = 0;
  uint64_t cluster_id = 0;
  /// For the metrics: see RegistryHealth.
  uint64_t database_bytes = 0;
  uint64_t used_bytes = 0;
  /// For the metrics: the start time of the member's process in milliseconds, or 0.
  uint64_t process_id = 0;
  /// For the metrics: the IDs of the member's connected peers, and its own if it has any.
  std::set<uint64_t> connected_member_ids;
  /// For encode_member_listing: the peer and client URLs of each voting member, by its ID.
  std::map<uint64_t, std::vector<std::string>> member_urls;
  /// The client URLs among them.
  std::set<std::string> client_urls;
  /// The keys of the range, or the events of a watch, in which a deleted key has revision 0.
  std::vector<RegistryEntry> entries;
  /// For a watch: the revision of each entry's event.
  std::vector<int64_t> event_revisions;
  bool has_more = false;
  /// Keys in the range, regardless of limit and min_mod_revision.
  int64_t key_count = 0;
  bool has_succeeded = false;
  /// Set by the client if it sent copies, one of which can make another's condition fail.
  bool is_hedged = false;
  int64_t lease_id = 0;
  int64_t lease_seconds = 0;
  bool is_canceled = false;
  std::string token;
  std::vector<std::string> users;
};

/// Returns true for the error with which a member refuses a request without executing it.
bool is_leader_missing(const Error& error);
/// Returns true if a request was not executed because it needs a new token.
bool is_token_refused(const Error& error);
bool is_authentication_disabled(const Error& error);
bool is_already_compacted(const Error& error);

}  // namespace walwitness::etcd

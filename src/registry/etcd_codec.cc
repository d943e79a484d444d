#include "registry/etcd_codec.h"

#include <charconv>
#include <limits>

#include "io/base64.h"
#include "registry/json_parser.h"
#include "registry/schema.h"

namespace walwitness::etcd {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxQuotedBytes = 100;

/// The get_ functions throw if the field is malformed.
std::string get_bytes(const Json& object, const char* name) {
  std::optional<std::string> data = decode_base64(object.value(name, ""));
  if (!data) throw std::invalid_argument(fmt::format("{} is not base64", name));
  return std::move(*data);
}

/// The gateway encodes 64-bit integers as strings. The upper bound leaves room for `revision + 1`.
int64_t get_integer(const Json& object, const char* name) {
  const std::string text = object.value(name, "0");
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size() &&
      value < std::numeric_limits<int64_t>::max()) {
    return value;
  }
  throw std::invalid_argument(fmt::format("{} is not an integer", name));
}

RegistryEntry decode_entry(const Json& object) {
  return {get_bytes(object, "key"), get_bytes(object, "value"),
          get_integer(object, "mod_revision")};
}

Json encode_key_range(const KeyRange& range) {
  return {{"key", encode_base64(range.key)}, {"range_end", encode_base64(range.range_end)}};
}

/// Unary calls report {"code": N, "message": TEXT}, and before etcd 3.6 also "error": TEXT.
/// Streaming calls report that object as "error", and before etcd 3.6 with "grpc_code".
Error decode_error(const Json& document) {
  const Json& details = document.value("error", Json()).is_object() ? document["error"] : document;
  const std::string message = details.value("message", "no message");
  const Json code = details.value("code", details.value("grpc_code", Json()));
  const bool is_too_large = message.find("too large") != std::string::npos ||
                            message.find("larger than max") != std::string::npos;
  if (is_too_large) return {ErrorCode::kLimitExceeded, message};
  if (message.find("space exceeded") != std::string::npos) return {ErrorCode::kNoSpace, message};
  if (message.ends_with("name already exists")) return {ErrorCode::kAlreadyExists, message};
  if (message.ends_with("name not found")) return {ErrorCode::kNotFound, message};
  if (message.ends_with("invalid user ID or password")) {
    return {ErrorCode::kPermissionDenied,
            "this certificate and key have no access; run 'walwitness access grant'"};
  }
  if (is_authentication_disabled({.message = message}) || is_token_refused({.message = message})) {
    return {ErrorCode::kPermissionDenied, message};
  }
  // The numbers are gRPC status codes.
  if (code == 3) return {ErrorCode::kInvalidArgument, message};
  if (code == 4) return {ErrorCode::kTimeout, message};
  if (code == 5) return {ErrorCode::kNotFound, message};
  if (code == 7 || code == 16) return {ErrorCode::kPermissionDenied, message};
  return {ErrorCode::kUnavailable, message};
}

Response decode_fields(const Json& object) {
  Response response{.revision = get_integer(object.at("header"), "revision"),
                    .cluster_id = std::stoull(object.at("header").value("cluster_id", "0")),
                    .has_more = object.value("more", false),
                    .key_count = get_integer(object, "count"),
                    .has_succeeded = object.value("succeeded", false),
                    .lease_id = get_integer(object, "ID"),
                    .lease_seconds = get_integer(object, "TTL"),
                    .is_canceled = object.value("canceled", false),
                    .token = object.value("token", ""),
                    .users = object.value("users", std::vector<std::string>())};
  for (const Json& entry : object.value("kvs", Json::array())) {
    response.entries.push_back(decode_entry(entry));
  }
  for (const Json& member : object.value("members", Json::array())) {
    if (member.value("isLearner", false)) continue;
    std::vector<std::string>& urls = response.member_urls[std::stoull(member.value("ID", "0"))];
    for (const char* name : {"peerURLs", "clientURLs"}) {
      std::ranges::copy(member.value(name, std::vector<std::string>()), std::back_inserter(urls));
    }
    response.client_urls.merge(member.value("clientURLs", std::set<std::string>()));
  }
  for (const Json& event : object.value("events", Json::array())) {
    RegistryEntry& entry = response.entries.emplace_back(decode_entry(event.at("kv")));
    response.event_revisions.push_back(entry.revision);
    if (event.value("type", "PUT") == "DELETE") entry.revision = 0;
  }
  return response;
}

/// Returns nullopt unless the metric has a value from 0 to 2^53.
std::optional<double> find_metric(std::string_view body, std::string_view name) {
  const std::string prefix = fmt::format("\n{} ", name);
  const size_t offset = body.find(prefix);
  if (offset == std::string_view::npos) return std::nullopt;
  double value = -1;
  std::from_chars(body.data() + offset + prefix.size(), body.data() + body.size(), value);
  return value >= 0 && value <= 0x1p53 ? std::optional(value) : std::nullopt;
}

/// Reads the lines etcd_network_active_peers{Local="HEX",Remote="HEX"} 1.
std::set<uint64_t> find_connected_members(std::string_view body) {
  constexpr std::string_view kPrefix = "\netcd_network_active_peers{";
  std::set<uint64_t> ids;
  for (size_t offset = body.find(kPrefix); offset != body.npos;
       offset = body.find(kPrefix, offset)) {
    offset += kPrefix.size();
    const std::string_view line = body.substr(offset, body.find('\n', offset) - offset);
    if (!line.ends_with("} 1")) continue;
    for (size_t index = line.find("=\""); index != line.npos; index = line.find("=\"", index + 1)) {
      uint64_t id = 0;
      std::from_chars(line.data() + index + 2, line.data() + line.size(), id, 16);
      ids.insert(id);
    }
  }
  return ids;
}

}  // namespace

KeyRange make_key_range(const std::string& key, Registry::Match match) {
  if (match == Registry::Match::kKey) return {key};
  // As range_end, a zero byte means no upper bound. As key, it is the first possible key.
  const std::string zero_byte(1, '\0');
  std::string range_end = key.substr(0, key.find_last_not_of('\xff') + 1);
  if (!range_end.empty()) range_end.back() = static_cast<char>(range_end.back() + 1);
  return {key.empty() ? zero_byte : key, range_end.empty() ? zero_byte : range_end};
}

Request encode_range(const RangeQuery& query) {
  Json body = encode_key_range(query.range);
  body["limit"] = std::to_string(query.limit);
  body["revision"] = std::to_string(query.revision);
  body["min_mod_revision"] = std::to_string(query.min_mod_revision);
  body["keys_only"] = query.keys_only;
  return {"/v3/kv/range", body.dump()};
}

Request encode_write(const RegistryWrite& write) {
  const std::string key = encode_base64(write.key);
  Json operation;
  if (write.value) {
    operation["request_put"] = {{"key", key},
                                {"value", encode_base64(*write.value)},
                                {"lease", std::to_string(write.lease_id)}};
  } else {
    operation["request_delete_range"]["key"] = key;
  }
  Json body;
  body["success"].push_back(std::move(operation));
  const std::string compared_key = encode_base64(write.compared_key.value_or(write.key));
  if (write.expected_value) {
    body["compare"].push_back({{"key", compared_key},
                               {"target", "VALUE"},
                               {"result", "EQUAL"},
                               {"value", encode_base64(*write.expected_value)}});
  } else if (write.expected_revision) {
    body["compare"].push_back({{"key", compared_key},
                               {"target", "MOD"},
                               {"result", "EQUAL"},
                               {"mod_revision", std::to_string(*write.expected_revision)}});
  }
  return {"/v3/kv/txn", body.dump(), /*is_idempotent=*/false};
}

Request encode_quota_probe() {
  Request request = encode_write({kLeaderKey, "", std::numeric_limits<int64_t>::max()});
  request.is_idempotent = true;
  return request;
}

Request encode_metrics_query() {
  return {.path = "/metrics", .decode = decode_metrics};
}

Request encode_member_listing() {
  return {"/v3/cluster/member/list", "{}"};
}

Request encode_compaction(int64_t revision) {
  return {"/v3/kv/compaction", Json{{"revision", std::to_string(revision)}}.dump()};
}

Request encode_watch(const KeyRange& range, int64_t start_revision) {
  Json body;
  body["create_request"] = encode_key_range(range);
  body["create_request"]["start_revision"] = std::to_string(start_revision);
  return {"/v3/watch", body.dump()};
}

Request encode_lease_grant(Duration time_to_live) {
  // A repeated grant leaves only an unused lease, which expires.
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(time_to_live).count();
  return {"/v3/lease/grant", Json{{"TTL", std::to_string(seconds)}}.dump()};
}

Request encode_lease_renewal(int64_t lease_id) {
  return {.path = "/v3/lease/keepalive",
          .body = Json{{"ID", std::to_string(lease_id)}}.dump(),
          .may_hedge = true};
}

Request encode_authentication(const std::string& user, const std::string& password) {
  const Json body = {{"name", user}, {"password", password}};
  // The user is the common name of any certificate, which need not be UTF-8.
  return {"/v3/auth/authenticate", body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

Request encode_authentication_start() {
  return {"/v3/auth/enable", "{}"};
}

Request encode_user_creation(const std::string& user, const std::string& password) {
  return {"/v3/auth/user/add", Json{{"name", user}, {"password", password}}.dump()};
}

Request encode_user_listing() {
  return {"/v3/auth/user/list", "{}"};
}

Request encode_user_deletion(const std::string& user) {
  return {"/v3/auth/user/delete", Json{{"name", user}}.dump()};
}

Request encode_password_change(const std::string& user, const std::string& password) {
  return {"/v3/auth/user/changepw", Json{{"name", user}, {"password", password}}.dump()};
}

Request encode_role_creation(const std::string& role) {
  return {"/v3/auth/role/add", Json{{"name", role}}.dump()};
}

Request encode_role_deletion(const std::string& role) {
  return {"/v3/auth/role/delete", Json{{"role", role}}.dump()};
}

Request encode_role_assignment(const std::string& user, const std::string& role) {
  return {"/v3/auth/user/grant", Json{{"user", user}, {"role", role}}.dump()};
}

Request encode_permission_grant(const std::string& role, const Permission& permission) {
  Json body = {{"name", role}, {"perm", encode_key_range(permission.range)}};
  body["perm"]["permType"] = permission.is_writable ? "READWRITE" : "READ";
  return {"/v3/auth/role/grant", body.dump()};
}

Result<Response> decode_response(std::string_view body) {
  try {
    const Json document = parse_json<Json>(body);
    if (document.contains("error") || document.contains("code")) {
      return make_error(decode_error(document));
    }
    return decode_fields(document.contains("result") ? document.at("result") : document);
  } catch (const std::exception&) {
    // A proxy's error page says nothing about the outcome of a write.
    return make_error(ErrorCode::kUnavailable, "'{}' is not a response of etcd's v3 API",
                      body.substr(0, std::min(body.find('\n'), kMaxQuotedBytes)));
  }
}

Result<Response> decode_metrics(std::string_view body) {
  Response response;
  for (const auto& [name, bytes] :
       {std::pair{"etcd_mvcc_db_total_size_in_bytes", &response.database_bytes},
        std::pair{"etcd_mvcc_db_total_size_in_use_in_bytes", &response.used_bytes}}) {
    const std::optional<double> value = find_metric(body, name);
    if (!value) return make_error(ErrorCode::kNotFound, "the metrics have no valid {}", name);
    *bytes = static_cast<uint64_t>(*value);
  }
  response.connected_member_ids = find_connected_members(body);
  response.process_id =
      static_cast<uint64_t>(find_metric(body, "process_start_time_seconds").value_or(0) * 1000);
  return response;
}

bool is_leader_missing(const Error& error) {
  return error.message.ends_with("etcdserver: no leader");
}

bool is_token_refused(const Error& error) {
  return error.message.ends_with("invalid auth token") ||
         error.message.ends_with("user name is empty") ||
         error.message.ends_with("revision of auth store is old");
}

bool is_already_compacted(const Error& error) {
  return error.message.ends_with("required revision has been compacted");
}

bool is_authentication_disabled(const Error& error) {
  return error.message.ends_with("authentication is not enabled");
}

}  // namespace walwitness::etcd

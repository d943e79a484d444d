#include "protocol/identity.h"

#include <map>

#include "base/check.h"
#include "walwitness/configuration.h"

namespace walwitness {
namespace {

using Role = Identity::Role;

Status require_permission(bool is_permitted, const Identity& identity, std::string_view action) {
  if (is_permitted) return {};
  return make_error(ErrorCode::kPermissionDenied, "the certificate of {} does not permit {}",
                    identity.name, action);
}

/// Removes the text up to the first colon from `text`, and returns it.
std::string_view take_component(std::string_view& text) {
  const std::string_view component = text.substr(0, text.find(':'));
  text.remove_prefix(std::min(component.size() + 1, text.size()));
  return component;
}

}  // namespace

Result<Identity> parse_identity(const std::optional<std::string>& common_name) {
  if (!common_name) return Identity{};
  static const std::map<std::string_view, Role> kRoles = {
      {"operator", Role::kOperator}, {"controller", Role::kController},
      {"witness", Role::kWitness},   {"monitor", Role::kMonitor},
      {"database", Role::kDatabase}, {"application", Role::kApplication}};
  std::string_view remainder = *common_name;
  if (const auto role = kRoles.find(take_component(remainder)); role != kRoles.end()) {
    Identity identity{.role = role->second};
    const bool has_stream = identity.role == Role::kDatabase || identity.role == Role::kApplication;
    if (has_stream) identity.stream = take_component(remainder);
    identity.name = remainder;
    const bool is_stream_valid = !has_stream || validate_name("stream", identity.stream);
    if (is_stream_valid && validate_name("node", identity.name)) return identity;
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "common name '{}' is not operator:NAME, controller:NAME, witness:NAME, "
                    "monitor:NAME, database:STREAM:NAME or application:STREAM:NAME",
                    *common_name);
}

Status authorize_control(const Identity& identity) {
  return require_permission(identity.role == Role::kOperator || identity.role == Role::kController,
                            identity, "control requests");
}

Status authorize_status(const Identity& identity, std::string_view stream) {
  if (identity.role == Role::kDatabase && identity.stream == stream) return {};
  return authorize_control(identity);
}

Status authorize_monitoring(const Identity& identity) {
  return require_permission(identity.role == Role::kMonitor || authorize_control(identity),
                            identity, "reading metrics");
}

Status authorize_read(const Identity& identity, std::string_view stream) {
  const bool is_permitted = identity.role == Role::kDatabase
                                ? identity.stream == stream
                                : identity.role == Role::kWitness || authorize_control(identity);
  return require_permission(is_permitted, identity, fmt::format("reading stream {}", stream));
}

Status authorize_server(const std::optional<std::string>& common_name, std::string_view stream) {
  ASSIGN_OR_RETURN(const Identity identity, parse_identity(common_name));
  return require_permission(
      authorize_read(identity, stream).has_value(), identity,
      stream.empty() ? "acting as a log host" : fmt::format("serving stream {}", stream));
}

Status authorize_application(const Identity& identity, std::string_view stream) {
  if (identity.role == Role::kApplication && identity.stream == stream) return {};
  return authorize_session(identity, stream, identity.name);
}

Status authorize_session(const Identity& identity, std::string_view stream, std::string_view node) {
  const bool is_same_node =
      identity.role == Role::kDatabase && identity.stream == stream && identity.name == node;
  return require_permission(identity.role == Role::kOperator || is_same_node, identity,
                            fmt::format("acting as node {} of stream {}", node, stream));
}

}  // namespace walwitness

#include "postgres_agent/role_server.h"

#include <set>

namespace walwitness::postgres {
namespace {

using enum ServerRole;

const std::map<std::string_view, std::set<ServerRole>> kAcceptedRoles = {
    {"/", {kPrimary}},
    {"/primary", {kPrimary}},
    {"/read-write", {kPrimary}},
    {"/leader", {kPrimary}},
    {"/replica", {kReplica}},
    {"/read-only", {kPrimary, kReplica}},
    {"/health", {kPrimary, kReplica, kNone}}};

std::string describe_result(const ProbeResult& result) {
  if (result.role == kPrimary) return "primary\n";
  return result.role == kReplica ? "replica\n" : result.reason + "\n";
}

}  // namespace

RoleServer::RoleServer(EventLoop& loop, std::filesystem::path data_directory)
    : loop_(loop),
      probe_(loop, std::move(data_directory)),
      server_(loop, [this](const Connection&, std::string_view path, const auto& reply) {
        handle_request(path, reply);
      }) {}

void RoleServer::handle_request(std::string_view path, const HttpServer::Reply& reply) {
  const auto route = kAcceptedRoles.find(path);
  if (route == kAcceptedRoles.end()) {
    return reply(kHttpNotFound, "the paths are /primary, /replica, /read-only and /health\n");
  }
  probe_.check_role([this, &roles = route->second, reply](const ProbeResult& result) {
    if (result.role == kPrimary) primary_time_ = loop_.get_time();
    reply(roles.contains(result.role) ? kHttpOk : kHttpUnavailable, describe_result(result));
  });
}

}  // namespace walwitness::postgres

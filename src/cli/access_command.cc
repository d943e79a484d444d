#include "base/check.h"
#include "cli/commands.h"
#include "io/certificates.h"
#include "program/runtime.h"
#include "protocol/identity.h"
#include "registry/etcd_access.h"

namespace walwitness {
namespace {

struct AccessOptions {
  RuntimeOptions runtime;
  std::string directory;
  std::vector<std::string> identities;
};

Result<etcd::Credentials> load_operator_credentials(const RuntimeOptions& options) {
  if (options.tls.key_file.empty() || !etcd::are_all_https(options.etcd_urls)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "access control needs https:// URLs in --etcd, and an operator's --tls-ca, "
                      "--tls-certificate and --tls-key");
  }
  ASSIGN_OR_RETURN(etcd::Credentials credentials, etcd::load_credentials(options.tls));
  ASSIGN_OR_RETURN(const Identity identity, parse_identity(credentials.user));
  if (identity.role == Identity::Role::kOperator) return credentials;
  return make_error(ErrorCode::kPermissionDenied, "{} is not an operator", credentials.user);
}

Status change_access(const RuntimeOptions& options,
                     const std::function<void(etcd::AccessControl&, Callback<void>)>& action) {
  ASSIGN_OR_RETURN(const auto runtime, Runtime::create(options));
  RETURN_IF_ERROR(runtime->get_registry());
  etcd::AccessControl access(runtime->get_loop(), {.urls = options.etcd_urls,
                                                   .tls = options.tls,
                                                   .request_timeout = std::chrono::seconds(30),
                                                   .require_authentication = false});
  action(access, [&](const Status& status) { runtime->stop(status); });
  return runtime->run([&] { runtime->stop(make_error(ErrorCode::kUnavailable, "interrupted")); });
}

Status grant_access(const AccessOptions& options) {
  // Without a user of its own, the caller would be locked out by the first grant.
  std::vector<etcd::Credentials> users(1);
  ASSIGN_OR_RETURN(users.front(), load_operator_credentials(options.runtime));
  for (const std::string& identity : options.identities) {
    RETURN_IF_ERROR(parse_identity(identity));
    const Result<etcd::Credentials> credentials =
        etcd::load_credentials(get_certificate_files(options.directory, identity));
    if (identity != users.front().user) {
      ASSIGN_OR_RETURN(users.emplace_back(), credentials);
    } else if (credentials && credentials->password != users.front().password) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has another key for {} than --tls-key; another operator must grant it",
                        options.directory, identity);
    }
  }
  return change_access(options.runtime, [&](etcd::AccessControl& access, Callback<void> on_done) {
    access.grant_access(users, std::move(on_done));
  });
}

Status revoke_access(const AccessOptions& options) {
  ASSIGN_OR_RETURN(const etcd::Credentials caller, load_operator_credentials(options.runtime));
  if (std::ranges::count(options.identities, caller.user) > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} cannot revoke its own access; use another operator", caller.user);
  }
  return change_access(options.runtime, [&](etcd::AccessControl& access, Callback<void> on_done) {
    access.revoke_access(options.identities, std::move(on_done));
  });
}

}  // namespace

void add_access_command(CLI::App& program) {
  CLI::App& group =
      *program.add_subcommand("access", "Manage the permissions of identities in etcd");
  group.require_subcommand(1);
  // With shared options, the other subcommand's environment variables would override the flags.
  const auto grant_options = std::make_shared<AccessOptions>();
  const auto revoke_options = std::make_shared<AccessOptions>();
  CLI::App& grant = *group.add_subcommand(
      "grant", "Let identities use the registry keys that they need, and deny all other access");
  grant
      .add_option("--directory", grant_options->directory,
                  "Directory of their certificates and keys")
      ->required();
  CLI::App& revoke = *group.add_subcommand("revoke", "Deny identities all access to the registry");
  for (const auto& [command, options] :
       {std::pair(&grant, grant_options), {&revoke, revoke_options}}) {
    command->add_option("IDENTITY", options->identities, "As for 'certificates create'")
        ->required();
    add_runtime_options(*command, options->runtime);
  }
  set_action(grant, [grant_options] { return grant_access(*grant_options); });
  set_action(revoke, [revoke_options] { return revoke_access(*revoke_options); });
}

}  // namespace walwitness

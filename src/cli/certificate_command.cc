#include "base/check.h"
#include "cli/commands.h"
#include "io/certificates.h"

namespace walwitness {
namespace {

void add_create_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "create", "Create a CA if the directory has none, and create or renew certificates");
  auto request = std::make_shared<CertificateRequest>();
  command.add_option("--directory", request->directory, "Directory of the CA and the new files")
      ->required();
  command
      .add_option("--host", request->hosts,
                  "Host name or IP address at which the holders listen; repeatable. "
                  "Default: those of the renewed certificate, or localhost, 127.0.0.1 and ::1")
      ->allow_extra_args(false);
  command.add_flag("--keep-hosts", request->should_keep_hosts,
                   "Add each --host to those of the renewed certificate");
  command.add_flag("--postgres-node", request->is_postgres_node,
                   "Let a database identity log in to servers that walwitness-setup has prepared");
  command.add_option("--days", request->validity_days, "Validity of the certificates")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str();
  command
      .add_option("IDENTITY", request->identities,
                  "operator:NAME, controller:NAME, witness:NAME, database:STREAM:NAME, "
                  "application:STREAM:NAME, monitor:NAME or etcd:NAME")
      ->required();
  set_action(command, [request]() -> Status {
    RETURN_IF_ERROR(create_certificates(*request));
    for (const std::string& identity : request->identities) {
      const TlsFiles files = get_certificate_files(request->directory, identity);
      fmt::print("{}: --tls-ca {} --tls-certificate {} --tls-key {} --tls-crl {}\n", identity,
                 files.ca_file, files.certificate_file, files.key_file, files.crl_file);
    }
    return {};
  });
}

void add_revoke_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "revoke", "Add every certificate that an identity has had to the CA's revocation list");
  auto directory = std::make_shared<std::string>();
  auto identities = std::make_shared<std::vector<std::string>>();
  command.add_option("--directory", *directory, "Directory of the CA")->required();
  command.add_option("IDENTITY", *identities, "As for 'certificates create'")->required();
  set_action(command, [directory, identities]() -> Status {
    RETURN_IF_ERROR(revoke_certificates(*directory, *identities));
    fmt::print(
        "run 'access revoke', and install {} on every other machine: repeat "
        "'walwitness-setup host' and 'node', or follow \"Revocation\" in docs/security.md\n",
        get_certificate_files(*directory, "ca").crl_file);
    return {};
  });
}

}  // namespace

void add_certificate_command(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("certificates", "Manage certificates for mutual TLS");
  group.require_subcommand(1);
  add_create_command(group);
  add_revoke_command(group);
}

}  // namespace walwitness

#include "base/check.h"
#include "cli/commands.h"
#include "io/certificates.h"

namespace walwitness {

void add_certificate_command(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("certificates", "Manage certificates for mutual TLS");
  group.require_subcommand(1);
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
  command.add_option("--days", request->validity_days, "Validity of the certificates")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str();
  command
      .add_option("IDENTITY", request->identities,
                  "operator:NAME, controller:NAME, witness:NAME, database:STREAM:NAME, "
                  "monitor:NAME or etcd:NAME")
      ->required();
  set_action(command, [request]() -> Status {
    RETURN_IF_ERROR(create_certificates(*request));
    for (const std::string& identity : request->identities) {
      const TlsFiles files = get_certificate_files(request->directory, identity);
      fmt::print("{}: --tls-ca {} --tls-certificate {} --tls-key {}\n", identity, files.ca_file,
                 files.certificate_file, files.key_file);
    }
    return {};
  });
}

}  // namespace walwitness

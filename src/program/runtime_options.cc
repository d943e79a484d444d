#include <arpa/inet.h>

#include "base/logging.h"
#include "io/socket_address.h"
#include "program/runtime.h"
#include "walwitness/configuration.h"

namespace walwitness {
namespace {

bool is_wildcard_address(const std::string& address) {
  return address.starts_with("0.0.0.0:") || address.starts_with("[::]:");
}

CLI::Validator create_name_validator(const std::string& role) {
  return {[role](const std::string& name) {
            const Status status = validate_name(role, name);
            return status ? std::string() : status.error().message;
          },
          ""};
}

}  // namespace

void add_runtime_options(CLI::App& command, RuntimeOptions& options) {
  command.add_option("--etcd", options.etcd_urls, "URLs of the etcd members, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->envname("WALWITNESS_ETCD");
  command.add_option("--tls-ca", options.tls.ca_file, "PEM file of the certificate authority")
      ->envname("WALWITNESS_TLS_CA");
  command
      .add_option("--tls-certificate", options.tls.certificate_file, "PEM file of the certificate")
      ->envname("WALWITNESS_TLS_CERTIFICATE");
  command
      .add_option("--tls-key", options.tls.key_file, "PEM file of the certificate's private key")
      ->envname("WALWITNESS_TLS_KEY");
  command.add_option("--tls-crl", options.tls.crl_file, "PEM file of the CA's revocation list")
      ->envname("WALWITNESS_TLS_CRL");
  command.add_flag(
      "--insecure", options.is_insecure,
      "Allow listening outside loopback without TLS, and an etcd without access control");
  add_choice_option<LogLevel>(command, "--log-level", set_log_level,
                              {{"debug", LogLevel::kDebug},
                               {"info", LogLevel::kInfo},
                               {"warning", LogLevel::kWarning},
                               {"error", LogLevel::kError}},
                              "Lowest level that is logged");
}

void add_server_options(CLI::App& command, ServerOptions& options) {
  add_config_option(command);
  options.name = get_local_host_name();
  command.add_option("--name", options.name, "Unique name of this node (default: the host name)")
      ->check(create_name_validator("node"));
  command.add_option("--zone", options.zone, "Nodes of one zone have a short round trip")
      ->check(create_name_validator("zone"))
      ->capture_default_str();
  command
      .add_option("--failure-domain", options.failure_domain,
                  "The rack or availability zone within --zone, whose machines can fail together")
      ->check(create_name_validator("failure domain"));
  add_runtime_options(command, options);
  add_duration_option(command, "--poll-duration", options.poll_duration,
                      "How long a busy event loop polls before it sleeps");
}

bool is_loopback_address(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  in_addr parsed{};
  if (inet_pton(AF_INET, host.c_str(), &parsed) == 1) {
    return ntohl(parsed.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "localhost" || host == "[::1]";
}

Status check_advertised_address(const RuntimeOptions& options, const std::string& listen_address,
                                const std::string& advertise_address) {
  const std::string& address = advertise_address.empty() ? listen_address : advertise_address;
  if (!is_wildcard_address(address) || options.etcd_urls.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "other nodes cannot connect to '{}'; set --advertise HOST:PORT", address);
}

std::string derive_advertised_address(const std::string& listen_address,
                                      const std::string& advertise_address,
                                      const std::string& node_address) {
  if (!advertise_address.empty() || !is_wildcard_address(listen_address) ||
      listen_address.ends_with(":0")) {
    return advertise_address;
  }
  return node_address.substr(0, node_address.rfind(':')) +
         listen_address.substr(listen_address.rfind(':'));
}

Status check_listen_address(const RuntimeOptions& options, const std::string& address) {
  if (options.is_insecure || !options.tls.ca_file.empty() || is_loopback_address(address))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "address '{}' is not a loopback HOST:PORT; set --tls-ca, --tls-certificate and "
                    "--tls-key, or pass --insecure",
                    address);
}

}  // namespace walwitness

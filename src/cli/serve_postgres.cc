#include "cli/serve_postgres.h"

namespace walwitness {

void add_postgres_adapter_options(CLI::App& command, postgres::AdapterOptions& options) {
  command.add_option("--postgres-listen", options.listen_address,
                     "HOST:PORT at which PostgreSQL standbys stream from this host");
  add_advertise_option(command, "--postgres-advertise", options.advertise_address,
                       "HOST:PORT at which standbys reach this host, if not --postgres-listen");
  command.add_option("--postgres-users", options.users_file,
                     "File with one line 'USER STREAM SECRET' per user that may stream");
  command
      .add_option("--postgres-passfile", options.password_file,
                  "libpq password file for connections to PostgreSQL nodes")
      ->check(CLI::ExistingFile);
}

Result<std::shared_ptr<Adapter>> create_postgres_adapter(postgres::AdapterOptions options,
                                                         const RuntimeOptions& runtime_options,
                                                         const Runtime& runtime) {
  options.tls = runtime.get_tls_context();
  options.require_tls = !options.listen_address.empty() &&
                        (options.tls || !(runtime_options.is_insecure ||
                                          is_loopback_address(options.listen_address)));
  if (options.require_tls && !options.tls) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--postgres-listen '{}' needs TLS, because it is not a loopback HOST:PORT; set "
        "--tls-ca, --tls-certificate and --tls-key, or pass --insecure",
        options.listen_address);
  }
  return postgres::create_adapter(std::move(options));
}

}  // namespace walwitness

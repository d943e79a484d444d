#include "postgres_control/node/statements.h"

#include "base/check.h"
#include "io/socket_address.h"
#include "postgres/naming.h"
#include "postgres/session_options.h"

namespace walwitness::postgres {
namespace {

constexpr std::string_view kSessionOptions =
    "-c walwitness.administrative=on -c statement_timeout=60s";

}  // namespace

std::string quote_literal(std::string_view text) {
  return "E" + quote_text(text, '\'');
}

PqOptions make_admin_options(const Configuration& configuration, const std::string& address) {
  return {address,
          {{"user", get_setting(configuration, kAdminUserSetting)},
           {"dbname", get_setting(configuration, kDatabaseSetting)},
           {"sslmode", get_setting(configuration, kSslModeSetting)},
           {"application_name", "walwitness_control"},
           {"client_encoding", "SQL_ASCII"},
           {"options", make_session_options(kSessionOptions)}}};
}

Result<ConnectionParameters> make_login(const Configuration& configuration,
                                        const std::string& address, const std::string& user) {
  ASSIGN_OR_RETURN(const HostAndPort endpoint, parse_address(address));
  return ConnectionParameters{{"host", endpoint.host},
                              {"port", std::to_string(endpoint.port)},
                              {"user", user},
                              {"sslmode", get_setting(configuration, kSslModeSetting)}};
}

std::string make_set_statement(std::string_view name, std::string_view value) {
  return fmt::format("ALTER SYSTEM SET {} = {}", name, quote_literal(value));
}

std::string make_reset_statement(std::string_view name) {
  return fmt::format("ALTER SYSTEM RESET {}", name);
}

std::string make_create_slot_statement(std::string_view slot, std::string_view source_slot) {
  if (source_slot.empty()) {
    return fmt::format("SELECT pg_create_physical_replication_slot({}, true)", quote_literal(slot));
  }
  return fmt::format("SELECT pg_copy_physical_replication_slot({}, {})", quote_literal(source_slot),
                     quote_literal(slot));
}

std::string make_create_unreserved_slot_statement(std::string_view slot) {
  return fmt::format("SELECT pg_create_physical_replication_slot({}, false)", quote_literal(slot));
}

std::string_view get_configuration_error_query() {
  return R"(SELECT coalesce(string_agg(format('%s:%s: %s', sourcefile, sourceline, error), '; '),
      'its postmaster does not reload, or its command line has that setting')
    FROM pg_file_settings WHERE error IS NOT NULL)";
}

// No SQL function returns these fields of ControlFileData. Their positions are the same in
// PostgreSQL 15 to 18.
std::string_view get_insufficient_setting_query() {
  return R"(SELECT name, required_value FROM (VALUES ('max_connections', 180),
        ('max_worker_processes', 184), ('max_wal_senders', 188), ('max_prepared_transactions', 192),
        ('max_locks_per_transaction', 196)) AS field(name, start),
      pg_read_binary_file('global/pg_control', start, 4) AS bytes,
      LATERAL (SELECT sum(get_byte(bytes, index) << 8 * index) FROM generate_series(0, 3) AS index)
        AS control(required_value)
    WHERE pg_is_in_recovery() AND required_value > current_setting(name)::int)";
}

// The flush position can lie inside a record. The local commit flushes the restore point.
std::string make_end_record_query(std::string_view name) {
  return fmt::format(
      "SET LOCAL synchronous_commit = local; SELECT pg_create_restore_point({}), "
      "pg_current_xact_id()",
      quote_literal(name));
}

// The witness can reconnect between the two calls, and a walsender that is blocked in a send needs
// a second signal.
std::string make_drop_slot_statement(std::string_view slot) {
  return "DO " + quote_literal(fmt::format(R"(BEGIN LOOP BEGIN
      PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = {0};
      PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = {0};
      EXIT;
    EXCEPTION WHEN object_in_use THEN PERFORM pg_sleep(0.001); END; END LOOP; END)",
                                           quote_literal(slot)));
}

}  // namespace walwitness::postgres

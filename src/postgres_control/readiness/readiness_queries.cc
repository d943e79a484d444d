#include "postgres_control/readiness/readiness_queries.h"

#include <fmt/ranges.h>

#include "io/socket_address.h"
#include "postgres/naming.h"
#include "postgres_control/node/process_work.h"
#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

// A reload applies nothing if the files have a syntax error or an unknown parameter. An invalid
// value, or one that needs a restart, is skipped alone. A witness opens two replication connections
// and two for SQL, and at least one client must fit beside them.
constexpr std::string_view kInspectionFormat = R"(
WITH file_settings AS MATERIALIZED (SELECT * FROM pg_file_settings),
  sessions AS MATERIALIZED (
    SELECT backend_type FROM pg_stat_activity WHERE NOT starts_with(application_name, {prefix})),
  insufficient AS MATERIALIZED ({insufficient_settings}),
  limits(name, free_count, required_count) AS (VALUES
    ('max_replication_slots', current_setting('max_replication_slots')::int -
      (SELECT count(*) FROM pg_replication_slots
       WHERE NOT starts_with(slot_name, {prefix}) AND NOT starts_with(slot_name, {slot_prefix})), 2),
    ('max_wal_senders', current_setting('max_wal_senders')::int -
      (SELECT count(*) FROM sessions WHERE backend_type = 'walsender'), 2),
    ('max_connections', current_setting('max_connections')::int -
      current_setting('superuser_reserved_connections')::int -
      coalesce(current_setting('reserved_connections', true)::int, 0) -
      (SELECT count(*) FROM sessions WHERE backend_type = 'client backend'), 3),
    ('the CONNECTION LIMIT of role ' || {user},
      (SELECT nullif(rolconnlimit, -1) FROM pg_roles WHERE rolname = {user} AND NOT rolsuper), 4),
    ('the CONNECTION LIMIT of database ' || current_database(),
      (SELECT nullif(datconnlimit, -1) FROM pg_database WHERE datname = current_database()), 4))
SELECT format('it ignores every reload, because of an error%s: %s%s; correct the file',
    ' in ' || sourcefile || ' line ' || sourceline, error, ' "' || name || '"')
  FROM file_settings WHERE error IS NOT NULL AND NOT EXISTS (SELECT FROM file_settings WHERE applied)
UNION ALL SELECT format('%s has changed since the last reload, so a failover would load it '
    'untested; run SELECT pg_reload_conf()', current_setting('hba_file'))
  FROM pg_stat_file(current_setting('hba_file'), true)
  WHERE modification BETWEEN pg_conf_load_time() AND now()
    AND NOT EXISTS (SELECT FROM pg_hba_file_rules WHERE error IS NOT NULL)
UNION ALL SELECT format('%s sets default_transaction_read_only, so clients could not write; '
    'remove that and reload', sourcefile)
  FROM file_settings WHERE applied AND lower(name) = 'default_transaction_read_only'
    AND setting ~* '^(on|t|y|1)'
UNION ALL SELECT format('%s leaves %s free, and a primary needs %s; free some, or raise the limit',
    name, greatest(free_count, 0), required_count)
  FROM limits WHERE free_count < required_count
UNION ALL SELECT format('%1$s=%2$s is below the primary''s, so its replay has stopped; run ALTER '
    'SYSTEM SET %1$s = %3$s and restart', name, current_setting(name), required_value)
  FROM insufficient
UNION ALL SELECT 'its replay is paused; run SELECT pg_wal_replay_resume()'
  WHERE CASE WHEN pg_is_in_recovery() THEN pg_is_wal_replay_paused() END
    AND NOT EXISTS (TABLE insufficient)
UNION ALL SELECT 'its standby.signal is missing, so a promotion would end the server; create it'
  WHERE pg_is_in_recovery() AND (pg_stat_file('standby.signal', true)).size IS NULL)";

/// Differs from kNamePrefix, because the slots with that prefix record a node's terms.
constexpr std::string_view kSlotPrefix = "readiness_check_";

/// Base backups and pg_rewind skip files with the prefix pgsql_tmp.
constexpr std::string_view kProblemFile = "pgsql_tmp.walwitness_check";
constexpr std::string_view kFingerprintFile = "pgsql_tmp.walwitness_fingerprint";

constexpr std::string_view kFileScript = R"(
read -r required_bytes
for path in . global/pg_control pg_wal pg_wal/archive_status; do
  [ -w "$path" ] || fail "the server may not write to $PWD/$path; correct its owner and mode"
done
free_bytes=$(($(stat -f -c '%a * %S' pg_wal/)))
[ "$free_bytes" -ge "$required_bytes" ] ||
  fail "pg_wal has $free_bytes bytes free, and a new timeline needs $required_bytes; free space")";

// The rest of the input is a libpq service file, which keeps secrets off the command line.
constexpr std::string_view kLoginScript = R"sh(
IFS= read -r directory && read -r stream
output=$(PGSERVICEFILE=/dev/stdin "$directory/psql" -X -w -c '\q' service=check 2>&1) && exit
case "$output " in *"stream $stream"[\ :]*) [ -n "$stream" ] && exit ;; esac
fail "$output")sh";

// Always fails, to return its text. That write also shows a disk that is full or hangs. An empty
// path selects libpq's default. pg_isready does not log in.
constexpr std::string_view kFingerprintScript = R"sh(
for name in required_bytes directory host port passfile root crl certificate key; do
  IFS= read -r "$name"
done
fail "ran $(for path in . global/pg_control pg_wal pg_wal/archive_status pg_replslot     postgresql.auto.conf; do [ -w "$path" ] || echo "$path"; done
  [ $(($(stat -f -c '%a * %S' pg_wal/))) -ge "$required_bytes" ] || echo full
  stat -L -c %.9Z -- "${passfile:-${PGPASSFILE:-$HOME/.pgpass}}"     "${root:-${PGSSLROOTCERT:-$HOME/.postgresql/root.crt}}"     "${crl:-${PGSSLCRL:-$HOME/.postgresql/root.crl}}"     "${certificate:-${PGSSLCERT:-$HOME/.postgresql/postgresql.crt}}"     "${key:-${PGSSLKEY:-$HOME/.postgresql/postgresql.key}}" 2>/dev/null
  [ -z "$host" ] || "$directory/pg_isready" -q -t 2 -h "$host" -p "$port" -U walwitness_check     -d 'sslmode=disable gssencmode=disable' 2>/dev/null || echo unreachable)")sh";

// A reload or a restart precedes every change of a setting, of pg_hba.conf and of a certificate.
constexpr std::string_view kFingerprintFormat = R"(
SELECT hashtextextended(concat(current_setting('readiness_check.problem'),
    pg_postmaster_start_time(), pg_conf_load_time(), pg_is_in_recovery(),
    ARRAY(SELECT pg_ls_dir('pg_tblspc') ORDER BY 1),
    ARRAY(SELECT (role.*, rolvaliduntil < now()) FROM pg_authid AS role
      WHERE rolname IN ({0}, session_user) ORDER BY oid),
    ARRAY(SELECT roleid FROM pg_auth_members WHERE member = to_regrole(quote_ident({0})) ORDER BY 1),
    ARRAY(SELECT (datacl, datallowconn, datconnlimit) FROM pg_database
      WHERE datname = current_database()),
    ARRAY(SELECT setting FROM pg_db_role_setting AS setting ORDER BY setdatabase, setrole)), 0),
  current_setting('wal_level'), current_setting('sync_replication_slots', true) IS NOT NULL,
  current_setting('sync_replication_slots', true) = 'on'
    AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'slotsync worker'), {1})";

constexpr char kProgramDirectoryExpression[] =
    "(SELECT setting FROM pg_config WHERE name = 'BINDIR')";

/// Runs `script` in the data directory, with the values of the SQL expressions in `input_lines` as
/// its input, so that no value passes through the shell's syntax. A standby can copy only to a
/// program, so a failure's text comes back through `result_file`, in readiness_check.problem.
std::string make_script_statement(std::string_view script,
                                  const std::vector<std::string>& input_lines,
                                  std::string_view result_file) {
  const std::string program =
      fmt::format(R"(fail() {{ printf %s "$1" >{}; exit 1; }}; {})", result_file, script);
  const std::string block =
      fmt::format(R"(BEGIN
      PERFORM set_config('readiness_check.problem', '', false);
      COPY (SELECT unnest(ARRAY[{}])) TO PROGRAM {} (FORMAT csv, DELIMITER E'\1', QUOTE E'\2',
        NULL E'\3');
    EXCEPTION WHEN external_routine_exception THEN
      PERFORM set_config('readiness_check.problem',
        coalesce(nullif(pg_read_file('{}', 0, 600, true), ''), 'a shell command failed'), false);
    END)",
                  fmt::join(input_lines, ", "), quote_literal(program), result_file);
  return "DO " + quote_literal(block);
}

std::string make_script_query(std::string_view script,
                              const std::vector<std::string>& input_lines) {
  return make_script_statement(script, input_lines, kProblemFile) +
         R"(; SELECT regexp_replace(problem, '\s+', ' ', 'g')
         FROM current_setting('readiness_check.problem') AS problem WHERE problem <> '')";
}

/// A promotion copies the current segment, and the next one follows soon.
std::string format_required_bytes(uint64_t segment_bytes) {
  return std::to_string(2 * segment_bytes);
}

}  // namespace

std::string make_inspection_query(const Configuration& configuration) {
  return fmt::format(
      kInspectionFormat, fmt::arg("prefix", quote_literal(kNamePrefix)),
      fmt::arg("insufficient_settings", get_insufficient_setting_query()),
      fmt::arg("slot_prefix", quote_literal(kSlotPrefix)),
      fmt::arg("user", quote_literal(get_setting(configuration, kReplicationUserSetting))));
}

std::string make_configuration_write_query() {
  // Each client sets this parameter for itself, so the file has no entry to lose.
  return make_reset_statement("application_name");
}

std::string make_slot_query() {
  return fmt::format(
      "SELECT FROM pg_create_physical_replication_slot({} || pg_backend_pid(), true, true) "
      "WHERE pg_drop_replication_slot(slot_name) IS NULL",
      quote_literal(kSlotPrefix));
}

std::string make_file_query(uint64_t segment_bytes) {
  return make_script_query(kFileScript, {format_required_bytes(segment_bytes)});
}

std::string make_login_query(ConnectionParameters parameters, const std::string& absent_stream) {
  parameters["dbname"] = "replication";
  parameters["replication"] = "true";
  parameters["application_name"] = kAuxiliaryApplicationName;
  parameters["connect_timeout"] = "2";
  std::vector<std::string> lines = {kProgramDirectoryExpression, quote_literal(absent_stream),
                                    "'[check]'"};
  for (const auto& [keyword, value] : parameters) {
    lines.push_back(quote_literal(fmt::format("{}={}", keyword, value)));
  }
  return make_script_query(kLoginScript, lines);
}

std::string make_fingerprint_query(const Configuration& configuration, const NodeState& state,
                                   const std::string& host_address) {
  const HostAndPort host = parse_address(host_address).value_or(HostAndPort{});
  std::vector<std::string> lines = {
      quote_literal(format_required_bytes(state.metadata.segment_bytes)),
      kProgramDirectoryExpression, quote_literal(host.host),
      quote_literal(std::to_string(host.port))};
  ConnectionParameters parameters = parse_conninfo(state.primary_conninfo);
  for (const char* keyword : {"passfile", "sslrootcert", "sslcrl", "sslcert", "sslkey"}) {
    lines.push_back(quote_literal(parameters[keyword]));
  }
  return make_script_statement(kFingerprintScript, lines, kFingerprintFile) + ";" +
         make_postmaster_sample_statement() +
         fmt::format(kFingerprintFormat,
                     quote_literal(get_setting(configuration, kReplicationUserSetting)),
                     kSampleExpression);
}

}  // namespace walwitness::postgres

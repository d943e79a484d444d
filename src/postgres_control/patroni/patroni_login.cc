#include "postgres_control/patroni/patroni_login.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/logging.h"
#include "io/process.h"
#include "postgres_control/node/conninfo.h"
#include "postgres_control/node/server_program.h"

namespace walwitness::postgres {
namespace {

/// Base backups skip files with the prefix pgsql_tmp, and pg_rewind does so in subdirectories.
constexpr char kPasswordCopyFile[] = "global/pgsql_tmp.walwitness_passfile";

/// Runs in the data directory, with the variables `file` and `user`. Patroni's lines are
/// HOST:PORT:*:USER:PASSWORD. printf is a builtin, so the password is on no command line.
std::string make_copy_script() {
  return fmt::format(R"sh(umask 077
line=$(grep -aF -m 1 -e ":*:$user:" -- "$file") ||
  {{ echo "Patroni's password file $file has no line for user $user" >&2; exit 1; }}
rm -f {0}.new && printf '*:*:*:*:%s\n' "${{line#*":*:$user:"}}" >{0}.new && mv {0}.new {0})sh",
                     kPasswordCopyFile);
}

}  // namespace

std::string_view get_patroni_conninfo_query() {
  return R"(SELECT coalesce((SELECT setting FROM pg_file_settings WHERE name = 'primary_conninfo'
    AND sourcefile NOT LIKE '%/postgresql.auto.conf' ORDER BY seqno DESC LIMIT 1), ''))";
}

std::optional<PatroniLogin> parse_patroni_login(const std::string& conninfo) {
  ConnectionParameters parameters = parse_conninfo(conninfo);
  if (parameters["user"].empty()) return std::nullopt;
  return PatroniLogin{parameters["user"], parameters["passfile"]};
}

WalSource apply_patroni_login(WalSource source, const PatroniLogin& login) {
  source.user = login.user;
  source.password_file = login.password_file.empty() ? "" : kPasswordCopyFile;
  return source;
}

Statements plan_password_copy(const PatroniLogin& login) {
  if (login.password_file.empty()) return {};
  return {make_program_statement("IFS= read -r file && IFS= read -r user; " + make_copy_script(),
                                 {login.password_file, login.user})};
}

Result<WalSource> adopt_patroni_login(const DataDirectory& directory, const WalSource& source) {
  ASSIGN_OR_RETURN(const std::string conninfo,
                   directory.read_setting("primary_conninfo", /*reads_auto_file=*/false));
  const std::optional<PatroniLogin> login = parse_patroni_login(conninfo);
  if (!login) return source;
  if (!login->password_file.empty()) {
    ASSIGN_OR_RETURN(
        const ProcessResult result,
        run_process({"/bin/sh", "-c", R"(cd "$1" || exit; file=$2 user=$3; )" + make_copy_script(),
                     "sh", directory.get_path(), login->password_file, login->user}));
    // Patroni is stopped, and a reboot can have removed its file.
    if (result.exit_status != 0) {
      log_warning("the standby logs in as user {}, because copying the password failed: {}",
                  source.user, result.standard_error);
      return source;
    }
  }
  return apply_patroni_login(source, *login);
}

}  // namespace walwitness::postgres

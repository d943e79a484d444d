#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "postgres_control/node/node_plans.h"
#include "postgres_control/rejoin/data_directory.h"

/// The login with which Patroni points a standby at a witness. Patroni's password file matches only
/// the server that Patroni chose, so walwitness uses a copy that matches any server. The password
/// never leaves the node.
namespace walwitness::postgres {

struct PatroniLogin {
  std::string user;
  /// Empty if the user has no password.
  std::string password_file;
};

/// Returns one row, with the primary_conninfo that Patroni has written or an empty string.
std::string_view get_patroni_conninfo_query();
/// Returns nullopt if `conninfo` names no user, as on a node that Patroni started as its leader.
std::optional<PatroniLogin> parse_patroni_login(const std::string& conninfo);

/// Returns `source` with `login`. It requires the statements of plan_password_copy.
WalSource apply_patroni_login(WalSource source, const PatroniLogin& login);
Statements plan_password_copy(const PatroniLogin& login);

/// Does all of the above for a stopped node. Returns `source` unchanged if its files have no login.
Result<WalSource> adopt_patroni_login(const DataDirectory& directory, const WalSource& source);

}  // namespace walwitness::postgres

#pragma once

#include <string>
#include <string_view>

#include "postgres/module_protocol.h"
#include "walwitness/configuration.h"

/// The names and settings on which the witness, the controller and the PostgreSQL nodes agree.
namespace walwitness::postgres {

/// The slot on the primary that follows the slowest active standby.
inline constexpr std::string_view kRetentionSlotName = "walwitness_retention";
/// The slot on the primary that follows the confirmed position, while synchronized_standby_slots
/// lists it. Unlike the slot of a term, it keeps its name.
inline constexpr std::string_view kConfirmedSlotName = "walwitness_confirmed";
/// The slot on the primary that keeps the standbys' catalog_xmin across changes of the witness.
inline constexpr std::string_view kFeedbackSlotName = "walwitness_feedback";
/// The application_name of a witness's connections that acknowledge nothing.
inline constexpr std::string_view kAuxiliaryApplicationName = "walwitness_auxiliary";

/// Returns a witness's application_name and slot name on the primary; see WitnessName.
std::string get_witness_name(Term term, uint64_t added_revision = 0);

/// Returns a standby's primary_slot_name on the witness: `replica` in lower case, with '.' and '-'
/// replaced by '_'.
std::string get_slot_name(std::string_view replica);
/// Returns nullptr unless exactly one replica has that slot name.
const Member* find_replica_by_slot_name(const Configuration& configuration,
                                        std::string_view slot_name);

/// A key of Configuration::settings, and the value that applies while the key is absent.
struct Setting {
  std::string_view key;
  std::string_view default_value;
};

/// The role with which a witness connects to database nodes. Needs LOGIN and REPLICATION.
inline constexpr Setting kReplicationUserSetting{"replication_user", "walwitness"};
/// The role with which controllers and commands connect to database nodes.
inline constexpr Setting kAdminUserSetting{"admin_user", "postgres"};
/// The database of SQL connections.
inline constexpr Setting kDatabaseSetting{"database", "postgres"};
/// libpq's sslmode for connections to database nodes.
inline constexpr Setting kSslModeSetting{"sslmode", "prefer"};
/// The user with which standbys connect to the witness. Empty means the stream's name.
inline constexpr Setting kStandbyUserSetting{"standby_user", ""};
/// The most WAL that kRetentionSlotName keeps on the primary.
inline constexpr Setting kPrimaryRetentionSetting{"primary_retention", "8GiB"};
/// A primary without the walwitness module is asynchronous with "on", only reported as unprotected
/// with "warn", and protected with "off".
inline constexpr Setting kRequireModuleSetting{"require_module", "on"};

std::string get_setting(const Configuration& configuration, const Setting& setting);
bool is_module_required(const Configuration& configuration);
uint64_t get_primary_retention(const Configuration& configuration);
std::string get_standby_user(const Configuration& configuration);

/// Checks the values of the settings above, and that the nodes have distinct slot names.
Status validate_postgres_configuration(const Configuration& configuration);

}  // namespace walwitness::postgres

#pragma once

#include <string>
#include <string_view>

#include "postgres/pq_connection.h"
#include "postgres_control/node/conninfo.h"
#include "walwitness/configuration.h"

/// Builds the SQL and the connection strings with which database nodes are controlled.
namespace walwitness::postgres {

/// Keeps the primary's WAL from the end of one term's slot to the creation of the next one's.
inline constexpr std::string_view kHandoverSlotName = "walwitness_handover";
/// The primary_slot_name of a node that was stopped because it left the stream's history. No
/// witness has this slot, so the node neither streams nor catches up if it is started again.
inline constexpr std::string_view kDivergedSlotName = "walwitness_diverged";
/// The primary_slot_name that ends a handover. No server has this slot, so the standby receives no
/// more log.
inline constexpr std::string_view kUnverifiedSlotName = "walwitness_unverified";
inline constexpr std::string_view kReloadStatement = "SELECT pg_reload_conf()";

std::string quote_literal(std::string_view text);

/// Returns the options of a superuser's SQL connection to the node at `address`.
PqOptions make_admin_options(const Configuration& configuration, const std::string& address);
/// Returns `host`, `port`, `user` and `sslmode`.
Result<ConnectionParameters> make_login(const Configuration& configuration,
                                        const std::string& address, const std::string& user);

/// `name` must be a constant. ALTER SYSTEM cannot share a query with another statement.
std::string make_set_statement(std::string_view name, std::string_view value);
std::string make_reset_statement(std::string_view name);

/// Reserves WAL from the position of `source_slot`, or from the last checkpoint if that is empty.
std::string make_create_slot_statement(std::string_view slot, std::string_view source_slot = "");
/// The slot has no position, and keeps no WAL, until its client reports one.
std::string make_create_unreserved_slot_statement(std::string_view slot);
/// Ends the slot's walsender, if it has one. Does nothing if the slot does not exist.
std::string make_drop_slot_statement(std::string_view slot);

/// Its result tells why a reload has no effect.
std::string_view get_configuration_error_query();

/// Has a row with `name` and `required_value` for each setting of a standby that is below the
/// primary's. Replay then pauses, and pg_wal_replay_resume() ends the server.
std::string_view get_insufficient_setting_query();

/// Its first column is a flushed record end above all log that the primary has written before.
std::string make_end_record_query(std::string_view name);

}  // namespace walwitness::postgres

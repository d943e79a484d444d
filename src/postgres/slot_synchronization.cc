#include "postgres/slot_synchronization.h"

#include <fmt/ranges.h>

namespace walwitness::postgres {
namespace {

constexpr std::string_view kSearchPathQuery = "SELECT pg_catalog.set_config('search_path',";
/// Asks whether the server is a standby, and whether it has the standby's physical slot.
constexpr std::string_view kValidationQuery = "SELECT pg_is_in_recovery(), count(*) = 1";

std::vector<std::string_view> list_slot_columns(uint64_t server_version_number) {
  std::vector<std::string_view> names = {"slot_name",   "plugin",       "confirmed_flush_lsn",
                                         "restart_lsn", "catalog_xmin", "two_phase"};
  if (server_version_number >= 180000) names.emplace_back("two_phase_at");
  names.insert(names.end(), {"failover", "database", "invalidation_reason"});
  return names;
}

}  // namespace

std::string get_failover_slot_query(uint64_t server_version_number) {
  if (server_version_number < 170000) return "";
  return fmt::format(
      "SELECT {} FROM pg_catalog.pg_replication_slots WHERE failover and NOT temporary",
      fmt::join(list_slot_columns(server_version_number), ", "));
}

std::string answer_synchronization_query(const ClusterView& cluster, std::string_view query) {
  const std::string completion = encode_command_complete("SELECT");
  if (query.starts_with(kSearchPathQuery)) return encode_row({{"set_config", ""}}) + completion;
  if (query.starts_with(kValidationQuery)) {
    return encode_row({{"pg_is_in_recovery", "f"}, {"has_slot", "t"}}) + completion;
  }
  // An empty result would make the standby drop its copies.
  const std::optional<FailoverSlots>& slots = cluster.get_failover_slots();
  if (!slots) {
    return encode_error({sqlstate::kCannotConnectNow,
                         "the witness has no current list of the primary's failover slots"},
                        /*is_fatal=*/false);
  }
  if (query != get_failover_slot_query(slots->server_version_number)) {
    return encode_error({sqlstate::kFeatureNotSupported,
                         "a witness answers only the queries of slot synchronization"},
                        /*is_fatal=*/false);
  }
  std::string reply = encode_row_description(list_slot_columns(slots->server_version_number));
  for (const PqResult::Row& row : slots->rows) reply += encode_data_row(row);
  return reply + completion;
}

}  // namespace walwitness::postgres

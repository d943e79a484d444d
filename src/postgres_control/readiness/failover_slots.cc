#include "postgres_control/readiness/failover_slots.h"

#include <fmt/format.h>

#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/units.h"
#include "controller/database/database_driver.h"
#include "io/local_files.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/patroni/patroni_slots.h"
#include "postgres_control/rejoin/local_wal.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr std::string_view kUsableSlotQuery = R"(
SELECT slot_name::text FROM pg_replication_slots AS slot
WHERE to_jsonb(slot) @> '{"failover": true, "temporary": false, "invalidation_reason": null}'
ORDER BY 1)";

constexpr std::string_view kLostSlotFormat = R"(
SELECT format('its promotion would lose the failover slot %s%s; %s',
    array_to_string(names[:3], ', '), ' and ' || nullif(greatest(cardinality(names) - 3, 0), 0) || ' more',
    coalesce(fix, 'let the slot''s consumer advance, or rejoin it')), fix IS NULL
FROM (SELECT array_agg(name ORDER BY name) AS names FROM unnest(string_to_array({}, ',')) AS name
    WHERE name NOT IN ({})) AS lost,
  (SELECT CASE
    WHEN current_setting('wal_level') <> 'logical' THEN 'set wal_level = logical and restart it'
    WHEN NOT current_setting('hot_standby_feedback')::bool THEN 'set hot_standby_feedback = on'
    WHEN {} THEN {}
    WHEN NOT current_setting('sync_replication_slots')::bool THEN 'set sync_replication_slots = on'
    WHEN current_setting('primary_conninfo') !~ 'dbname' THEN 'add dbname to primary_conninfo'
    END AS fix) AS settings
WHERE names IS NOT NULL)";

/// A slot that needs more WAL is left to PostgreSQL, because the copy would delay the repair.
constexpr uint64_t kMaxSlotLagBytes = kGiB;
constexpr Duration kConfirmationTimeout = std::chrono::seconds(5);

/// The file pg_replslot/NAME/state of versions 17 and 18.
struct SlotFile {
  static constexpr uint32_t kVersion = 5;

  uint32_t magic;
  /// Covers the following fields.
  uint32_t checksum;
  uint32_t version;
  char identity_and_horizons[84];
  uint64_t restart_lsn;
  uint32_t invalidation_cause;
  uint32_t padding;
  uint64_t confirmed_flush_lsn;
  char decoding_options[73];
  bool is_synchronized;
  bool is_failover;
  char end[5];

  std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(this), sizeof(*this)};
  }
  uint32_t compute_own_checksum() const {
    return compute_checksum(get_bytes().substr(offsetof(SlotFile, version)));
  }
};
static_assert(sizeof(SlotFile) == 200 && offsetof(SlotFile, is_synchronized) == 193);

Result<SlotFile> parse_slot_file(const std::string& path, const std::string& bytes) {
  SlotFile file{};
  std::memcpy(&file, bytes.data(), std::min(bytes.size(), sizeof(file)));
  if (bytes.size() == sizeof(file) && file.version == SlotFile::kVersion &&
      file.checksum == file.compute_own_checksum()) {
    return file;
  }
  return make_error(ErrorCode::kCorruption, "{} has an unknown format (size={}, version={})", path,
                    bytes.size(), file.version);
}

Result<SlotFile> read_slot_file(ClusterClient& client, const Configuration& active,
                                const std::string& name) {
  const std::string path = fmt::format("pg_replslot/{}/state", name);
  ASSIGN_OR_RETURN(const std::string bytes, read_primary_file(client, active, path));
  return parse_slot_file(path, bytes);
}

/// Decoding that starts at `restart_lsn` without the snapshot of that position can skip
/// transactions. A slot that has never advanced has none, and needs none.
Status copy_snapshot(ClusterClient& client, const Configuration& active, const std::string& name,
                     Lsn restart_lsn, const DataDirectory& directory) {
  const std::string path =
      fmt::format("pg_logical/snapshots/{:X}-{:X}.snap", restart_lsn.value >> 32,
                  static_cast<uint32_t>(restart_lsn.value));
  const Result<std::string> bytes = read_primary_file(client, active, path);
  if (bytes) return write_file(directory.get_path() / path, *bytes);
  if (bytes.error().code != ErrorCode::kNotFound) return make_error(bytes.error());
  const std::string query =
      fmt::format("SELECT FROM pg_replication_slots WHERE slot_name = {} AND restart_lsn = '{}'",
                  quote_literal(name), format_lsn(restart_lsn));
  ASSIGN_OR_RETURN(const PqResult result, client.run_query(active, active.primary, query));
  if (!result.rows.empty()) return {};
  return make_error(ErrorCode::kConflict, "slot {} has advanced, and {} is gone", name, path);
}

/// Decoding needs these files to read a catalog that was rewritten after restart_lsn, and a standby
/// without the slot has deleted them. Call this before reading a slot, which then needs no file
/// that the primary removes meanwhile. Replay completes a file that is still growing.
Status copy_rewrite_mappings(ClusterClient& client, const Configuration& active,
                             const DataDirectory& directory) {
  ASSIGN_OR_RETURN(const PqResult names, client.run_query(active, active.primary,
                                                          "SELECT name FROM pg_ls_logicalmapdir() "
                                                          "WHERE name ~ '^map-[-_0-9A-Fa-f]+$'"));
  for (const PqResult::Row& row : names.rows) {
    const std::string path = "pg_logical/mappings/" + *row.at(0);
    const Result<std::string> bytes = read_primary_file(client, active, path);
    if (!bytes && bytes.error().code == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(bytes);
    RETURN_IF_ERROR(write_file(directory.get_path() / path, *bytes));
  }
  return {};
}

Status copy_slot(ClusterClient& client, const Configuration& active,
                 const ClusterMetadata& metadata, const DataDirectory& directory,
                 const std::string& name) {
  ASSIGN_OR_RETURN(SlotFile file, read_slot_file(client, active, name));
  const Lsn restart_lsn{file.restart_lsn};
  RETURN_IF_ERROR(copy_snapshot(client, active, name, restart_lsn, directory));
  Lsn commit_lsn;
  RETURN_IF_ERROR(client.wait_until(kConfirmationTimeout, [&]() -> Status {
    ASSIGN_OR_RETURN(const StreamStatus witness, client.get_stream_status(active));
    commit_lsn = witness.commit_lsn;
    if (commit_lsn >= Lsn{file.confirmed_flush_lsn}) return {};
    return make_error(ErrorCode::kTimeout, "slot {} is ahead of the witness", name);
  }));
  // A base backup can start above the witness's log, and its node streams none of the WAL between.
  ASSIGN_OR_RETURN(const ControlData data, directory.read_control_data());
  const Lsn end_lsn = std::max(commit_lsn, data.checkpoint_lsn);
  if (end_lsn - restart_lsn > kMaxSlotLagBytes) {
    return make_error(ErrorCode::kNoSpace, "slot {} needs more than {} of WAL", name,
                      format_size(kMaxSlotLagBytes));
  }
  RETURN_IF_ERROR(fetch_primary_segments(client, active, metadata, restart_lsn, end_lsn,
                                         directory.get_path() / "pg_wal"));
  file.is_synchronized = !has_external_leader(active);
  file.checksum = file.compute_own_checksum();
  // The server deletes a directory with this suffix when it starts.
  const filesystem::path slot_directory = directory.get_path() / "pg_replslot" / name;
  const filesystem::path temporary_directory = slot_directory.string() + ".tmp";
  filesystem::create_directory(temporary_directory, directory.get_path());
  RETURN_IF_ERROR(write_file(temporary_directory / "state", file.get_bytes()));
  // A demoted primary has the original, which PostgreSQL would not synchronize.
  filesystem::remove_all(slot_directory);
  filesystem::rename(temporary_directory, slot_directory);
  return sync_path(slot_directory.parent_path());
}

/// With other settings the server would not start, or the copies would retain WAL forever.
/// Without `uses_worker`, controllers advance them instead of PostgreSQL's slot synchronization.
Result<bool> can_synchronize_slots(const DataDirectory& directory, size_t slot_count,
                                   bool uses_worker) {
  for (const auto& [setting, required_value] : {std::pair{"sync_replication_slots", "on"},
                                                {"hot_standby_feedback", "on"},
                                                {"wal_level", "logical"}}) {
    if (!uses_worker && std::string_view(setting) == "sync_replication_slots") continue;
    ASSIGN_OR_RETURN(const std::string value, directory.read_setting(setting));
    if (value != required_value) return false;
  }
  ASSIGN_OR_RETURN(const std::string limit, directory.read_setting("max_replication_slots"));
  return slot_count <= parse_unsigned("max_replication_slots", limit).value_or(0);
}

Status mark_failover_slots(const DataDirectory& directory, bool is_synchronized) {
  for (const std::string& name : directory.list_slots()) {
    const filesystem::path path = directory.get_path() / "pg_replslot" / name / "state";
    Result<SlotFile> file = parse_slot_file(path, read_file(path).value_or(""));
    if (!file || !file->is_failover || file->is_synchronized == is_synchronized) continue;
    if (is_synchronized) {
      ASSIGN_OR_RETURN(const bool can_synchronize,
                       can_synchronize_slots(directory, 1, /*uses_worker=*/true));
      if (!can_synchronize) return {};
    }
    file->is_synchronized = is_synchronized;
    file->checksum = file->compute_own_checksum();
    RETURN_IF_ERROR(write_file(path, file->get_bytes()));
  }
  return {};
}

}  // namespace

std::string_view get_usable_slot_query() {
  return kUsableSlotQuery;
}

std::string make_lost_slot_query(const Configuration& configuration, const std::string& names) {
  return fmt::format(kLostSlotFormat, quote_literal(names), kUsableSlotQuery,
                     has_external_leader(configuration), quote_literal(kPatroniCopyFix));
}

// A subscription has a slot for each table while it copies that.
std::string make_slot_position_query(const std::string& names) {
  return fmt::format(R"(
SELECT string_agg(slot_name || ' ' || confirmed_flush_lsn, ' ' ORDER BY slot_name)
FROM pg_replication_slots WHERE slot_name = ANY (string_to_array({}, ','))
  AND slot_name !~ '^pg_[0-9]+_sync_' AND pg_current_wal_lsn() - restart_lsn < {})",
                     quote_literal(names), kMaxSlotLagBytes);
}

Statements plan_slot_worker_restart(const NodeState& state) {
  if (!state.is_in_recovery || state.metadata.server_version < "17") return {};
  return {R"(SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE backend_type = 'slotsync worker' AND wait_event ILIKE 'libpqwalreceiver%')"};
}

Status convert_failover_slots(const DataDirectory& directory) {
  return mark_failover_slots(directory, /*is_synchronized=*/true);
}

Status copy_failover_slots(ClusterClient& client, const Configuration& active,
                           const ClusterMetadata& metadata, const DataDirectory& directory) {
  const bool uses_worker = !has_external_leader(active);
  if (!uses_worker) RETURN_IF_ERROR(mark_failover_slots(directory, /*is_synchronized=*/false));
  ASSIGN_OR_RETURN(const PqResult slots,
                   client.run_query(active, active.primary, std::string(kUsableSlotQuery)));
  std::vector<std::string> names;
  for (const PqResult::Row& row : slots.rows) {
    const std::string& name = *row.at(0);
    if (!directory.has_file("pg_replslot/" + name) || directory.is_demoted()) names.push_back(name);
  }
  if (names.empty()) return {};
  ASSIGN_OR_RETURN(const bool can_synchronize,
                   can_synchronize_slots(directory, slots.rows.size(), uses_worker));
  if (!can_synchronize) return {};
  RETURN_IF_ERROR(copy_rewrite_mappings(client, active, directory));
  Status first_failure;
  for (const std::string& name : names) {
    const Status status = copy_slot(client, active, metadata, directory, name);
    if (first_failure) first_failure = status;
  }
  return first_failure;
}

}  // namespace walwitness::postgres

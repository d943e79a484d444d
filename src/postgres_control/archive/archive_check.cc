#include "postgres_control/archive/archive_check.h"

#include "base/check.h"
#include "controller/reconfiguration/archive_handover.h"
#include "postgres_control/archive/archive_plan.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kArchiveTimeout = std::chrono::seconds(20);

Status check_inherited_files(ClusterClient& client, const Configuration& configuration) {
  ASSIGN_OR_RETURN(const NodeState state, client.read_state(configuration, configuration.primary));
  if (!state.has_archive && !kArchivedLsnField.get_value(configuration)) return {};
  ASSIGN_OR_RETURN(const StreamStatus witness, client.get_stream_status(configuration));
  const ArchiveState& archive = witness.archive;
  if (!state.has_archive) {
    if (archive.archived_lsn.value_or(kMaxLsn) >= get_fork_segment_start(state.metadata)) return {};
    return make_error(ErrorCode::kUnavailable, "{} has archive_mode=off",
                      configuration.primary.name);
  }
  ASSIGN_OR_RETURN(const PqResult result,
                   client.run_query(configuration, configuration.primary,
                                    std::string(get_archive_listing_query())));
  const std::string file =
      plan_archiving(state, parse_archive_listing(result), archive, 0, /*has_promoted=*/true)
          .unarchived_file;
  if (file.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "{} has not archived {}", configuration.primary.name,
                    file);
}

}  // namespace

Status wait_for_inherited_files(ClusterClient& client, const Configuration& configuration) {
  if (get_reserved_timeline(configuration) == 0) return {};
  const Status status = client.wait_until(
      kArchiveTimeout, [&] { return check_inherited_files(client, configuration); });
  if (status) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the witness may hold the only copy of WAL that the archive lacks ({}); repair "
                    "the archiver and let a controller run, or pass --force and take a base backup",
                    status.error().message);
}

}  // namespace walwitness::postgres

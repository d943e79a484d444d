#include "postgres_control/promotion/timeline_reservation.h"

#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

/// Patroni restarts a crashed leader as a standby, and promotes it again. A primary that lacks the
/// reserved timeline is still in its first promotion.
bool is_promotion(const Configuration& next, const Configuration& base,
                  const StatusSnapshot& snapshot) {
  if (next.primary.name != base.primary.name) return true;
  const DatabaseStatus* primary = snapshot.find_database(base.primary.name);
  return primary != nullptr && primary->is_in_recovery &&
         primary->incarnation != base.primary.incarnation &&
         primary->newest_timeline >= get_reserved_timeline(base);
}

}  // namespace

uint32_t get_reserved_timeline(const Configuration& configuration) {
  return kTimelineField.get_value(configuration).value_or(0);
}

void reserve_timeline(Configuration& next, const Configuration& base,
                      const SealResponses& responses, const StatusSnapshot& snapshot) {
  if (next.database == DatabaseKind::kNative || !is_promotion(next, base, snapshot)) return;
  uint32_t used_timeline = get_reserved_timeline(base);
  bool has_archive = false;
  for (const auto& [name, status] : snapshot.databases) {
    if (status && status->system_id == base.system_id) {
      used_timeline = std::max(used_timeline, status->newest_timeline);
      has_archive |= status->has_archive;
    }
  }
  for (const auto& [name, response] : responses) {
    used_timeline = std::max(used_timeline, response.archive.foreign_timeline);
    has_archive |= response.archive.archived_lsn.has_value();
  }
  for (const auto& [name, status] : snapshot.witnesses) {
    if (!status || !*status) continue;
    used_timeline = std::max(used_timeline, (*status)->archive.foreign_timeline);
  }
  kTimelineField.set_value(next, used_timeline + 1 + (has_archive ? kSkippedTimelineCount : 0));
}

}  // namespace walwitness

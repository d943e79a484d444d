#include "controller/detection/recovery_policy.h"

#include "controller/database/database_driver.h"
#include "controller/maintenance/witness_rules.h"
#include "protocol/failover_policy.h"

namespace walwitness {
namespace {

/// The pending members come first. The active ones follow, so that the stream serves either way.
ReconfigurationRequest make_finishing_request(const StreamRecord& record) {
  ReconfigurationRequest request = make_in_place_request(record, Cause::kUnfinished);
  if (!record.pending) return request;
  const PendingConfiguration& pending = *record.pending;
  request.assignments.insert(request.assignments.begin(), {pending.primary, pending.witness});
  if (pending.witness != record.active.witness.name) {
    request.is_foreign_zone_intended = pending.cause == get_cause_name(Cause::kMove) ||
                                       pending.cause == get_cause_name(Cause::kCreate);
  }
  return request;
}

}  // namespace

ReconfigurationRequest make_in_place_request(const StreamRecord& record, Cause cause) {
  return {.cause = cause,
          .assignments = {{record.active.primary.name, get_leading_witness(record.active).name}},
          .is_foreign_zone_intended = !record.is_placement_temporary};
}

std::optional<ReconfigurationRequest> make_recovery_request(const StreamRecord& record, Cause cause,
                                                            bool is_auto_failover_enabled) {
  const Configuration& active = record.active;
  const bool may_promote = is_auto_failover_enabled && !has_external_leader(active) &&
                           walwitness::is_auto_failover_enabled(active);
  ReconfigurationRequest request{.cause = cause, .may_place = true};
  switch (cause) {
    case Cause::kPrimaryFailed:
    case Cause::kPrimaryStalled:
      if (!may_promote) return std::nullopt;
      request.may_promote = true;
      request.excluded_nodes = {active.primary.name};
      break;
    case Cause::kWitnessFailed:
    case Cause::kLinkFailed:
      request.assignments = {{active.primary.name, ""}};
      request.excluded_nodes = {get_leading_witness(active).name};
      request.may_promote = may_promote && cause == Cause::kLinkFailed;
      break;
    default:
      request = cause == Cause::kUnfinished ? make_finishing_request(record)
                                            : make_in_place_request(record, cause);
      request.may_promote = may_promote;
      request.may_place = is_auto_failover_enabled || active.term == Term{};
      return request;
  }
  if (!is_auto_failover_enabled) return std::nullopt;
  return request;
}

}  // namespace walwitness

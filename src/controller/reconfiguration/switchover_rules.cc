#include "controller/reconfiguration/switchover_rules.h"

#include <algorithm>

#include "base/units.h"
#include "controller/maintenance/witness_rules.h"

namespace walwitness {
namespace {

std::string describe_missing_answer(const StatusSnapshot& snapshot, const std::string& name) {
  const Error* error = snapshot.find_error(name);
  return fmt::format("{} has not answered{}", name, error ? " (" + error->message + ")" : "");
}

}  // namespace

SwitchoverRules::SwitchoverRules(const ReconfigurationOptions& options, Duration failure_timeout)
    : failure_timeout_(failure_timeout),
      probe_timeout_(options.probe_timeout),
      witness_timeout_(std::max(failure_timeout * 5 / 4, options.request_timeout)) {}

Status SwitchoverRules::check_state_known(const Configuration& base, const StatusSnapshot& snapshot,
                                          Duration wait_duration) const {
  if (is_serving(base, snapshot)) return {};
  const DatabaseStatus* primary = snapshot.find_database(base.primary.name);
  if (!primary) return check_primary_failed(base, snapshot, wait_duration);
  if (!is_primary_serving(base, snapshot)) return {};
  return check_witnesses_failed(base, snapshot, wait_duration);
}

Status SwitchoverRules::check_primary_failed(const Configuration& base,
                                             const StatusSnapshot& snapshot,
                                             Duration wait_duration) const {
  const std::string& primary = base.primary.name;
  const Error* error = snapshot.find_error(primary);
  const bool is_refusing = error && error->code == ErrorCode::kUnavailable;
  for (const Member& witness : list_counted_witnesses(base)) {
    if (!snapshot.witnesses.contains(witness.name)) {
      return make_error(ErrorCode::kUnavailable, "{}",
                        describe_missing_answer(snapshot, witness.name));
    }
    const StreamStatus* status = snapshot.find_witness(witness.name);
    if (!is_witness_serving(base, witness, status) || status->is_primary_stalled) continue;
    // A longer failure timeout allows for delays, which closed connections are not.
    const bool is_closed = is_refusing && !status->is_primary_connected;
    const Duration timeout =
        is_closed ? std::min(failure_timeout_, kDefaultFailureTimeout) : failure_timeout_;
    if (status->primary_silence >= timeout &&
        (is_refusing || wait_duration >= get_primary_timeout())) {
      continue;
    }
    return make_error(ErrorCode::kUnavailable, "primary {}, but log host {} heard it {} ago",
                      describe_missing_answer(snapshot, primary), witness.name,
                      format_duration(status->primary_silence));
  }
  return {};
}

Status SwitchoverRules::check_witnesses_failed(const Configuration& base,
                                               const StatusSnapshot& snapshot,
                                               Duration wait_duration) const {
  const Duration silence = snapshot.find_database(base.primary.name)->witness_silence;
  for (const Member& witness : list_counted_witnesses(base)) {
    if (const StreamStatus* status = snapshot.find_witness(witness.name)) {
      const bool has_lost_term = status->role == WitnessRole::kStale ||
                                 status->incarnation != witness.incarnation ||
                                 status->promised_term > base.term;
      if (has_lost_term) continue;
    }
    const bool has_answered =
        snapshot.witnesses.contains(witness.name) && !snapshot.find_error(witness.name);
    if (has_answered) {
      if (wait_duration >= failure_timeout_) continue;
      return make_error(ErrorCode::kUnavailable, "log host {} does not serve term={} yet",
                        witness.name, base.term);
    }
    if (wait_duration >= witness_timeout_ && silence >= failure_timeout_) continue;
    return make_error(ErrorCode::kUnavailable, "log host {}, but primary {} serves",
                      describe_missing_answer(snapshot, witness.name), base.primary.name);
  }
  return {};
}

}  // namespace walwitness

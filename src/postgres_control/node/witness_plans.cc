#include "postgres_control/node/witness_plans.h"

#include <fmt/format.h>

#include <algorithm>

#include "postgres/naming.h"
#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

/// The new witness's slot, and the handover slot of the next seal.
constexpr uint64_t kRequiredFreeSlotCount = 2;

}  // namespace

bool has_superseding_witnesses(const Configuration& configuration, const NodeState& state) {
  for (const std::string& slot : list_term_slots(state, configuration.term)) {
    if (decode_witness_name(slot).revision > configuration.revision) return true;
  }
  const WitnessList& adopted = state.promised_list;
  if (adopted.term != configuration.term || adopted.revision == 0) return false;
  return adopted.revision > configuration.revision ||
         (adopted.revision == configuration.revision &&
          adopted.names != make_witness_list(configuration).names);
}

WitnessList get_expected_list(const Configuration& configuration, const NodeState& state) {
  return make_witness_list(configuration, state.promised_list);
}

Statements plan_witness_list(const Configuration& configuration, const NodeState& state) {
  const WitnessList list = get_expected_list(configuration, state);
  if (list == state.required_list && list == state.promised_list) return {};
  return {make_set_statement("synchronous_standby_names", format_witness_list(list)),
          std::string(kReloadStatement)};
}

std::string_view get_module_query() {
  return R"(SELECT current_setting('walwitness.version', true) <> ''
      OR current_setting('session_preload_libraries') ~ 'walwitness')";
}

std::string describe_mirror_problem(const Configuration& configuration, const NodeState& state,
                                    bool has_module) {
  if (!state.is_attached() || (!has_module && is_module_required(configuration))) {
    return "it is not attached; run 'walwitness postgres attach'";
  }
  if (state.free_slot_count < kRequiredFreeSlotCount) {
    return fmt::format("max_replication_slots leaves {} free, and another witness needs {}",
                       state.free_slot_count, kRequiredFreeSlotCount);
  }
  const uint64_t sender_count =
      kWitnessSenderCount * (list_counted_witnesses(configuration).size() + 1);
  if (state.available_sender_count >= sender_count) return "";
  return fmt::format("max_wal_senders leaves {} for witnesses, and another one makes it {}",
                     state.available_sender_count, sender_count);
}

}  // namespace walwitness::postgres

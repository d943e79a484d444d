#include "postgres_control/patroni/patroni_slots.h"

#include "base/logging.h"
#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

constexpr std::string_view kOriginalSlotFormat = R"(
SELECT coalesce(json_agg(slot), '[]') FROM (
    SELECT slot_name, plugin, datoid, two_phase, confirmed_flush_lsn FROM pg_replication_slots
    WHERE failover AND NOT temporary AND invalidation_reason IS NULL) AS slot
HAVING NOT pg_is_in_recovery()
  AND (SELECT system_identifier FROM pg_control_system()) = '{}'::bigint)";

// An advance that is canceled makes no progress. A long one outlasts its connection.
constexpr std::string_view kUpdateFormat = R"(SET LOCAL statement_timeout = 0;
SELECT CASE
    WHEN original.slot_name IS NULL OR slot.invalidation_reason IS NOT NULL
      THEN pg_drop_replication_slot(slot.slot_name)::text
    WHEN original.confirmed_flush_lsn IS NOT NULL AND target_lsn > slot.confirmed_flush_lsn
      THEN pg_replication_slot_advance(slot.slot_name, target_lsn)::text END
FROM pg_replication_slots AS slot
  LEFT JOIN json_populate_recordset(NULL::pg_replication_slots, {}) AS original
    USING (slot_name, plugin, datoid, two_phase),
  least(original.confirmed_flush_lsn, pg_last_wal_replay_lsn()) AS target_lsn
WHERE pg_is_in_recovery() AND slot.failover AND NOT slot.synced AND NOT slot.active)";

}  // namespace

void update_slot_copies(SessionPool& sessions, const Configuration& configuration,
                        const Member& standby, Duration timeout, const Task& on_done) {
  const Callback<void> on_finished = [on_done](const Status&) { on_done(); };
  const auto open_session = [=, &sessions](const Member& node) -> NodeSession& {
    return sessions.open_session(
        make_admin_options(configuration, node.address), timeout, [=](const Error& error) {
          log_warning("stream {}: cannot update the failover slots of {}: {}", configuration.stream,
                      standby.name, error);
          on_done();
        });
  };
  NodeSession& source = open_session(configuration.primary);
  auto on_originals = [=, &source](const PqResult& originals) {
    if (originals.rows.empty()) return source.finish(on_finished, {});
    NodeSession& target = open_session(standby);
    target.run_query(fmt::format(kUpdateFormat, quote_literal(originals.get_text(0, 0))),
                     [=, &target](const PqResult&) { target.finish(on_finished, {}); });
    source.finish<void>([](const Status&) {}, {});
  };
  source.run_query(
      fmt::format(kOriginalSlotFormat, static_cast<int64_t>(configuration.system_id.value)),
      on_originals);
}

std::string make_stale_copy_query() {
  return fmt::format(
      "SELECT format('its copy of the failover slot %s does not advance under Patroni; %s', "
      "slot_name, {}), false FROM pg_replication_slots WHERE synced",
      quote_literal(kPatroniCopyFix));
}

}  // namespace walwitness::postgres

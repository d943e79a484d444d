#include "postgres_control/archive/archive_position.h"

#include "controller/reconfiguration/archive_handover.h"
#include "postgres_control/archive/archive_plan.h"
#include "postgres_control/node/server_program.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/timeline_reservation.h"
#include "protocol/safety_fields.h"

namespace walwitness::postgres {

void pass_on_archive_position(const OperationContext& context, const Configuration& configuration,
                              const NodeState& former_primary, const Task& on_done) {
  const std::optional<Lsn> sealed_lsn = kArchivedLsnField.get_value(configuration);
  // Only a seal has verified that the node's log is the stream's.
  if (!sealed_lsn || !former_primary.has_archive || former_primary.is_in_recovery ||
      former_primary.promised_term != configuration.term) {
    return on_done();
  }
  context.session.run_query(std::string(get_archive_listing_query()), [=](const PqResult& rows) {
    ArchiveState report = plan_archiving(former_primary, parse_archive_listing(rows),
                                         {.archived_lsn = sealed_lsn}, 0, /*has_promoted=*/true)
                              .report;
    report.truncate(get_segment_start(configuration.history.back().start_lsn,
                                      former_primary.metadata.segment_bytes));
    const Lsn lsn = report.archived_lsn.value_or(Lsn{});
    if (lsn <= *sealed_lsn) return on_done();
    const Callback<void> on_written = context.session.guard([=](const Status&) { on_done(); });
    NodeSession& session = context.sessions.open_session(
        make_admin_options(configuration, configuration.primary.address),
        context.session.get_remaining_time() / 2,
        [on_written](Error error) { on_written(make_error(std::move(error))); });
    const std::string command = make_position_command(get_reserved_timeline(configuration), lsn);
    session.run_statements({make_program_statement("cd pg_wal/archive_status && sh -e", {command})},
                           [on_written, &session] { session.finish(on_written, Status{}); });
  });
}

}  // namespace walwitness::postgres

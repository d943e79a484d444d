#include "postgres/primary_login_check.h"

#include "postgres/naming.h"
#include "postgres/node_identity.h"

namespace walwitness::postgres {

PrimaryLoginCheck::PrimaryLoginCheck(EventLoop& loop, const Configuration& configuration,
                                     const Member& node, const std::string& password_file,
                                     Callback<void> on_done)
    : user_(get_setting(configuration, kReplicationUserSetting)),
      replication_connection_(
          loop, make_node_options(configuration, node, password_file, ConnectionPurpose::kReadLog)),
      sql_connection_(
          loop, make_node_options(configuration, node, password_file, ConnectionPurpose::kMonitor)),
      on_done_(std::move(on_done)) {
  replication_connection_.execute(
      "IDENTIFY_SYSTEM", std::bind_front(&PrimaryLoginCheck::finish_login, this, "replication"));
  sql_connection_.execute("SELECT count(*) FROM pg_replication_slots, pg_settings",
                          std::bind_front(&PrimaryLoginCheck::finish_login, this, "SQL"));
}

void PrimaryLoginCheck::finish_login(std::string_view purpose, const Result<PqResult>& result) {
  if (!on_done_ || (result && --running_count_ > 0)) return;
  if (result) return std::exchange(on_done_, {})({});
  std::exchange(on_done_, {})(make_error(
      result.error().code,
      "it cannot log in as {} for {}: {}; check the role, the node's pg_hba.conf, and the log "
      "host's --postgres-passfile and root certificate",
      user_, purpose, result.error().message));
}

}  // namespace walwitness::postgres

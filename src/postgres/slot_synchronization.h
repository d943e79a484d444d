/// With sync_replication_slots, a standby of version 17 or later copies the primary's failover
/// slots through SQL on its primary_conninfo. That leads to the witness, which answers these few
/// queries from the primary's last report and passes none of a client's text on.
#pragma once

#include "postgres/cluster_view.h"
#include "postgres/wire.h"

namespace walwitness::postgres {

/// Returns the query whose rows a standby needs, or an empty string before version 17.
std::string get_failover_slot_query(uint64_t server_version_number);

/// Returns the reply to `query` without its ReadyForQuery.
std::string answer_synchronization_query(const ClusterView& cluster, std::string_view query);

}  // namespace walwitness::postgres

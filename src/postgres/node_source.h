#pragma once

#include "postgres/pq_connection.h"
#include "replication/log_source.h"

namespace walwitness::postgres {

/// Returns a source that copies WAL from a primary or a standby, over one replication connection
/// for as long as the reads are consecutive. `adapter_metadata` describes the log to be copied: a
/// node on another timeline supplies only the part that precedes the fork. `sql_options` serve
/// to read the segments that the node has, but its WAL sender refuses.
std::unique_ptr<LogSource> create_node_source(EventLoop& loop, std::string name, PqOptions options,
                                              PqOptions sql_options,
                                              const std::string& adapter_metadata);

}  // namespace walwitness::postgres

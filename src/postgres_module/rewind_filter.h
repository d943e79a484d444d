/// pg_rewind copies every file in its source's pg_wal, which is usually most of its work. This
/// removes the segments that a rewound node does not need from the source's list of files.
/// It also lets `rejoin` choose an earlier fork than the source's history file has.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Does nothing unless the session is administrative and has set `kRewindSegmentSetting`.
void install_rewind_filter(QueryDesc* query);

}  // namespace walwitness::postgres_module

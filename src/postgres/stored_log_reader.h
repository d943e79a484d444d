#pragma once

#include "witness/adapter.h"

namespace walwitness::postgres {

/// Returns a reader of the durable log that needs no serving witness, and moves no slot. The log
/// must not grow while it exists.
std::unique_ptr<StreamReader> create_stored_log_reader(AdapterStream& stream, Lsn start_lsn);

}  // namespace walwitness::postgres

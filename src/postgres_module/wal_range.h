/// Gives a witness the WAL that a controller has copied to pg_wal for the archiver. A WAL sender
/// refuses every segment up to the last one that the server has removed, even if its file exists.
#pragma once

namespace walwitness::postgres_module {

/// Defines postgres::kWalRangeSetting.
void define_wal_range_setting();

}  // namespace walwitness::postgres_module

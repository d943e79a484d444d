/// Makes a standby's WAL receiver ask for compressed WAL, and decompresses that; see
/// postgres/compressed_wal.h.
#pragma once

namespace walwitness::postgres_module {

/// See install_shared_memory.
void attach_decompression_state();

/// Has an effect only in shared_preload_libraries.
void install_wal_decompression();

}  // namespace walwitness::postgres_module

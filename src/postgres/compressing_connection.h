#pragma once

#include <atomic>
#include <memory>

#include "postgres/wal_compressor.h"

namespace walwitness::postgres {

/// The bytes of a session's WAL that are on their way to the network, and that no slot's status
/// includes yet. The session's loop and its connection's loop share it.
using SentByteCount = std::shared_ptr<std::atomic<uint64_t>>;

/// Returns a connection that compresses the XLogData among the server's messages that are sent on
/// it, and adds their size to `sent_bytes`. It must send on the loop of `compressor`. The output of
/// `connection` so far ends with a complete message. XLogData that is sent with kStoredWalDataType
/// has its WAL replaced by the size and the digest.
std::unique_ptr<Connection> compress_connection(std::shared_ptr<WalCompressor> compressor,
                                                std::unique_ptr<Connection> connection,
                                                SentByteCount sent_bytes);

}  // namespace walwitness::postgres

#pragma once

#include <optional>
#include <string_view>

#include "walwitness/types.h"

namespace walwitness::postgres {

/// A WAL record whose effect a client or a consumer can have seen.
struct TransactionRecord {
  enum class Kind : uint8_t { kCommit, kPrepare, kCommitPrepared, kAbortPrepared, kMessage };

  Kind kind = Kind::kCommit;
  /// 0 for a message outside a transaction, and if the record does not decode.
  uint32_t transaction_id = 0;
  /// Since the Unix epoch. A message has none.
  std::optional<std::chrono::microseconds> time;
};

std::string_view get_kind_name(TransactionRecord::Kind kind);

/// `bytes` starts with a WalRecordHeader. Returns nullopt for any other kind of record.
/// `major_version` is that of the server that wrote it.
std::optional<TransactionRecord> parse_transaction_record(std::string_view bytes,
                                                          int major_version);

}  // namespace walwitness::postgres

#pragma once

#include <string>
#include <variant>

#include "walwitness/bytes.h"
#include "walwitness/result.h"
#include "walwitness/types.h"

/// The bodies of the CopyData messages of physical streaming replication.
namespace walwitness::postgres {

/// The part of a WalData message that precedes its data.
inline constexpr size_t kWalHeaderBytes = 25;

struct WalData {
  Lsn begin_lsn;
  Bytes data;
  /// The sender's flush position. With the parallel flush it can be below the data.
  Lsn server_end_lsn;
  /// How much of the same message's WAL has not arrived yet.
  size_t remaining_bytes = 0;
};

struct Keepalive {
  Lsn server_end_lsn;
  bool is_reply_requested = false;
};

struct StandbyStatus {
  Lsn write_lsn;
  Lsn flush_lsn;
  Lsn apply_lsn;
  bool is_reply_requested = false;
};

/// Hot standby feedback. Each value is `epoch << 32 | xid`, or 0 for none.
struct Feedback {
  uint64_t xmin = 0;
  uint64_t catalog_xmin = 0;
  bool operator==(const Feedback&) const = default;
};

using ReceiverMessage = std::variant<StandbyStatus, Feedback>;

/// ServerMessageReader parses the sender's other message, WalData.
Result<Keepalive> parse_keepalive(std::string_view body);
Result<ReceiverMessage> parse_receiver_message(std::string_view body);

/// Returns the part of a WalData message that precedes its data.
std::string encode_wal_header(Lsn begin_lsn, Lsn server_end_lsn);
std::string encode_keepalive(const Keepalive& keepalive);
/// Reuses the memory of `buffer`.
std::string encode_status(const StandbyStatus& status, std::string buffer = {});
std::string encode_feedback(const Feedback& feedback);

/// Returns the feedback that protects the rows that either argument protects.
Feedback merge_feedback(const Feedback& left, const Feedback& right);

}  // namespace walwitness::postgres

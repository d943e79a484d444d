#pragma once

#include <optional>
#include <variant>

#include "postgres/copy_messages.h"

namespace walwitness::postgres {

/// The limit for every message from a server, except WAL.
inline constexpr size_t kMaxServerMessageBytes = 16 * kMiB;

struct ServerMessage {
  char type = 0;
  /// Valid until the next call of the reader.
  std::string_view body;
};

/// Splits a server's byte stream into messages. The WAL of an XLogData message is returned as
/// slices of the input, as soon as it arrives, without a copy or an allocation. Performs no I/O.
class ServerMessageReader {
 public:
  using Item = std::variant<WalData, ServerMessage>;

  /// Requires !has_input().
  void set_input(Bytes input);
  bool has_input() const { return !input_.empty(); }
  /// Returns nullopt once the input is used up. Fails on an invalid length; that is final.
  Result<std::optional<Item>> take_item();

 private:
  /// Moves input to message_ until that has `size` bytes. Returns false if the input ends first.
  bool fill_message(size_t size);
  WalData take_wal();

  Bytes input_;
  /// The received part of the current message, with its type and length, but without its WAL.
  std::string message_;
  bool is_message_complete_ = false;
  Lsn wal_lsn_;
  Lsn server_end_lsn_;
  size_t remaining_wal_bytes_ = 0;
};

}  // namespace walwitness::postgres

#include "postgres/server_message_reader.h"

#include "base/check.h"
#include "postgres/wire.h"

namespace walwitness::postgres {
namespace {

/// The type and the length.
constexpr size_t kFrameBytes = 5;

}  // namespace

void ServerMessageReader::set_input(Bytes input) {
  CHECK(!has_input(), "size={} bytes of the previous input are unread", input_.size());
  input_ = std::move(input);
}

bool ServerMessageReader::fill_message(size_t size) {
  const std::string_view part = input_.view().substr(0, size - std::min(size, message_.size()));
  message_ += part;
  input_.remove_prefix(part.size());
  // An empty slice would keep the connection from reusing its buffer.
  if (input_.empty()) input_ = {};
  return message_.size() >= size;
}

WalData ServerMessageReader::take_wal() {
  WalData wal{.begin_lsn = wal_lsn_, .server_end_lsn = server_end_lsn_};
  if (input_.size() <= remaining_wal_bytes_) {
    wal.data = std::exchange(input_, {});
  } else {
    wal.data = input_.slice(0, remaining_wal_bytes_);
    input_.remove_prefix(remaining_wal_bytes_);
  }
  wal_lsn_.value += wal.data.size();
  remaining_wal_bytes_ -= wal.data.size();
  wal.remaining_bytes = remaining_wal_bytes_;
  return wal;
}

Result<std::optional<ServerMessageReader::Item>> ServerMessageReader::take_item() {
  if (std::exchange(is_message_complete_, false)) message_.clear();
  if (!has_input()) return std::nullopt;
  if (remaining_wal_bytes_ > 0) return take_wal();
  if (!fill_message(kFrameBytes)) return std::nullopt;
  const char type = message_.front();
  const auto length = FieldReader(std::string_view(message_).substr(1)).read_integer<uint32_t>();
  const size_t message_bytes = sizeof type + size_t{length};
  if (type == 'd' && message_bytes >= kFrameBytes + kWalHeaderBytes) {
    if (!fill_message(kFrameBytes + kWalHeaderBytes)) return std::nullopt;
    FieldReader header(std::string_view(message_).substr(kFrameBytes));
    if (header.read_integer<uint8_t>() == 'w') {
      wal_lsn_.value = header.read_integer<uint64_t>();
      server_end_lsn_.value = header.read_integer<uint64_t>();
      remaining_wal_bytes_ = message_bytes - kFrameBytes - kWalHeaderBytes;
      is_message_complete_ = true;
      return take_wal();
    }
  }
  if (length < sizeof length || length > kMaxServerMessageBytes) {
    return make_error(ErrorCode::kProtocolError,
                      "the message of type={:#04x} has length={}, which is outside [{}, {}]",
                      static_cast<uint8_t>(type), length, sizeof length, kMaxServerMessageBytes);
  }
  if (!fill_message(message_bytes)) return std::nullopt;
  is_message_complete_ = true;
  return ServerMessage{type, std::string_view(message_).substr(kFrameBytes)};
}

}  // namespace walwitness::postgres

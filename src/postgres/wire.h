#pragma once

#include <concepts>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "walwitness/result.h"
#include "walwitness/types.h"

/// Framing of the PostgreSQL frontend/backend protocol, version 3.0. Integers are big-endian.
namespace walwitness::postgres {

/// The limit for every message from a client.
inline constexpr size_t kMaxClientMessageBytes = 10000;

class FieldWriter {
 public:
  FieldWriter() = default;
  /// Reuses the memory of `buffer`.
  explicit FieldWriter(std::string buffer) : output_(std::move(buffer)) { output_.clear(); }

  template <std::unsigned_integral T>
  FieldWriter& write_integer(T value) {
    for (size_t index = sizeof value; index-- > 0;)
      output_ += static_cast<char>(value >> 8 * index);
    return *this;
  }
  FieldWriter& write_bytes(std::string_view bytes) {
    output_ += bytes;
    return *this;
  }
  /// Writes `text` up to its first NUL byte, and a terminator.
  FieldWriter& write_string(std::string_view text) {
    return write_bytes(text.substr(0, text.find('\0'))).write_integer(uint8_t{0});
  }
  std::string take_output() { return std::move(output_); }

 private:
  std::string output_;
};

/// A read past the end returns zero or an empty string, and makes the reader invalid.
class FieldReader {
 public:
  explicit FieldReader(std::string_view input) : input_(input) {}

  template <std::unsigned_integral T>
  T read_integer() {
    T value = 0;
    for (const char byte : read_bytes(sizeof value))
      value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }
  std::string_view read_bytes(size_t size);
  std::string_view read_string();
  bool is_valid() const { return is_valid_; }
  /// Returns true if the reads consumed exactly the input.
  bool is_complete() const { return is_valid_ && input_.empty(); }

 private:
  std::string_view input_;
  bool is_valid_ = true;
};

struct ClientMessage {
  /// 0 for a startup packet.
  char type = 0;
  std::string body;
};

/// Splits a client's byte stream into messages.
class MessageSplitter {
 public:
  void add_input(std::string_view data);
  /// Both return nullopt until the message is complete, and fail on an invalid length.
  Result<std::optional<ClientMessage>> take_startup_packet() { return take_framed(0); }
  Result<std::optional<ClientMessage>> take_message() { return take_framed(1); }
  bool has_input() const { return offset_ < input_.size(); }

 private:
  Result<std::optional<ClientMessage>> take_framed(size_t type_bytes);

  std::string input_;
  size_t offset_ = 0;
};

struct StartupPacket {
  enum class Kind : uint8_t { kStartup, kTlsRequest, kGssRequest, kCancelRequest };
  Kind kind = Kind::kStartup;
  uint16_t minor_version = 0;
  std::map<std::string, std::string> parameters;
};

Result<StartupPacket> parse_startup_packet(std::string_view body);

/// An error for a client.
struct SqlError {
  std::string_view sqlstate;
  std::string message;
};

namespace sqlstate {
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kInvalidPassword = "28P01";
inline constexpr std::string_view kSyntaxError = "42601";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kDuplicateObject = "42710";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kInvalidatedSlot = "55000";
inline constexpr std::string_view kCannotConnectNow = "57P03";
inline constexpr std::string_view kUndefinedFile = "58P01";
inline constexpr std::string_view kInternalError = "XX000";
}  // namespace sqlstate

/// Selects the SQLSTATE by error.code.
SqlError make_sql_error(const Error& error);

/// An ErrorResponse or NoticeResponse of a server.
struct ServerError {
  std::string sqlstate;
  /// On one line, with the severity, the detail and the hint, as libpq words them.
  std::string message;
};

/// Ignores missing and malformed fields.
ServerError parse_server_error(std::string_view body);
/// NULL is nullopt.
Result<std::vector<std::optional<std::string>>> parse_data_row(std::string_view body);

struct Column {
  std::string_view name;
  /// nullopt is NULL.
  std::optional<std::string> value;
};

// Each function returns complete messages of a server. `trailing_bytes` announces a rest of the
// body that the caller sends itself.
std::string encode_message(char type, std::string_view body, size_t trailing_bytes = 0);
/// A fatal error precedes closing the connection.
std::string encode_error(const SqlError& error, bool is_fatal);
std::string encode_row_description(const std::vector<std::string_view>& names);
std::string encode_data_row(const std::vector<std::optional<std::string>>& values);
/// Returns RowDescription and one DataRow.
std::string encode_row(const std::vector<Column>& columns);
std::string encode_command_complete(std::string_view tag);
std::string encode_ready_for_query();

}  // namespace walwitness::postgres

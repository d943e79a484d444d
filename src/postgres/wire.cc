#include "postgres/wire.h"

#include <algorithm>

namespace walwitness::postgres {
namespace {

constexpr uint32_t kCancelRequestCode = 80877102;
constexpr uint32_t kTlsRequestCode = 80877103;
constexpr uint32_t kGssRequestCode = 80877104;
constexpr uint32_t kMajorVersion = 3;
constexpr uint32_t kTextTypeOid = 25;

}  // namespace

std::string_view FieldReader::read_bytes(size_t size) {
  is_valid_ = is_valid_ && size <= input_.size();
  const std::string_view bytes = input_.substr(0, is_valid_ ? size : 0);
  input_.remove_prefix(bytes.size());
  return bytes;
}

std::string_view FieldReader::read_string() {
  const std::string_view text = read_bytes(input_.find('\0'));
  read_bytes(1);
  return text;
}

void MessageSplitter::add_input(std::string_view data) {
  input_.erase(0, std::exchange(offset_, 0));
  input_ += data;
}

Result<std::optional<ClientMessage>> MessageSplitter::take_framed(size_t type_bytes) {
  FieldReader reader(std::string_view(input_).substr(offset_));
  const std::string_view type = reader.read_bytes(type_bytes);
  const auto length = reader.read_integer<uint32_t>();
  if (!reader.is_valid()) return std::nullopt;
  if (length < sizeof length || length > kMaxClientMessageBytes) {
    return make_error(ErrorCode::kProtocolError, "message length={} is outside [{}, {}]", length,
                      sizeof length, kMaxClientMessageBytes);
  }
  const std::string_view body = reader.read_bytes(length - sizeof length);
  if (!reader.is_valid()) return std::nullopt;
  offset_ += type_bytes + length;
  return ClientMessage{type.empty() ? '\0' : type.front(), std::string(body)};
}

Result<StartupPacket> parse_startup_packet(std::string_view body) {
  FieldReader reader(body);
  const auto code = reader.read_integer<uint32_t>();
  if (code == kCancelRequestCode) return StartupPacket{StartupPacket::Kind::kCancelRequest};
  if (code == kTlsRequestCode) return StartupPacket{StartupPacket::Kind::kTlsRequest};
  if (code == kGssRequestCode) return StartupPacket{StartupPacket::Kind::kGssRequest};
  StartupPacket packet{.minor_version = static_cast<uint16_t>(code)};
  if (code >> 16 != kMajorVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "unsupported frontend protocol {}.{}; this server supports 3.0", code >> 16,
                      packet.minor_version);
  }
  for (std::string_view key = reader.read_string(); !key.empty(); key = reader.read_string()) {
    packet.parameters[std::string(key)] = reader.read_string();
  }
  if (reader.is_complete()) return packet;
  return make_error(ErrorCode::kProtocolError,
                    "the startup packet is not a terminated list of keys and values");
}

SqlError make_sql_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kProtocolError:
      return {sqlstate::kProtocolViolation, error.message};
    case ErrorCode::kUnsupportedVersion:
      return {sqlstate::kFeatureNotSupported, error.message};
    case ErrorCode::kInvalidArgument:
      return {sqlstate::kSyntaxError, error.message};
    case ErrorCode::kPermissionDenied:
      return {sqlstate::kInvalidAuthorization, error.message};
    case ErrorCode::kLimitExceeded:
      return {sqlstate::kTooManyConnections, error.message};
    case ErrorCode::kLogGap:
    case ErrorCode::kHistoryDiverged:
    case ErrorCode::kCorruption:
      return {sqlstate::kInternalError, error.message};
    default:
      return {sqlstate::kCannotConnectNow, error.message};
  }
}

ServerError parse_server_error(std::string_view body) {
  FieldReader reader(body);
  std::map<char, std::string_view> fields;
  while (const auto code = static_cast<char>(reader.read_integer<uint8_t>())) {
    fields[code] = reader.read_string();
  }
  std::string message = fmt::format("{}:  {}", fields['S'], fields['M']);
  if (fields.contains('D')) message += fmt::format(" DETAIL:  {}", fields['D']);
  if (fields.contains('H')) message += fmt::format(" HINT:  {}", fields['H']);
  std::ranges::replace(message, '\n', ' ');
  return {std::string(fields['C']), std::move(message)};
}

Result<std::vector<std::optional<std::string>>> parse_data_row(std::string_view body) {
  FieldReader reader(body);
  std::vector<std::optional<std::string>> row;
  for (auto count = reader.read_integer<uint16_t>(); count > 0 && reader.is_valid(); --count) {
    const auto size = reader.read_integer<uint32_t>();
    std::optional<std::string>& value = row.emplace_back();
    if (size != UINT32_MAX) value.emplace(reader.read_bytes(size));
  }
  if (reader.is_complete()) return row;
  return make_error(ErrorCode::kProtocolError, "invalid DataRow of size={}", body.size());
}

std::string encode_message(char type, std::string_view body, size_t trailing_bytes) {
  return FieldWriter()
      .write_bytes({&type, 1})
      .write_integer(static_cast<uint32_t>(sizeof(uint32_t) + body.size() + trailing_bytes))
      .write_bytes(body)
      .take_output();
}

std::string encode_error(const SqlError& error, bool is_fatal) {
  const std::string_view severity = is_fatal ? "FATAL" : "ERROR";
  FieldWriter writer;
  writer.write_bytes("S").write_string(severity).write_bytes("V").write_string(severity);
  writer.write_bytes("C").write_string(error.sqlstate).write_bytes("M").write_string(error.message);
  return encode_message('E', writer.write_string("").take_output());
}

std::string encode_row_description(const std::vector<std::string_view>& names) {
  FieldWriter description;
  description.write_integer(static_cast<uint16_t>(names.size()));
  for (const std::string_view name : names) {
    // No table and attribute; text of variable size, without a modifier, in text format.
    description.write_string(name).write_integer(uint32_t{0}).write_integer(uint16_t{0});
    description.write_integer(kTextTypeOid).write_integer(uint16_t{UINT16_MAX});
    description.write_integer(UINT32_MAX).write_integer(uint16_t{0});
  }
  return encode_message('T', description.take_output());
}

std::string encode_data_row(const std::vector<std::optional<std::string>>& values) {
  FieldWriter row;
  row.write_integer(static_cast<uint16_t>(values.size()));
  for (const std::optional<std::string>& value : values) {
    row.write_integer(value ? static_cast<uint32_t>(value->size()) : UINT32_MAX);
    if (value) row.write_bytes(*value);
  }
  return encode_message('D', row.take_output());
}

std::string encode_row(const std::vector<Column>& columns) {
  std::vector<std::string_view> names;
  std::vector<std::optional<std::string>> values;
  for (const auto& [name, value] : columns) {
    names.push_back(name);
    values.push_back(value);
  }
  return encode_row_description(names) + encode_data_row(values);
}

std::string encode_command_complete(std::string_view tag) {
  return encode_message('C', FieldWriter().write_string(tag).take_output());
}

std::string encode_ready_for_query() {
  return encode_message('Z', "I");
}

}  // namespace walwitness::postgres

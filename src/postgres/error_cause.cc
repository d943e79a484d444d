#include "postgres/error_cause.h"

#include <sstream>

namespace walwitness::postgres {
namespace {

constexpr size_t kSqlstateBytes = 5;

/// Parts of the messages that have no SQLSTATE. The first match applies.
constexpr std::pair<std::string_view, ErrorCode> kMessageCauses[] = {
    {"could not fork", ErrorCode::kLimitExceeded},
    {"Too many open files", ErrorCode::kLimitExceeded},
    {"password", ErrorCode::kPermissionDenied},
    {"certificate", ErrorCode::kPermissionDenied},
    {"private key", ErrorCode::kPermissionDenied},
    {"channel binding", ErrorCode::kPermissionDenied},
    {"authentication method", ErrorCode::kPermissionDenied},
    {"does not support SSL", ErrorCode::kPermissionDenied},
    {" alert ", ErrorCode::kPermissionDenied}};

/// Finds the code in "SEVERITY:  28P01: text".
std::string find_sqlstate(const std::string& line) {
  const size_t severity_end = line.find(":  ");
  if (severity_end == line.npos) return "";
  const std::string rest = line.substr(severity_end + 3);
  const size_t size = rest.find_first_not_of("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ");
  return size == kSqlstateBytes && rest[size] == ':' ? rest.substr(0, size) : "";
}

}  // namespace

ErrorCode classify_sqlstate(std::string_view sqlstate) {
  if (sqlstate == "42501" || sqlstate.starts_with("28")) return ErrorCode::kPermissionDenied;
  if (sqlstate.starts_with("53")) return ErrorCode::kLimitExceeded;
  if (sqlstate == "42704" || sqlstate == "58P01" || sqlstate == "3D000")
    return ErrorCode::kNotFound;
  if (sqlstate == "42710") return ErrorCode::kAlreadyExists;
  if (sqlstate.starts_with("42") || sqlstate.starts_with("22")) return ErrorCode::kInvalidArgument;
  return ErrorCode::kUnavailable;
}

HandshakeFailure parse_handshake_failure(const std::string& message) {
  HandshakeFailure failure;
  std::istringstream lines(message);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("LOCATION:  ")) continue;
    failure.message += line + "\n";
    if (failure.sqlstate.empty()) failure.sqlstate = find_sqlstate(line);
  }
  // A database that allows no connections.
  if (failure.sqlstate == "55000") {
    failure.code = ErrorCode::kPermissionDenied;
  } else if (!failure.sqlstate.empty()) {
    failure.code = classify_sqlstate(failure.sqlstate);
  } else {
    for (const auto& [text, code] : kMessageCauses) {
      if (message.find(text) != message.npos) return {code, "", failure.message};
    }
  }
  return failure;
}

}  // namespace walwitness::postgres

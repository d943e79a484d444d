#pragma once

#include <string>
#include <string_view>

#include "walwitness/result.h"

/// Classifies PostgreSQL's errors by cause. Only kUnavailable suggests that a server has failed:
/// kPermissionDenied stands for credentials and TLS, kLimitExceeded for load, and any other code
/// for a setting or a statement.
namespace walwitness::postgres {

/// The server is starting, recovering from a crash or shutting down.
inline constexpr std::string_view kCannotConnectNowState = "57P03";

ErrorCode classify_sqlstate(std::string_view sqlstate);

struct HandshakeFailure {
  ErrorCode code = ErrorCode::kUnavailable;
  /// Empty unless the server sent an error.
  std::string sqlstate;
  /// Without source locations.
  std::string message;
};

/// `message` is from libpq with PQERRORS_VERBOSE, its only way to report the SQLSTATE of a
/// handshake. That, unlike the server's text, does not depend on lc_messages.
HandshakeFailure parse_handshake_failure(const std::string& message);

}  // namespace walwitness::postgres

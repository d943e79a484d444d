#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "walwitness/result.h"

namespace walwitness::s3 {

using WallTime = std::chrono::sys_seconds;

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  /// Only temporary credentials have one.
  std::string session_token;
  std::optional<WallTime> expiration;
  /// Names the origin for messages.
  std::string source;
};

inline bool have_same_keys(const Credentials& left, const Credentials& right) {
  return left.access_key_id == right.access_key_id &&
         left.secret_access_key == right.secret_access_key &&
         left.session_token == right.session_token;
}

// The errors of these functions repeat nothing of their input.

/// Refuses a missing key, and text that cannot be part of an HTTP header.
Result<Credentials> validate_credentials(Credentials credentials);
/// Parses the output of a credential process, or the response of a container's or an instance's
/// metadata service.
Result<Credentials> parse_json_credentials(std::string_view text);
/// Parses the response to AssumeRole or AssumeRoleWithWebIdentity.
Result<Credentials> parse_sts_credentials(std::string_view text);
/// Parses an RFC 3339 time, and drops fractions of a second.
std::optional<WallTime> parse_timestamp(std::string_view text);

}  // namespace walwitness::s3

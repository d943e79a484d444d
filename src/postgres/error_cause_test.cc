#include "postgres/error_cause.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

const std::string kPrefix = "connection to server at \"::1\", port 5432 failed: ";

TEST(HandshakeFailureTest, ClassifiesByTheSqlstateInAnyLanguage) {
  const HandshakeFailure failure = parse_handshake_failure(
      kPrefix + "ВАЖНО:  28P01: отказано\nLOCATION:  auth_failed, auth.c:335\n");
  EXPECT_EQ(failure.code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(failure.sqlstate, "28P01");
  EXPECT_EQ(failure.message, kPrefix + "ВАЖНО:  28P01: отказано\n");
}

TEST(HandshakeFailureTest, ReportsOnlyAFailedServerAsUnavailable) {
  const std::pair<const char*, ErrorCode> cases[] = {
      {"FATAL:  57P03: the database system is shutting down", ErrorCode::kUnavailable},
      {"Connection refused\n\tIs the server running", ErrorCode::kUnavailable},
      {"SSL SYSCALL error: EOF detected", ErrorCode::kUnavailable},
      {"FATAL:  53300: too many connections for role \"password\"", ErrorCode::kLimitExceeded},
      {"could not fork new process for connection: ", ErrorCode::kLimitExceeded},
      {"FATAL:  3D000: database \"a\" does not exist", ErrorCode::kNotFound},
      {"FATAL:  55000: database \"a\" is not currently accepting", ErrorCode::kPermissionDenied},
      {"fe_sendauth: no password supplied", ErrorCode::kPermissionDenied},
      {"SSL error: certificate verify failed", ErrorCode::kPermissionDenied},
      {"server does not support SSL, but SSL was required", ErrorCode::kPermissionDenied}};
  for (const auto& [text, code] : cases) {
    EXPECT_EQ(parse_handshake_failure(kPrefix + text).code, code) << text;
  }
}

}  // namespace
}  // namespace walwitness::postgres

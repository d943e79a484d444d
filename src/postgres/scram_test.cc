#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "io/base64.h"
#include "postgres/user_table.h"

namespace walwitness::postgres {
namespace {

// The example of RFC 7677, section 3.
const std::string kSalt = "\x5B\x6D\x99\x68\x9D\x12\x35\x8E\xEC\xA0\x4B\x14\x12\x36\xFA\x81";
const std::string kServerNonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
const std::string kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
const std::string kClientFinal = "c=biws,r=rOprNGfwEbeRWgbNEkqO" + kServerNonce +
                                 ",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

Result<std::string> run_exchange(const ScramVerifier& verifier,
                                 const std::string& server_nonce = kServerNonce,
                                 const std::string& client_first = kClientFirst) {
  ScramExchange exchange(verifier, server_nonce);
  RETURN_IF_ERROR(exchange.answer_first(client_first));
  return exchange.answer_final(kClientFinal);
}

TEST(ScramTest, MatchesTheStandardsExample) {
  EXPECT_EQ(get_value(run_exchange(derive_scram_verifier("pencil", kSalt))),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(ScramTest, RejectsAWrongPasswordAndAnUnknownUserAlike) {
  EXPECT_EQ(get_error_code(run_exchange(derive_scram_verifier("pen", kSalt))),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_error_code(run_exchange({.salt = kSalt})), ErrorCode::kPermissionDenied);
}

TEST(ScramTest, RejectsAProofOfAnotherExchange) {
  const ScramVerifier verifier = derive_scram_verifier("pencil", kSalt);
  EXPECT_EQ(get_error_code(run_exchange(verifier, "other")), ErrorCode::kProtocolError);
  for (const std::string header : {"y", "p=tls-server-end-point"}) {
    EXPECT_EQ(get_error_code(run_exchange(verifier, kServerNonce, header + kClientFirst.substr(1))),
              ErrorCode::kProtocolError);
  }
}

TEST(ScramTest, RejectsADowngradeAndTheBindingOfAnotherCertificate) {
  ScramExchange exchange(derive_scram_verifier("pencil", kSalt), kServerNonce, "certificate");
  EXPECT_FALSE(exchange.answer_first("y" + kClientFirst.substr(1)));
  EXPECT_FALSE(exchange.answer_first(kClientFirst, kScramBindingMechanism));
  const std::string header = "p=tls-server-end-point,,";
  ASSERT_TRUE(exchange.answer_first(header + kClientFirst.substr(3), kScramBindingMechanism));
  const auto answer_final = [&](const std::string& binding) {
    return exchange.answer_final("c=" + encode_base64(header + binding) + kClientFinal.substr(6));
  };
  EXPECT_EQ(get_error_code(answer_final("other")), ErrorCode::kProtocolError);
  EXPECT_EQ(get_error_code(answer_final("certificate")), ErrorCode::kPermissionDenied);
}

TEST(UserFileTest, ReadsVerifiersAndPasswordsWithCrlfAndAByteOrderMark) {
  const ScramVerifier verifier = derive_scram_verifier("pencil", kSalt);
  const UserMap users =
      get_value(parse_users(fmt::format("\xEF\xBB\xBF# users\r\n\r\nfirst a "
                                        "SCRAM-SHA-256$4096:{}${}:{}\r\n second\tb  two words \r\n",
                                        encode_base64(kSalt), encode_base64(verifier.stored_key),
                                        encode_base64(verifier.server_key)),
                            "key"));
  EXPECT_TRUE(run_exchange(users.at("first").verifier));
  const User& second = users.at("second");
  EXPECT_EQ(second.stream, "b");
  EXPECT_EQ(second.verifier.stored_key,
            derive_scram_verifier("two words", second.verifier.salt).stored_key);
}

TEST(UserFileTest, ErrorsNameTheLineAndNoSecret) {
  for (const std::string line : {"user secret", "user secret! word", "user a SCRAM-SHA-256$secret",
                                 "user a secret\xC3\xA4", "first a secret"}) {
    const Result<UserMap> users = parse_users("first a word\n" + line, "key");
    ASSERT_FALSE(users) << line;
    EXPECT_THAT(users.error().message,
                testing::AllOf(testing::StartsWith("line 2: "), Not(testing::HasSubstr("secret"))));
  }
}

}  // namespace
}  // namespace walwitness::postgres

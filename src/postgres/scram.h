#pragma once

#include <string>
#include <string_view>

#include "walwitness/result.h"

/// The server side of SCRAM-SHA-256 (RFC 5802 and RFC 7677).
namespace walwitness::postgres {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr std::string_view kScramBindingMechanism = "SCRAM-SHA-256-PLUS";

/// Verifies a password, but is not sufficient to log in. The strings are binary.
struct ScramVerifier {
  static constexpr uint32_t kDefaultIterationCount = 4096;
  uint32_t iteration_count = kDefaultIterationCount;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

/// Parses pg_authid's format, SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY. Error messages
/// do not quote `text`.
Result<ScramVerifier> parse_scram_verifier(std::string_view text);
/// Takes milliseconds. `password` is ASCII, which SASLprep leaves unchanged.
ScramVerifier derive_scram_verifier(std::string_view password, std::string salt);

std::string compute_hmac(std::string_view key, std::string_view message);
/// Returns cryptographically random bytes.
std::string generate_secret(size_t size);

class ScramExchange {
 public:
  /// A verifier without keys completes the exchange and rejects every password. `server_nonce` is
  /// printable, unpredictable and has no comma. `channel_binding` is the tls-server-end-point data,
  /// or empty if the server does not offer kScramBindingMechanism.
  ScramExchange(ScramVerifier verifier, std::string server_nonce, std::string channel_binding = "")
      : verifier_(std::move(verifier)),
        nonce_(std::move(server_nonce)),
        channel_binding_(std::move(channel_binding)) {}

  /// Returns the server-first message. `mechanism` is the client's choice.
  Result<std::string> answer_first(std::string_view client_first,
                                   std::string_view mechanism = kScramMechanism);
  /// Returns the server-final message. Fails with kPermissionDenied on a wrong password.
  Result<std::string> answer_final(std::string_view client_final) const;

 private:
  ScramVerifier verifier_;
  std::string nonce_;
  std::string channel_binding_;
  /// What the client-final message must begin with.
  std::string expected_prefix_;
  /// client-first-bare and server-first, each followed by a comma.
  std::string transcript_;
};

}  // namespace walwitness::postgres

#pragma once

#include <openssl/ssl.h>

#include <functional>

#include "io/tls_records.h"

namespace walwitness {

/// Makes `ssl` record what take_traffic_state needs. Precedes the handshake, and replaces the
/// message callback of `ssl` and the key log callback of its context.
void observe_tls_handshake(SSL& ssl);

/// Runs `task`, and observes the sessions of each context that it creates on this thread. For a
/// library that creates a context and starts a handshake in one call.
void observe_new_tls_sessions(const std::function<void()>& task);

struct TrafficState {
  tls::TrafficSecret read_secret;
  tls::TrafficSecret write_secret;
  uint64_t read_record_count = 0;
  uint64_t written_record_count = 0;
};

/// Ends the observation. With a result, the caller continues the session, and must not pass `ssl`
/// any more data. Returns nullopt if only OpenSSL can continue it: it was not observed, is not TLS
/// 1.3 with AES-GCM, has a fragment limit or updated keys, or is in the middle of a record. `ssl`
/// must still have the BIOs of its handshake.
std::optional<TrafficState> take_traffic_state(SSL& ssl);

}  // namespace walwitness

#pragma once

#include <memory>
#include <string>

#include "witness/adapter.h"

namespace walwitness::postgres {

struct AdapterOptions {
  /// Where standbys connect. If empty, there is no listener.
  std::string listen_address;
  /// The address that is published in the registry. Empty selects the listener's address.
  std::string advertise_address;
  /// See parse_users. If empty, clients are not authenticated.
  std::string users_file;
  /// libpq's password file for connections to database nodes. Empty selects libpq's default.
  std::string password_file;
  /// If null, TLS is not offered to clients.
  std::shared_ptr<TlsContext> tls;
  bool require_tls = false;
  /// A further connection replaces the oldest unauthenticated one.
  size_t max_handshake_count = 512;
  size_t max_stream_session_count = 64;
};

/// Returns the adapter for streams of DatabaseKind::kPostgres. See docs/postgresql-protocol.md.
std::shared_ptr<Adapter> create_adapter(AdapterOptions options);

}  // namespace walwitness::postgres

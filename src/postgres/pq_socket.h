#pragma once

#include "io/file_descriptor.h"
#include "io/tls_context.h"

struct pg_conn;

namespace walwitness::postgres {

/// What remains of a libpq connection without libpq.
struct DetachedSocket {
  FileDescriptor socket{-1};
  /// Null without TLS. Its BIO refers to the freed connection, and must be replaced.
  SslPointer tls_session;
};

/// Frees `connection`, which must be idle, without ending its session. On error the session ends.
Result<DetachedSocket> detach_socket(pg_conn* connection);

}  // namespace walwitness::postgres

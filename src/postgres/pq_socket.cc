#include "postgres/pq_socket.h"

#include <fcntl.h>
#include <libpq-fe.h>
#include <sys/eventfd.h>

namespace walwitness::postgres {

/// PQfinish sends Terminate and TLS's close_notify, and can read. So it gets a descriptor that is
/// no socket, and a TLS session that refuses reads and writes without changing its state.
Result<DetachedSocket> detach_socket(PGconn* connection) {
  std::unique_ptr<PGconn, decltype(&PQfinish)> owner(connection, PQfinish);
  DetachedSocket detached{FileDescriptor(::fcntl(PQsocket(connection), F_DUPFD_CLOEXEC, 0))};
  const FileDescriptor placeholder(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!detached.socket.is_open() || !placeholder.is_open() ||
      ::dup3(placeholder.get(), PQsocket(connection), O_CLOEXEC) < 0) {
    return make_error(ErrorCode::kLimitExceeded, "cannot duplicate the socket: {}",
                      describe_errno());
  }
  auto* session = static_cast<SSL*>(PQsslStruct(connection, "OpenSSL"));
  if (session == nullptr) return detached;
  SSL_up_ref(session);
  detached.tls_session.reset(session);
  SSL_set_shutdown(session, SSL_SENT_SHUTDOWN | SSL_RECEIVED_SHUTDOWN);
  SSL_set_quiet_shutdown(session, 1);
  owner.reset();
  ERR_clear_error();
  SSL_set_shutdown(session, 0);
  SSL_set_quiet_shutdown(session, 0);
  // The callbacks of a handshake refer to the freed connection.
  SSL_set_options(session, SSL_OP_NO_RENEGOTIATION);
  SSL_set_cert_cb(session, nullptr, nullptr);
  SSL_set_app_data(session, nullptr);
  return detached;
}

}  // namespace walwitness::postgres

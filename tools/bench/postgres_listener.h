#pragma once

#include <list>

#include "postgres/wire.h"
#include "walwitness/event_loop.h"

namespace walwitness::bench {

/// Accepts PostgreSQL clients on the loopback interface, and takes them through TLS up to their
/// startup packet. A TLS handshake takes about 1 ms of CPU, which PostgreSQL spends in a new
/// process, so the listener runs on a loop that carries no load.
class PostgresListener {
 public:
  /// `on_client` runs on `target_loop`, to which the connection has moved. It can run after the
  /// listener's destruction.
  PostgresListener(EventLoop& loop, std::shared_ptr<TlsContext> tls, EventLoop& target_loop,
                   Network::AcceptHandler on_client);

  /// Returns HOST:PORT.
  Result<std::string> start_listening();

 private:
  struct Handshake {
    std::unique_ptr<Connection> connection;
    postgres::MessageSplitter input;
  };
  using HandshakeList = std::list<Handshake>;

  void set_handlers(HandshakeList::iterator handshake);
  Status process_input(HandshakeList::iterator handshake);

  EventLoop& loop_;
  /// If null, TLS is not offered.
  const std::shared_ptr<TlsContext> tls_;
  EventLoop& target_loop_;
  const Network::AcceptHandler on_client_;
  HandshakeList handshakes_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace walwitness::bench

#include "tools/bench/postgres_listener.h"

#include "base/check.h"
#include "io/tls.h"

namespace walwitness::bench {

PostgresListener::PostgresListener(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                   EventLoop& target_loop, Network::AcceptHandler on_client)
    : loop_(loop),
      tls_(std::move(tls)),
      target_loop_(target_loop),
      on_client_(std::move(on_client)) {}

Result<std::string> PostgresListener::start_listening() {
  const auto on_accept = [this](std::unique_ptr<Connection> connection) {
    set_handlers(handshakes_.insert(handshakes_.end(), Handshake{std::move(connection)}));
  };
  ASSIGN_OR_RETURN(listener_, loop_.get_plain_network().listen("127.0.0.1:0", on_accept));
  return listener_->get_address();
}

void PostgresListener::set_handlers(HandshakeList::iterator handshake) {
  const auto on_data = [this, handshake](const Bytes& data) {
    handshake->input.add_input(data.view());
    if (!process_input(handshake)) handshakes_.erase(handshake);
  };
  handshake->connection->set_handlers(
      {.on_data = on_data,
       .on_closed = [this, handshake](const Error&) { handshakes_.erase(handshake); }});
}

/// A client waits for the answer to each packet, so the input holds at most one.
Status PostgresListener::process_input(HandshakeList::iterator handshake) {
  using Kind = postgres::StartupPacket::Kind;
  ASSIGN_OR_RETURN(const auto message, handshake->input.take_startup_packet());
  if (!message) return {};
  ASSIGN_OR_RETURN(const auto packet, postgres::parse_startup_packet(message->body));
  std::unique_ptr<Connection>& connection = handshake->connection;
  if (packet.kind == Kind::kStartup) {
    const auto moving = std::make_shared<std::unique_ptr<Connection>>(std::move(connection));
    handshakes_.erase(handshake);
    (*moving)->move_to(target_loop_,
                       [moving, on_client = on_client_] { on_client(std::move(*moving)); });
  } else if (packet.kind == Kind::kTlsRequest && tls_) {
    connection->send_copy("S");
    connection =
        start_tls(loop_, std::move(connection), *tls_, {.require_client_certificate = false});
    set_handlers(handshake);
  } else {
    connection->send_copy("N");
  }
  return {};
}

}  // namespace walwitness::bench

#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "walwitness/bytes.h"
#include "walwitness/result.h"

namespace walwitness {

class EventLoop;

/// An ordered byte stream. Used only on its loop's thread. Handlers are never invoked from inside
/// a method of the connection, and a handler may destroy the connection or replace the handlers.
/// Destruction closes the connection after one non-blocking attempt to send what is queued.
class Connection {
 public:
  struct Handlers {
    /// Delivers received bytes. The receiver may keep `data`: it pins only memory that was
    /// allocated for this connection, in proportion to the connection's traffic.
    std::function<void(Bytes data)> on_data;
    /// Optional. Invoked after queued bytes were passed to the kernel.
    std::function<void()> on_sent;
    /// Invoked at most once: with kUnavailable on a failed connect, end of stream or a socket
    /// error, and with kPermissionDenied on a failed TLS handshake.
    std::function<void(Error error)> on_closed;
  };

  virtual ~Connection() = default;

  /// Nothing is read before the first call.
  virtual void set_handlers(Handlers handlers) = 0;

  /// Queue bytes, without limit, also before the connection is established. All bytes queued in
  /// one loop iteration are sent together. Both discard their input after the connection closed.
  virtual void send(Bytes data) = 0;
  virtual void send_copy(std::string_view data) = 0;
  /// Starts sending the queued bytes now instead of at the end of the loop iteration.
  virtual void flush() = 0;
  virtual size_t get_queued_bytes() const = 0;

  /// No on_data is invoked while reading is paused.
  virtual void set_reading_paused(bool is_paused) = 0;

  /// Transfers the connection, with its queued and unread bytes, to `target`, and clears the
  /// handlers. `on_moved` runs on `target`; the caller must not use the connection before that.
  virtual void move_to(EventLoop& target, std::function<void()> on_moved) = 0;

  virtual std::string get_peer_address() const = 0;
  /// Returns the common name of the peer's verified certificate, or nullopt if there is none.
  /// Valid from the first on_data.
  virtual std::optional<std::string> get_peer_name() const = 0;
};

/// Destruction stops listening.
class Listener {
 public:
  virtual ~Listener() = default;
  /// Returns HOST:PORT, with the assigned port if port 0 was requested.
  virtual std::string get_address() const = 0;
};

/// Creates connections on one loop. Addresses are HOST:PORT or [IPV6]:PORT.
class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptHandler on_accept) = 0;
  /// Never blocks. Failure is reported through on_closed. There is no connect timeout.
  virtual std::unique_ptr<Connection> connect(const std::string& address) = 0;
};

}  // namespace walwitness

#pragma once

#include <array>
#include <memory>
#include <optional>

#include "tools/proxy/link_shaper.h"
#include "tools/proxy/socket.h"

namespace walwitness::proxy {

/// One end of a proxied connection.
struct Endpoint {
  Descriptor socket;
  uint16_t node = kNoNode;
  /// Applies to the bytes that this end sends.
  LinkShaper* shaper = nullptr;
};

struct Route {
  Endpoint source;
  /// If its socket is not open, the relay dials target_port once the link is not blocked.
  Endpoint target;
  uint16_t target_port = 0;
};

/// Forwards both directions of one connection. A blocked direction holds its bytes and its end of
/// stream, so each receiver sees a prefix of what was sent. Not thread-safe.
class Relay {
 public:
  /// Registers its sockets, edge-triggered, with `epoll`. Their event data is `identifier` * 2,
  /// plus 1 for the target.
  Relay(Route route, const LinkTable& table, BlockPool& pool, int epoll, uint64_t identifier);

  void record_events(uint64_t event_data, uint32_t events);

  /// Moves the bytes that can move. Returns when to call it again if no event comes first.
  std::optional<Clock::time_point> forward_bytes();

  bool is_finished() const { return sides_[0].is_finished && sides_[1].is_finished; }

 private:
  /// An endpoint and the bytes that it has sent.
  struct Side {
    Endpoint endpoint;
    DelayQueue queue;
    /// Nothing from this side arrives earlier; models the TCP handshake.
    Clock::time_point first_arrival_time;
    /// When the end of this side's stream arrives.
    std::optional<Clock::time_point> end_time;
    bool is_readable = false;
    bool is_writable = false;
    bool has_hung_up = false;
    bool is_finished = false;
  };

  void register_socket(size_t side_index);
  void connect_target(Clock::time_point now);
  std::optional<Clock::time_point> forward_direction(Side& sender, Side& receiver);
  static bool can_receive(const Side& sender);
  static void receive_bytes(Side& sender, Clock::time_point now);
  static void deliver_bytes(Side& sender, Side& receiver, Clock::time_point now);

  const LinkTable& table_;
  const int epoll_;
  const uint64_t identifier_;
  const uint16_t target_port_;
  std::array<Side, 2> sides_;
  bool is_connected_ = false;
};

}  // namespace walwitness::proxy

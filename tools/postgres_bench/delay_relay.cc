/// Forwards 127.0.0.2:PORT to 127.0.0.1:PORT with a delay. It polls on one core, because the
/// wakeups of walwitness-proxy would add half of a round trip of 200 us.

#include <arpa/inet.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <cerrno>
#include <list>

#include "base/check.h"
#include "tools/proxy/delay_queue.h"
#include "tools/proxy/link_table.h"
#include "tools/proxy/socket.h"

namespace walwitness::proxy {
namespace {

struct Side {
  Descriptor socket;
  /// What this socket has received.
  DelayQueue queue;
  bool is_at_end = false;
};

/// Returns false once `source` has ended and its bytes are delivered, or `target` has failed.
bool forward_bytes(Side& source, const Side& target, Clock::duration delay) {
  const std::span<char> space = source.queue.reserve_bytes();
  const ssize_t read_bytes = recv(source.socket.get(), space.data(), space.size(), 0);
  source.is_at_end |= read_bytes == 0 || (read_bytes < 0 && errno != EAGAIN);
  const Clock::time_point now = Clock::now();
  source.queue.commit_bytes(static_cast<size_t>(std::max<ssize_t>(read_bytes, 0)), now + delay);
  const std::span<const char> due = source.queue.get_due_bytes(now);
  if (!due.empty()) {
    const ssize_t sent_bytes = send(target.socket.get(), due.data(), due.size(), MSG_NOSIGNAL);
    if (sent_bytes < 0) return errno == EAGAIN;
    source.queue.consume_bytes(static_cast<size_t>(sent_bytes));
  }
  return !source.is_at_end || source.queue.get_queued_bytes() > 0;
}

Descriptor open_listener(uint16_t port) {
  Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const int enabled = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(kProxyAddress)}};
  CHECK(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
            listen(listener.get(), SOMAXCONN) == 0,
        "cannot listen on port={}: errno={}", port, errno);
  return listener;
}

[[noreturn]] void run_relay(const std::vector<uint16_t>& ports, Clock::duration delay) {
  std::vector<Descriptor> listeners;
  std::ranges::transform(ports, std::back_inserter(listeners), open_listener);
  BlockPool pool;
  std::list<std::pair<Side, Side>> connections;
  for (uint64_t iteration = 0;; ++iteration) {
    // A failed accept4 takes longer than all other calls of an iteration.
    for (size_t index = 0; iteration % 256 == 0 && index < ports.size(); ++index) {
      Descriptor client(accept4(listeners[index].get(), nullptr, nullptr, SOCK_NONBLOCK));
      if (!client.is_open()) continue;
      disable_nagle(client);
      Descriptor server = dial_node(ports[index]);
      if (!server.is_open() || !wait_until_connected(server)) continue;
      connections.emplace_back(Side{std::move(client), DelayQueue(pool)},
                               Side{std::move(server), DelayQueue(pool)});
    }
    connections.remove_if([delay](std::pair<Side, Side>& sides) {
      return !forward_bytes(sides.first, sides.second, delay) ||
             !forward_bytes(sides.second, sides.first, delay);
    });
  }
}

}  // namespace
}  // namespace walwitness::proxy

int main(int argc, char** argv) {
  CLI::App app("Forwards ports of 127.0.0.2 to 127.0.0.1, and adds a round trip time");
  std::vector<uint16_t> ports;
  uint32_t round_trip_us = 0;
  app.add_option("--round-trip-us", round_trip_us)->required();
  app.add_option("ports", ports)->required();
  CLI11_PARSE(app, argc, argv);
  walwitness::proxy::run_relay(ports, std::chrono::microseconds(round_trip_us / 2));
}

#include "tools/proxy/socket.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>

#include "tools/proxy/link_table.h"

namespace walwitness::proxy {

Descriptor dial_node(uint16_t port) {
  Descriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(kNodeAddress)}};
  if (connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) < 0 &&
      errno != EINPROGRESS) {
    return Descriptor();
  }
  disable_nagle(descriptor);
  return descriptor;
}

bool wait_until_connected(const Descriptor& socket) {
  pollfd request{.fd = socket.get(), .events = POLLOUT};
  return socket.is_open() && poll(&request, 1, 1000) == 1 && request.revents == POLLOUT;
}

void disable_nagle(const Descriptor& socket) {
  const int enabled = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
}

sockaddr_in get_local_address(const Descriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return address;
}

sockaddr_in get_peer_address(const Descriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getpeername(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return address;
}

}  // namespace walwitness::proxy

#pragma once

#include <netinet/in.h>
#include <unistd.h>

#include <cstdint>
#include <utility>

namespace walwitness::proxy {

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int value) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (is_open()) close(value_);
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

/// Starts a non-blocking connection to 127.0.0.1:`port`. The result is not open if that failed.
Descriptor dial_node(uint16_t port);

/// Returns true if the connection that dial_node started is established within one second.
bool wait_until_connected(const Descriptor& socket);

void disable_nagle(const Descriptor& socket);
sockaddr_in get_local_address(const Descriptor& socket);
sockaddr_in get_peer_address(const Descriptor& socket);

}  // namespace walwitness::proxy

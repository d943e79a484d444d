#include "tools/proxy/acceptor.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "base/check.h"
#include "base/logging.h"
#include "tools/proxy/etcd_members.h"

namespace walwitness::proxy {

Acceptor::Acceptor(const LinkTable& table, size_t worker_count) : table_(table) {
  for (size_t index = 0; index < worker_count; ++index) workers_.emplace_back(table);
}

void Acceptor::serve_listeners(const std::vector<int>& listeners) {
  const Descriptor epoll(epoll_create1(0));
  for (const int listener : listeners) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = listener}};
    CHECK(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, listener, &event) == 0,
          "cannot poll listener={}: errno={}", listener, errno);
  }
  while (true) {
    epoll_event event{};
    if (epoll_wait(epoll.get(), &event, 1, -1) == 1) accept_connection(event.data.fd);
  }
}

void Acceptor::accept_connection(int listener) {
  Descriptor socket(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK));
  if (!socket.is_open()) {
    if (errno == EMFILE || errno == ENFILE) {
      log_warning("cannot accept a connection: the open file limit is reached");
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
    return;
  }
  disable_nagle(socket);
  const uint16_t port = ntohs(get_local_address(socket).sin_port);
  const uint32_t source_node = ntohl(get_peer_address(socket).sin_addr.s_addr) - kSourceAddressBase;
  Route route{.source = {std::move(socket)},
              .target = {.node = table_.node_by_port[port]},
              .target_port = port};
  if (port == table_.gateway_port) {
    route.target.socket = dial_healthy_member(table_);
    if (route.target.socket.is_open()) start_route(std::move(route));
    return;
  }
  route.source.node =
      source_node < kNodeCapacity ? source_node : find_dialing_member(table_, route.source.socket);
  // A connection from an unknown source is closed, since it could bypass a partition.
  if (route.source.node != kNoNode) start_route(std::move(route));
}

void Acceptor::start_route(Route route) {
  const auto get_shaper = [this](uint16_t sender, uint16_t receiver) {
    const LinkProfile profile = get_link_profile(&table_, sender, receiver);
    return &shapers_.try_emplace({sender, receiver}, profile).first->second;
  };
  route.source.shaper = get_shaper(route.source.node, route.target.node);
  route.target.shaper = get_shaper(route.target.node, route.source.node);
  workers_[route_count_++ % workers_.size()].add_route(std::move(route));
}

}  // namespace walwitness::proxy

#include "tools/proxy/relay.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

namespace walwitness::proxy {
namespace {

/// The link table has no change notification, so a blocked relay polls it.
constexpr auto kHealPollInterval = std::chrono::milliseconds(20);

}  // namespace

Relay::Relay(Route route, const LinkTable& table, BlockPool& pool, int epoll, uint64_t identifier)
    : table_(table),
      epoll_(epoll),
      identifier_(identifier),
      target_port_(route.target_port),
      sides_{Side{std::move(route.source), DelayQueue(pool)},
             Side{std::move(route.target), DelayQueue(pool)}} {
  register_socket(0);
}

void Relay::register_socket(size_t side_index) {
  Side& side = sides_[side_index];
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                    .data = {.u64 = identifier_ * 2 + side_index}};
  if (epoll_ctl(epoll_, EPOLL_CTL_ADD, side.endpoint.socket.get(), &event) < 0) {
    // Reads and writes then fail, which closes the connection like any other socket error.
    side.endpoint.socket = Descriptor();
    record_events(side_index, EPOLLERR);
  }
}

void Relay::record_events(uint64_t event_data, uint32_t events) {
  Side& side = sides_[event_data % 2];
  side.has_hung_up |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  side.is_readable |= side.has_hung_up || (events & EPOLLIN) != 0;
  side.is_writable |= (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
}

void Relay::connect_target(Clock::time_point now) {
  auto& [source, target] = sides_;
  if (!target.endpoint.socket.is_open()) target.endpoint.socket = dial_node(target_port_);
  register_socket(1);
  target.first_arrival_time = now + 2 * source.endpoint.shaper->get_delay();
  source.first_arrival_time = now + 3 * source.endpoint.shaper->get_delay();
  is_connected_ = true;
}

std::optional<Clock::time_point> Relay::forward_bytes() {
  auto& [source, target] = sides_;
  if (!is_connected_) {
    if (is_link_blocked(&table_, source.endpoint.node, target.endpoint.node)) {
      // The target never learns of an attempt that the source abandons during a partition.
      source.is_finished = target.is_finished = source.has_hung_up;
      return Clock::now() + kHealPollInterval;
    }
    connect_target(Clock::now());
  }
  const auto forward_time = forward_direction(source, target);
  const auto backward_time = forward_direction(target, source);
  if (forward_time && backward_time) return std::min(forward_time, backward_time);
  return forward_time ? forward_time : backward_time;
}

std::optional<Clock::time_point> Relay::forward_direction(Side& sender, Side& receiver) {
  if (sender.is_finished) return std::nullopt;
  const auto now = Clock::now();
  if (can_receive(sender)) receive_bytes(sender, now);
  // Checked after the read, so that no byte that was sent after a partition began gets through.
  if (is_direction_blocked(&table_, sender.endpoint.node, receiver.endpoint.node)) {
    return now + kHealPollInterval;
  }
  deliver_bytes(sender, receiver, now);
  if (sender.is_finished) return std::nullopt;
  // One read per call keeps a busy connection from starving the thread's other connections.
  if (can_receive(sender)) return now;
  const auto due_time = sender.queue.get_next_due_time();
  if (!due_time) return sender.end_time;
  return receiver.is_writable ? due_time : std::nullopt;
}

bool Relay::can_receive(const Side& sender) {
  return sender.is_readable && !sender.end_time &&
         sender.queue.get_queued_bytes() < sender.endpoint.shaper->get_window_bytes();
}

void Relay::receive_bytes(Side& sender, Clock::time_point now) {
  LinkShaper& shaper = *sender.endpoint.shaper;
  const std::span<char> space = sender.queue.reserve_bytes();
  const size_t requested_bytes = std::min(space.size(), shaper.get_max_chunk_bytes());
  const ssize_t result = recv(sender.endpoint.socket.get(), space.data(), requested_bytes, 0);
  const bool is_at_end = result == 0 || (result < 0 && errno != EAGAIN);
  const size_t byte_count = std::max<ssize_t>(result, 0);
  const auto due_time =
      std::max(shaper.schedule_arrival(byte_count, now), sender.first_arrival_time);
  sender.queue.commit_bytes(byte_count, due_time);
  if (is_at_end) sender.end_time = due_time;
  // A short read has emptied the socket, but an end of stream behind it raises no further event.
  sender.is_readable = byte_count == requested_bytes || (byte_count > 0 && sender.has_hung_up);
}

void Relay::deliver_bytes(Side& sender, Side& receiver, Clock::time_point now) {
  const int socket = receiver.endpoint.socket.get();
  while (receiver.is_writable) {
    const std::span<const char> bytes = sender.queue.get_due_bytes(now);
    if (bytes.empty()) break;
    const ssize_t sent_bytes = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent_bytes >= 0) {
      sender.queue.consume_bytes(sent_bytes);
    } else if (errno == EAGAIN) {
      receiver.is_writable = false;
    } else {
      // The receiver is gone. The other direction still delivers what it sent, and then its end.
      sender.is_finished = true;
      return;
    }
  }
  if (sender.queue.get_queued_bytes() == 0 && sender.end_time && *sender.end_time <= now) {
    shutdown(socket, SHUT_WR);
    sender.is_finished = true;
  }
}

}  // namespace walwitness::proxy

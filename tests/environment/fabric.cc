#include "tests/environment/fabric.h"

#include <utility>

#include "tests/environment/world.h"

namespace walwitness::simulation {
namespace {

using Kind = Socket::Segment::Kind;

constexpr uint64_t kFirstEphemeralPort = 32768;
constexpr uint64_t kEphemeralPortCount = 28000;
constexpr DurationRange kRetransmitDelay{std::chrono::milliseconds(10),
                                         std::chrono::milliseconds(200)};

/// Returns the host and the port, which is empty if `address` has none.
std::pair<std::string, std::string> resolve_address(const Machine& machine,
                                                    const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos) return {address, ""};
  std::string host = address.substr(0, separator);
  for (const char* local_host : {"0.0.0.0", "127.0.0.1", "localhost", "[::]", "[::1]"}) {
    if (host == local_host) host = machine.get_name();
  }
  return {host, address.substr(separator + 1)};
}

void notify_owner(const Socket& socket) {
  if (socket.on_ready) socket.on_ready();
}

}  // namespace

Fabric::Link& Fabric::get_link(const Machine& source, const Machine& target) {
  return links_[&source][&target];
}

void Fabric::set_latency(const Machine& left, const Machine& right, DurationRange latency) {
  get_link(left, right).latency = latency;
  get_link(right, left).latency = latency;
}

void Fabric::block(const Machine& source, const Machine& target) {
  get_link(source, target).is_blocked = true;
}

void Fabric::unblock(const Machine& source, const Machine& target) {
  get_link(source, target).is_blocked = false;
}

void Fabric::partition(const Machine& left, const Machine& right) {
  block(left, right);
  block(right, left);
}

void Fabric::heal(const Machine& left, const Machine& right) {
  unblock(left, right);
  unblock(right, left);
}

void Fabric::heal_all() {
  for (auto& [source, links] : links_) {
    for (auto& [target, link] : links) link.is_blocked = false;
  }
}

void Fabric::reset_connections(const Machine& left, const Machine& right) {
  for (const auto& [client, server] : connections_) {
    if (std::minmax<const Machine*>(client->machine, server->machine) !=
        std::minmax<const Machine*>(&left, &right)) {
      continue;
    }
    for (Socket* socket : {client.get(), server.get()}) {
      socket->state = Socket::State::kReset;
      socket->inbound_segments.clear();
      socket->unread_data.clear();
      notify_owner(*socket);
    }
  }
}

uint64_t Fabric::get_sent_bytes(const Machine& source, const Machine& target) {
  return get_link(source, target).sent_bytes;
}

Result<std::string> Fabric::listen(Process& process, const std::string& address,
                                   AcceptHandler on_accept) {
  auto [host, port] = resolve_address(process.get_machine(), address);
  if (host != process.get_machine().get_name() || port.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "address={} is not an address of machine {}",
                      address, process.get_machine().get_name());
  }
  if (port == "0") {
    port = std::to_string(kFirstEphemeralPort + allocated_port_count_++ % kEphemeralPortCount);
  }
  std::string bound_address = host + ":" + port;
  if (process.is_alive() &&
      !listeners_.emplace(bound_address, Binding{&process, std::move(on_accept)}).second) {
    return make_error(ErrorCode::kAlreadyExists, "address={} is in use", address);
  }
  return bound_address;
}

std::shared_ptr<Socket> Fabric::connect(Process& process, const std::string& address) {
  const auto [host, port] = resolve_address(process.get_machine(), address);
  auto client = std::make_shared<Socket>();
  client->machine = &process.get_machine();
  client->address =
      fmt::format("{}:{}", client->machine->get_name(),
                  kFirstEphemeralPort + allocated_port_count_++ % kEphemeralPortCount);
  auto server = std::make_shared<Socket>();
  server->machine = world_.find_machine(host);
  server->address = host + ":" + port;
  if (server->machine == nullptr || !process.is_alive()) {
    client->state = Socket::State::kReset;
    return client;
  }
  client->connection_id = server->connection_id = ++last_connection_id_;
  client->is_client = true;
  client->process = &process;
  client->peer = server;
  server->peer = client;
  if (connections_.size() >= cleanup_size_) {
    std::erase_if(connections_, [](const SocketPair& pair) {
      return pair.first->process == nullptr && pair.second->process == nullptr &&
             pair.second->inbound_segments.empty();
    });
    cleanup_size_ = connections_.size() + connections_.size() / 1024;
  }
  connections_.emplace_back(client, server);
  send_segment(*client, Kind::kConnect);
  return client;
}

size_t Fabric::get_window(const Socket& socket) const {
  if (socket.state != Socket::State::kOpen || socket.process == nullptr) return 0;
  const size_t buffered_bytes = socket.peer.lock()->buffered_bytes;
  return options.socket_buffer_bytes - std::min(options.socket_buffer_bytes, buffered_bytes);
}

void Fabric::send(Socket& socket, Bytes data) {
  const std::shared_ptr<Socket> peer = socket.peer.lock();
  if (on_send) on_send(socket, *peer, data);
  peer->buffered_bytes += data.size();
  get_link(*socket.machine, *peer->machine).sent_bytes += data.size();
  world_.add_to_trace(std::hash<std::string_view>()(data.view()));
  Random& random = world_.get_random();
  while (data.size() > 1 && random.draw_bool(options.split_probability)) {
    const size_t size = random.draw_between(1, data.size() - 1);
    send_segment(socket, Kind::kData, data.slice(0, size));
    data.remove_prefix(size);
  }
  send_segment(socket, Kind::kData, std::move(data));
}

Bytes Fabric::receive(Socket& socket) {
  Bytes data = std::move(socket.unread_data.front());
  socket.unread_data.pop_front();
  const bool was_full = socket.buffered_bytes >= options.socket_buffer_bytes;
  socket.buffered_bytes -= data.size();
  if (was_full) notify_owner(*socket.peer.lock());
  return data;
}

void Fabric::close(Socket& socket) {
  socket.on_ready = nullptr;
  if (std::exchange(socket.process, nullptr) == nullptr) return;
  if (!socket.machine->is_powered()) {
    // The peer learns of the loss only from the answer to a later segment.
    if (socket.buffered_bytes > 0 || socket.peer.lock()->state == Socket::State::kConnecting) {
      socket.inbound_segments.push_back({Kind::kData, {}, world_.get_time()});
      schedule_arrival(socket.peer.lock()->peer.lock());
    }
    socket.peer.lock()->inbound_segments.clear();
  } else if (socket.state != Socket::State::kReset) {
    send_segment(socket, socket.unread_data.empty() ? Kind::kEndOfStream : Kind::kReset);
  }
  socket.unread_data.clear();
}

void Fabric::release_process(const Process& process) {
  std::erase_if(listeners_, [&](const auto& entry) { return entry.second.process == &process; });
  for (const auto& [client, server] : connections_) {
    if (client->process == &process) close(*client);
    if (server->process == &process) close(*server);
  }
}

void Fabric::send_segment(Socket& source, Kind kind, Bytes data) {
  const std::shared_ptr<Socket> target = source.peer.lock();
  if (!target) return;
  const DurationRange latency =
      get_link(*source.machine, *target->machine).latency.value_or(options.latency);
  target->inbound_segments.push_back(
      {kind, std::move(data), world_.get_time() + world_.get_random().draw_duration(latency)});
  schedule_arrival(target);
}

void Fabric::schedule_arrival(const std::shared_ptr<Socket>& target, Duration minimum_delay) {
  if (target->is_arrival_scheduled || target->inbound_segments.empty()) return;
  target->is_arrival_scheduled = true;
  const Duration delay = target->inbound_segments.front().arrival_time - world_.get_time();
  world_.schedule(std::max(delay, minimum_delay), [this, target] { handle_arrival(target); });
}

void Fabric::handle_arrival(const std::shared_ptr<Socket>& target) {
  target->is_arrival_scheduled = false;
  const std::shared_ptr<Socket> source = target->peer.lock();
  if (!source) return;
  if (get_link(*source->machine, *target->machine).is_blocked || !target->machine->is_powered()) {
    // An abandoned connection attempt is not retransmitted.
    if (source->process == nullptr && target->process == nullptr) target->inbound_segments.clear();
    return schedule_arrival(target, world_.get_random().draw_duration(kRetransmitDelay));
  }
  auto& segments = target->inbound_segments;
  while (!segments.empty() && segments.front().arrival_time <= world_.get_time()) {
    Socket::Segment segment = std::move(segments.front());
    segments.pop_front();
    deliver_segment(target, std::move(segment));
  }
  notify_owner(*target);
  schedule_arrival(target);
}

void Fabric::deliver_segment(const std::shared_ptr<Socket>& target, Socket::Segment segment) {
  if (segment.kind == Kind::kConnect) {
    const auto binding = listeners_.find(target->address);
    if (binding == listeners_.end()) return send_segment(*target, Kind::kReset);
    target->process = binding->second.process;
    target->state = Socket::State::kOpen;
    send_segment(*target, Kind::kAccept);
    binding->second.on_accept(target);
  } else if (target->process == nullptr) {
    if (segment.kind == Kind::kData) send_segment(*target, Kind::kReset);
  } else if (segment.kind == Kind::kData) {
    auto& unread = target->unread_data;
    if (unread.empty() || !unread.back().try_extend(segment.data)) {
      unread.push_back(std::move(segment.data));
    }
  } else if (segment.kind == Kind::kAccept) {
    target->state = Socket::State::kOpen;
  } else {
    target->state =
        segment.kind == Kind::kReset ? Socket::State::kReset : Socket::State::kEndOfStream;
  }
}

}  // namespace walwitness::simulation

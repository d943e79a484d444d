#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "tests/environment/scheduler.h"

namespace walwitness::simulation {

class Machine;
class Process;
class World;

struct FabricOptions {
  /// One-way latency of links without a latency of their own.
  DurationRange latency{std::chrono::microseconds(20), std::chrono::microseconds(100)};
  /// Bytes that a connection can have in flight or unread, in each direction.
  size_t socket_buffer_bytes = 256 * kKiB;
  /// Probability that the bytes of a send are split at a random offset, applied repeatedly.
  double split_probability = 0.2;
};

/// The kernel's side of one end of a connection.
struct Socket {
  enum class State : uint8_t { kConnecting, kOpen, kEndOfStream, kReset };

  struct Segment {
    enum class Kind : uint8_t { kConnect, kAccept, kData, kEndOfStream, kReset };
    Kind kind;
    Bytes data;
    TimePoint arrival_time;
  };

  /// Both ends have the same connection_id.
  uint64_t connection_id = 0;
  bool is_client = false;
  Machine* machine = nullptr;
  /// nullptr if no process has the socket open.
  Process* process = nullptr;
  std::string address;
  std::weak_ptr<Socket> peer;
  State state = State::kConnecting;
  /// Segments on their way to this socket, and bytes that arrived.
  std::deque<Segment> inbound_segments;
  std::deque<Bytes> unread_data;
  size_t buffered_bytes = 0;
  bool is_arrival_scheduled = false;
  /// Invoked when the state or unread_data changes, or the peer frees buffer space.
  Task on_ready;
};

/// The network between the machines.
class Fabric {
 public:
  explicit Fabric(World& world) : world_(world) {}

  FabricOptions options;
  /// Optional. Observes the bytes that a process passes to the kernel.
  std::function<void(const Socket& source, const Socket& target, const Bytes& data)> on_send;

  /// Sets the one-way latency in both directions.
  void set_latency(const Machine& left, const Machine& right, DurationRange latency);
  /// Silently holds back what `source` sends to `target`. Connections survive until the link heals.
  void block(const Machine& source, const Machine& target);
  void unblock(const Machine& source, const Machine& target);
  /// Both act on both directions.
  void partition(const Machine& left, const Machine& right);
  void heal(const Machine& left, const Machine& right);
  void heal_all();
  /// Resets every connection between the machines and discards its unread bytes.
  void reset_connections(const Machine& left, const Machine& right);
  /// Returns the payload bytes that `source` has sent to `target`.
  uint64_t get_sent_bytes(const Machine& source, const Machine& target);

  // The remaining members serve Process and the Network implementation.

  using AcceptHandler = std::function<void(std::shared_ptr<Socket>)>;

  /// Returns the bound address.
  Result<std::string> listen(Process& process, const std::string& address, AcceptHandler on_accept);
  void stop_listening(const std::string& address) { listeners_.erase(address); }
  std::shared_ptr<Socket> connect(Process& process, const std::string& address);
  /// Returns how many bytes `send` accepts now.
  size_t get_window(const Socket& socket) const;
  void send(Socket& socket, Bytes data);
  /// Requires unread data.
  Bytes receive(Socket& socket);
  void close(Socket& socket);
  void release_process(const Process& process);

 private:
  struct Link {
    std::optional<DurationRange> latency;
    bool is_blocked = false;
    uint64_t sent_bytes = 0;
  };
  struct Binding {
    Process* process;
    AcceptHandler on_accept;
  };
  using SocketPair = std::pair<std::shared_ptr<Socket>, std::shared_ptr<Socket>>;

  Link& get_link(const Machine& source, const Machine& target);
  void send_segment(Socket& source, Socket::Segment::Kind kind, Bytes data = {});
  void schedule_arrival(const std::shared_ptr<Socket>& target, Duration minimum_delay = {});
  void handle_arrival(const std::shared_ptr<Socket>& target);
  void deliver_segment(const std::shared_ptr<Socket>& target, Socket::Segment segment);

  World& world_;
  /// Never iterated in a way that depends on the order of its keys.
  std::unordered_map<const Machine*, std::unordered_map<const Machine*, Link>> links_;
  std::map<std::string, Binding> listeners_;
  std::vector<SocketPair> connections_;
  /// The size of connections_ at which its closed entries are removed.
  size_t cleanup_size_ = 0;
  uint64_t allocated_port_count_ = 0;
  uint64_t last_connection_id_ = 0;
};

}  // namespace walwitness::simulation

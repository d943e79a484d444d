#pragma once

#include "io/byte_queue.h"
#include "io/slab_allocator.h"
#include "io/socket_address.h"
#include "io/tcp_network.h"
#include "walwitness/lifetime.h"

namespace walwitness {

/// A TCP socket. Readiness is edge-triggered, so the connection remembers it and
/// schedules itself for as long as it can make progress.
class TcpConnection final : public Connection, ScheduledSocket {
 public:
  /// Connects to `peer_address` unless `accepted_socket` is open.
  TcpConnection(TcpNetwork& network, std::string peer_address, FileDescriptor accepted_socket);
  ~TcpConnection() override;

  void set_handlers(Handlers handlers) override;
  void send(Bytes data) override;
  void send_copy(std::string_view data) override;
  void flush() override;
  size_t get_queued_bytes() const override { return output_.get_size(); }
  void set_reading_paused(bool is_paused) override;
  void move_to(EventLoop& target, Task on_moved) override;
  std::string get_peer_address() const override { return peer_address_; }
  std::optional<std::string> get_peer_name() const override { return std::nullopt; }

 private:
  enum class State : uint8_t { kResolving, kConnecting, kConnected, kFailedToConnect };

  void handle_readiness(uint32_t flags) override;
  void run_transfer(bool is_send) override;

  void attach_to_network(TcpNetwork& network);
  void detach_from_network();
  void watch_socket();

  void resolve_peer();
  void connect_to_peer(Result<std::vector<SocketAddress>> addresses);
  /// `error_number` is the failure of the previous candidate.
  void connect_to_next_candidate(int error_number);
  void finish_connect();
  void fail_connect(std::string message);

  bool can_receive() const;
  bool can_send() const;
  bool can_report_close() const;
  void receive_input();
  void send_output();
  void record_socket_error(int error_number);
  void schedule_transfers();

  /// nullptr while the connection moves between loops.
  TcpNetwork* network_ = nullptr;
  WatchId watch_id_ = 0;
  std::string peer_address_;
  FileDescriptor socket_;
  State state_;
  /// Resolved addresses that were not tried yet.
  std::vector<SocketAddress> candidates_;
  /// Shared, so that a running handler survives its replacement.
  std::shared_ptr<Handlers> handlers_;

  SlabAllocator slabs_;
  /// Received, but not yet delivered.
  Bytes input_;
  bool is_readable_ = false;
  bool is_paused_ = false;
  /// The peer sends no more, so a short read does not mean that another event will follow.
  bool is_peer_shut_down_ = false;
  bool is_input_ended_ = false;

  ByteQueue output_;
  std::vector<iovec> send_parts_;
  bool is_writable_ = false;
  bool has_unreported_send_ = false;

  /// Set once nothing can be sent any more.
  std::optional<std::string> failure_;
  bool is_close_reported_ = false;
  /// Reset when the connection leaves a loop.
  Lifetime lifetime_;
};

}  // namespace walwitness

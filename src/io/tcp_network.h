#pragma once

#include "io/socket_scheduler.h"
#include "io/worker_pool.h"

namespace walwitness {

/// Plain TCP on one loop.
class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, SocketScheduler& scheduler, WorkerPool& resolvers)
      : loop_(loop), scheduler_(scheduler), resolvers_(resolvers) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  std::unique_ptr<Connection> connect(const std::string& address) override;

  EventLoop& get_loop() { return loop_; }
  SocketScheduler& get_scheduler() { return scheduler_; }
  WorkerPool& get_resolvers() { return resolvers_; }

 private:
  EventLoop& loop_;
  SocketScheduler& scheduler_;
  WorkerPool& resolvers_;
};

/// Returns a connection on `socket`, which is a connected stream socket. `loop` is a SystemLoop.
std::unique_ptr<Connection> adopt_socket(EventLoop& loop, FileDescriptor socket,
                                         std::string peer_address);

/// Returns a non-blocking TCP socket, whose options accepted sockets inherit. Sets errno on
/// failure. Buffer sizes stay unset, because setting them disables the kernel's autotuning.
FileDescriptor create_tcp_socket(int address_family);

}  // namespace walwitness

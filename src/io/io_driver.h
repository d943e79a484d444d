#pragma once

#include <sys/socket.h>

#include <span>
#include <vector>

#include "io/posix_file.h"
#include "io/task_inbox.h"

namespace walwitness {

/// Identifies one registration with a driver. Never reused, and below 2^62.
using WatchId = uint64_t;

struct ReadinessEvent {
  WatchId watch_id = 0;
  /// EPOLLIN, EPOLLOUT, EPOLLRDHUP, EPOLLHUP and EPOLLERR.
  uint32_t flags = 0;
};

/// One non-blocking sendmsg or recv. A receive has exactly one part.
struct SocketTransfer {
  int descriptor = -1;
  bool is_send = false;
  msghdr message{};
  /// Byte count or negated errno.
  ssize_t result = 0;

  /// Makes the system call directly.
  void run() {
    const iovec& part = *message.msg_iov;
    result = fold_errno(is_send ? ::sendmsg(descriptor, &message, kFlags)
                                : ::recv(descriptor, part.iov_base, part.iov_len, kFlags));
  }
  static constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
};

/// The part of a loop that differs between epoll and io_uring. No socket transfer stays in flight
/// between calls, so a connection can be destroyed or moved at any time.
class IoDriver {
 public:
  virtual ~IoDriver() = default;

  /// Reports the current readiness of `descriptor` for `flags`, and then every change.
  virtual Status watch(int descriptor, uint32_t flags, WatchId watch_id) = 0;
  /// Precedes closing the descriptor. Events that are already queued can still be reported.
  virtual void unwatch(int descriptor, WatchId watch_id) = 0;
  /// Replaces `events`. Can return early with none.
  virtual void wait_for_events(Duration timeout, std::vector<ReadinessEvent>& events) = 0;

  /// Returns the most transfers that are worth passing to one run_transfers call.
  virtual size_t get_batch_size() const = 0;
  virtual void run_transfers(std::span<SocketTransfer> transfers) = 0;

  /// Runs `transfer`, releases it, and posts `on_done` with its result.
  virtual void start_file_transfer(std::shared_ptr<FileTransfer> transfer,
                                   Callback<size_t> on_done) = 0;
  /// Waits for all file transfers, before the loop is destroyed.
  virtual void finish_file_transfers() = 0;
};

Result<std::unique_ptr<IoDriver>> create_epoll_driver(TaskInbox& inbox, Duration poll_duration);
Result<std::unique_ptr<IoDriver>> create_uring_driver(TaskInbox& inbox);

}  // namespace walwitness

#include <sys/epoll.h>

#include <array>

#include "base/check.h"
#include "io/io_driver.h"
#include "io/worker_pool.h"

namespace walwitness {
namespace {

constexpr size_t kMaxWriterThreadCount = 64;
constexpr size_t kMaxReaderThreadCount = 8;

class EpollDriver final : public IoDriver {
 public:
  EpollDriver(FileDescriptor epoll, TaskInbox& inbox, Duration poll_duration)
      : epoll_(std::move(epoll)),
        writers_("file-writer", kMaxWriterThreadCount, inbox, poll_duration),
        readers_("file-reader", kMaxReaderThreadCount, inbox) {}

  Status watch(int descriptor, uint32_t flags, WatchId watch_id) override {
    epoll_event event{.events = flags | EPOLLET, .data = {.u64 = watch_id}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
    return make_error(ErrorCode::kUnavailable, "epoll_ctl failed: {}", describe_errno());
  }

  void unwatch(int descriptor, WatchId) override {
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  }

  void wait_for_events(Duration timeout, std::vector<ReadinessEvent>& events) override {
    timespec limit{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
    int event_count = 0;
    // SIGCONT interrupts the wait. What arrived during the stop must precede the expired timers.
    while ((event_count = ::epoll_pwait2(epoll_.get(), buffer_.data(), buffer_.size(), &limit,
                                         nullptr)) < 0) {
      CHECK(errno == EINTR, "epoll_pwait2, which needs Linux 5.11, failed: {}", describe_errno());
      limit = {};
    }
    events.clear();
    for (const epoll_event& event : std::span(buffer_).first(event_count)) {
      events.push_back({event.data.u64, event.events});
    }
  }

  size_t get_batch_size() const override { return 1; }

  void run_transfers(std::span<SocketTransfer> transfers) override {
    for (SocketTransfer& transfer : transfers) transfer.run();
  }

  void start_file_transfer(std::shared_ptr<FileTransfer> transfer,
                           Callback<size_t> on_done) override {
    FileTransfer& state = *transfer;
    (state.is_write() ? writers_ : readers_)
        .submit([&state] { state.run(); },
                [transfer = std::move(transfer), on_done = std::move(on_done)]() mutable {
                  Result<size_t> result = transfer->get_result();
                  transfer.reset();
                  on_done(std::move(result));
                });
  }

  void finish_file_transfers() override {
    writers_.join_threads();
    readers_.join_threads();
  }

 private:
  FileDescriptor epoll_;
  std::array<epoll_event, 512> buffer_{};
  /// Separate pools, so that a slow read never delays a write.
  WorkerPool writers_;
  WorkerPool readers_;
};

}  // namespace

Result<std::unique_ptr<IoDriver>> create_epoll_driver(TaskInbox& inbox, Duration poll_duration) {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) {
    return make_error(ErrorCode::kIoError, "epoll_create1 failed: {}", describe_errno());
  }
  return std::make_unique<EpollDriver>(std::move(epoll), inbox, poll_duration);
}

}  // namespace walwitness

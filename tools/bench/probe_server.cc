#include "tools/bench/probe_server.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <map>
#include <thread>

#include "base/check.h"
#include "tools/bench/process.h"

namespace walwitness::bench {
namespace {

constexpr size_t kBlockBytes = 4096;
/// One huge page, so that a direct write needs few segments.
constexpr size_t kBufferBytes = 2 * kMiB;

struct Descriptor {
  explicit Descriptor(int descriptor) : value(descriptor) {}
  Descriptor(const Descriptor&) = delete;
  ~Descriptor() { close(value); }
  int value;
};

/// One receiver's part of a batch.
struct BatchPart {
  BatchPart() {
    madvise(data.get(), kBufferBytes, MADV_HUGEPAGE);
    std::memset(data.get(), 1, kBufferBytes);
  }

  std::unique_ptr<char, decltype(&std::free)> data{
      static_cast<char*>(std::aligned_alloc(kBufferBytes, kBufferBytes)), &std::free};
  size_t size = 0;
  /// A socket and its cumulative byte count, per receive call.
  std::vector<std::pair<int, uint64_t>> receipts;
};

/// A thread that reads and acknowledges some of the connections.
class Receiver {
 public:
  Receiver(std::atomic<uint32_t>& arrival_count, bool is_copying)
      : arrival_count_(arrival_count), copy_buffer_(is_copying ? kBufferBytes : 0) {
    watch_descriptor(wakeup_.value);
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
  }

  void add_socket(int socket) {
    sockets_.emplace_back(socket);
    watch_descriptor(socket);
  }

  /// Takes the received bytes, for the writer thread.
  BatchPart& take_part() {
    const std::lock_guard lock(mutex_);
    std::swap(open_part_, taken_part_);
    open_part_.size = 0;
    space_available_.notify_one();
    return taken_part_;
  }

  void acknowledge_part() {
    if (taken_part_.receipts.empty()) return;
    {
      const std::lock_guard lock(durable_mutex_);
      for (const auto& [socket, total] : taken_part_.receipts) durable_totals_[socket] = total;
    }
    taken_part_.receipts.clear();
    eventfd_write(wakeup_.value, 1);
  }

 private:
  void watch_descriptor(int descriptor) const {
    epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
    epoll_ctl(epoll_.value, EPOLL_CTL_ADD, descriptor, &event);
  }

  void run(const std::stop_token& stop_token) {
    const std::stop_callback wake_up(stop_token, [this] { eventfd_write(wakeup_.value, 1); });
    std::array<epoll_event, 64> events{};
    while (!stop_token.stop_requested()) {
      const int event_count = epoll_wait(epoll_.value, events.data(), events.size(), -1);
      for (int index = 0; index < event_count; ++index) {
        const int descriptor = events[index].data.fd;
        descriptor == wakeup_.value ? send_acknowledgements() : receive(descriptor, stop_token);
      }
    }
  }

  void receive(int socket, const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    BatchPart& part = open_part_;
    if (!space_available_.wait(lock, stop_token, [&] { return part.size < kBufferBytes; })) return;
    char* target = part.data.get() + part.size;
    const ssize_t size = recv(socket, copy_buffer_.empty() ? target : copy_buffer_.data(),
                              kBufferBytes - part.size, 0);
    if (size <= 0) {
      epoll_ctl(epoll_.value, EPOLL_CTL_DEL, socket, nullptr);
      return;
    }
    if (!copy_buffer_.empty()) std::memcpy(target, copy_buffer_.data(), size);
    part.size += size;
    part.receipts.emplace_back(socket, received_totals_[socket] += size);
    lock.unlock();
    ++arrival_count_;
    arrival_count_.notify_one();
  }

  void send_acknowledgements() {
    eventfd_t value = 0;
    eventfd_read(wakeup_.value, &value);
    std::unique_lock lock(durable_mutex_);
    const std::map<int, uint64_t> totals = std::exchange(durable_totals_, {});
    lock.unlock();
    for (const auto& [socket, total] : totals) send(socket, &total, sizeof total, MSG_NOSIGNAL);
  }

  std::atomic<uint32_t>& arrival_count_;
  /// Empty if bytes are received straight into the batch.
  std::vector<char> copy_buffer_;
  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  Descriptor wakeup_{eventfd(0, EFD_CLOEXEC)};
  std::deque<Descriptor> sockets_;
  std::map<int, uint64_t> received_totals_;
  /// Guards open_part_.
  std::mutex mutex_;
  std::condition_variable_any space_available_;
  BatchPart open_part_;
  BatchPart taken_part_;
  std::mutex durable_mutex_;
  std::map<int, uint64_t> durable_totals_;
  std::jthread thread_;
};

class ThreadedProbeServer final : public ProbeServer {
 public:
  ThreadedProbeServer(const std::string& file_path, uint64_t file_bytes)
      : file_(open(file_path.c_str(), O_WRONLY | O_CREAT | O_DIRECT | O_DSYNC | O_CLOEXEC, 0600)),
        file_bytes_(file_bytes) {}

  Status start(size_t receiver_count, bool is_copying) {
    if (file_.value < 0) return make_system_error("create the probe's file with O_DIRECT");
    // Overwriting written blocks is faster than filling allocated ones.
    const BatchPart filler;
    for (uint64_t offset = 0; offset < file_bytes_; offset += kBufferBytes) {
      if (pwrite(file_.value, filler.data.get(), kBufferBytes, offset) != kBufferBytes) {
        return make_system_error("fill the probe's file");
      }
    }
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t address_size = sizeof address;
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    const int enabled = 1;
    if (setsockopt(listener_.value, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) != 0 ||
        bind(listener_.value, generic_address, address_size) != 0 ||
        listen(listener_.value, SOMAXCONN) != 0 ||
        getsockname(listener_.value, generic_address, &address_size) != 0) {
      return make_system_error("listen on 127.0.0.1");
    }
    port_ = ntohs(address.sin_port);
    while (receivers_.size() < receiver_count) receivers_.emplace_back(arrival_count_, is_copying);
    acceptor_ = std::jthread([this](const std::stop_token& token) { accept_connections(token); });
    writer_ = std::jthread([this](const std::stop_token& token) { write_batches(token); });
    return {};
  }

  std::string get_address() const override { return fmt::format("127.0.0.1:{}", port_); }

  Status get_status() const override {
    errno = write_error_;
    return errno == 0 ? Status() : make_system_error("write the probe's file");
  }

 private:
  void accept_connections(const std::stop_token& stop_token) {
    const std::stop_callback wake_up(stop_token, [this] { shutdown(listener_.value, SHUT_RDWR); });
    for (size_t index = 0;; ++index) {
      const int socket = accept4(listener_.value, nullptr, nullptr, SOCK_CLOEXEC);
      if (socket < 0) return;
      receivers_[index % receivers_.size()].add_socket(socket);
    }
  }

  void write_batches(const std::stop_token& stop_token) {
    const std::stop_callback wake_up(stop_token, [this] {
      ++arrival_count_;
      arrival_count_.notify_one();
    });
    std::vector<iovec> parts;
    uint64_t offset = 0;
    for (uint32_t seen_count = 0;; parts.clear()) {
      arrival_count_.wait(seen_count);
      seen_count = arrival_count_;
      if (stop_token.stop_requested()) return;
      ssize_t size = 0;
      for (Receiver& receiver : receivers_) {
        const BatchPart& part = receiver.take_part();
        if (part.size == 0) continue;
        parts.push_back({part.data.get(), (part.size + kBlockBytes - 1) & ~(kBlockBytes - 1)});
        size += static_cast<ssize_t>(parts.back().iov_len);
      }
      if (offset + size > file_bytes_) offset = 0;
      errno = ENOSPC;
      if (size > 0 && pwritev(file_.value, parts.data(), parts.size(), offset) != size) {
        write_error_ = errno;
        return;
      }
      offset += size;
      for (Receiver& receiver : receivers_) receiver.acknowledge_part();
    }
  }

  Descriptor file_;
  const uint64_t file_bytes_;
  Descriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  uint16_t port_ = 0;
  std::atomic<uint32_t> arrival_count_ = 0;
  std::atomic<int> write_error_ = 0;
  std::deque<Receiver> receivers_;
  std::jthread acceptor_;
  std::jthread writer_;
};

}  // namespace

Result<std::unique_ptr<ProbeServer>> start_probe_server(const std::string& file_path,
                                                        uint64_t file_bytes, size_t receiver_count,
                                                        bool is_copying) {
  auto server = std::make_unique<ThreadedProbeServer>(file_path, file_bytes);
  RETURN_IF_ERROR(server->start(receiver_count, is_copying));
  return server;
}

}  // namespace walwitness::bench

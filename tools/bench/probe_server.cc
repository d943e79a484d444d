#include "tools/bench/probe_server.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/checksum.h"
#include "base/units.h"
#include "tools/bench/process.h"
#include "walwitness/bytes.h"

namespace walwitness::bench {
namespace {

/// A batch starts with its checksum.
constexpr size_t kHeaderBytes = sizeof(uint32_t);
constexpr size_t kMaxReceiveBytes = 512 * kKiB;
constexpr size_t kMaxBatchBytes = 4 * kMiB;
constexpr size_t kBufferBytes = 2 * kMaxBatchBytes;
constexpr size_t kInitialBufferCount = 4;
/// A lane waits when slow replicas hold this many of its buffers.
constexpr size_t kMaxBufferCount = 64;
constexpr Duration kForwardInterval = std::chrono::milliseconds(3);
constexpr timeval kAcceptTimeout{.tv_sec = 30};

Buffer allocate_batch_buffer() {
  Buffer buffer = Buffer::allocate_huge_pages(kBufferBytes);
  std::memset(buffer.data(), 1, buffer.size());
  return buffer;
}

struct alignas(64) ProbeStream {
  FileDescriptor primary;
  std::vector<FileDescriptor> replicas;
  uint64_t received_bytes = 0;
  /// Guards durable_ranges.
  std::mutex mutex;
  /// What the forwarder has not taken yet.
  std::vector<Bytes> durable_ranges;
};

class ProbeLane {
 public:
  ProbeLane(int file, uint64_t file_begin, uint64_t file_end)
      : file_(file), file_begin_(file_begin), file_end_(file_end), file_offset_(file_begin) {
    watch_descriptor(stop_event_.get(), nullptr);
    while (buffers_.size() < kInitialBufferCount) buffers_.push_back(allocate_batch_buffer());
  }

  void add_stream(ProbeStream& stream) { watch_descriptor(stream.primary.get(), &stream); }
  int get_write_error() const { return write_error_; }
  uint64_t get_buffer_bytes() const { return buffer_count_ * kBufferBytes; }

  void run(const std::stop_token& stop_token) {
    const std::stop_callback wake_up(stop_token, [this] { eventfd_write(stop_event_.get(), 1); });
    while (!stop_token.stop_requested() && write_error_ == 0) {
      if (!reserve_buffer()) {
        std::this_thread::sleep_for(kForwardInterval);
      } else if (const size_t size = receive_batch(); !receipts_.empty() && write_batch(size)) {
        acknowledge_batch();
      }
    }
  }

 private:
  struct Receipt {
    ProbeStream* stream = nullptr;
    Bytes range;
  };

  void watch_descriptor(int descriptor, ProbeStream* stream) const {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = stream}};
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event);
  }

  /// Makes space for the largest batch, in the first buffer that no forwarder uses.
  bool reserve_buffer() {
    if (buffer_offset_ + kMaxBatchBytes <= kBufferBytes) return true;
    const size_t index = std::ranges::find_if(buffers_, &Buffer::is_unique) - buffers_.begin();
    if (index == kMaxBufferCount) return false;
    if (index == buffers_.size()) buffers_.push_back(allocate_batch_buffer());
    buffer_count_ = buffers_.size();
    buffer_index_ = index;
    buffer_offset_ = 0;
    return true;
  }

  /// Waits for input, reads each ready socket once, and returns the size of the batch.
  size_t receive_batch() {
    const int event_count = epoll_wait(epoll_.get(), events_.data(), events_.size(), -1);
    const Buffer& buffer = buffers_[buffer_index_];
    size_t size = kHeaderBytes;
    for (int index = 0; index < event_count; ++index) {
      auto* stream = static_cast<ProbeStream*>(events_[index].data.ptr);
      if (stream == nullptr) continue;
      // Each of the remaining sockets keeps an equal share of the space.
      const size_t limit =
          std::min(kMaxReceiveBytes, (kMaxBatchBytes - size) / (event_count - index));
      const ssize_t byte_count =
          recv(stream->primary.get(), buffer.data() + buffer_offset_ + size, limit, MSG_DONTWAIT);
      if (byte_count > 0) {
        receipts_.push_back({stream, buffer.share(buffer_offset_ + size, byte_count)});
        stream->received_bytes += byte_count;
        size += byte_count;
      } else if (byte_count == 0 || errno != EAGAIN) {
        epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, stream->primary.get(), nullptr);
      }
    }
    return size;
  }

  bool write_batch(size_t size) {
    char* batch = buffers_[buffer_index_].data() + buffer_offset_;
    const uint32_t checksum = compute_checksum({batch + kHeaderBytes, size - kHeaderBytes});
    std::memcpy(batch, &checksum, sizeof checksum);
    size = (size + Buffer::kAlignment - 1) & ~(Buffer::kAlignment - 1);
    if (file_offset_ + size > file_end_) file_offset_ = file_begin_;
    const ssize_t written_bytes = pwrite(file_, batch, size, static_cast<off_t>(file_offset_));
    if (std::cmp_not_equal(written_bytes, size)) write_error_ = written_bytes < 0 ? errno : ENOSPC;
    file_offset_ += size;
    buffer_offset_ += size;
    return write_error_ == 0;
  }

  void acknowledge_batch() {
    for (const auto& [stream, range] : receipts_) {
      send(stream->primary.get(), &stream->received_bytes, sizeof(uint64_t), MSG_NOSIGNAL);
    }
    for (auto& [stream, range] : receipts_) {
      if (stream->replicas.empty()) continue;
      const std::lock_guard lock(stream->mutex);
      stream->durable_ranges.push_back(std::move(range));
    }
    receipts_.clear();
  }

  const int file_;
  const uint64_t file_begin_;
  const uint64_t file_end_;
  uint64_t file_offset_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  FileDescriptor stop_event_{eventfd(0, EFD_CLOEXEC)};
  std::array<epoll_event, 256> events_{};
  std::vector<Buffer> buffers_;
  size_t buffer_index_ = 0;
  size_t buffer_offset_ = 0;
  std::vector<Receipt> receipts_;
  std::atomic<size_t> buffer_count_ = kInitialBufferCount;
  std::atomic<int> write_error_ = 0;
};

/// Sends the durable log of `stream` to its replicas, and blocks while one of them is slow.
void forward_stream(ProbeStream& stream) {
  thread_local std::vector<Bytes> ranges;
  thread_local std::vector<iovec> parts;
  {
    const std::lock_guard lock(stream.mutex);
    ranges.swap(stream.durable_ranges);
  }
  parts.reserve(ranges.size());
  for (const Bytes& range : ranges) {
    parts.push_back({const_cast<char*>(range.data()), range.size()});
  }
  for (const FileDescriptor& replica : stream.replicas) {
    for (size_t index = 0; index < parts.size(); index += IOV_MAX) {
      const msghdr message{.msg_iov = &parts[index],
                           .msg_iovlen = std::min<size_t>(parts.size() - index, IOV_MAX)};
      // The replica reports bytes that it did not receive.
      sendmsg(replica.get(), &message, MSG_NOSIGNAL);
    }
  }
  ranges.clear();
  parts.clear();
}

class LaneProbeServer final : public ProbeServer {
 public:
  LaneProbeServer(int file, const ProbeServerOptions& options) : options_(options) {
    const uint64_t lane_bytes = options.file_bytes / options.lane_count / kMiB * kMiB;
    for (size_t index = 0; index < options.lane_count; ++index) {
      lanes_.emplace_back(file, index * lane_bytes, (index + 1) * lane_bytes);
    }
  }

  /// Ends the blocking sends, so that the threads can stop.
  ~LaneProbeServer() override {
    for (const ProbeStream& stream : streams_) {
      shutdown(stream.primary.get(), SHUT_RDWR);
      for (const FileDescriptor& replica : stream.replicas) shutdown(replica.get(), SHUT_RDWR);
    }
  }

  Status start_listening() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t address_size = sizeof address;
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    const int listener = listener_.get();
    const int enabled = 1;
    // Accepted sockets inherit both options.
    if (setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) != 0 ||
        setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &kAcceptTimeout, sizeof(timeval)) != 0 ||
        bind(listener, generic_address, address_size) != 0 || listen(listener, SOMAXCONN) != 0 ||
        getsockname(listener, generic_address, &address_size) != 0) {
      return make_system_error("listen on 127.0.0.1");
    }
    port_ = ntohs(address.sin_port);
    return {};
  }

  std::string get_address() const override { return fmt::format("127.0.0.1:{}", port_); }

  Status start_serving(std::span<const double> stream_rates) override {
    streams_.resize(stream_rates.size());
    for (size_t index = 0; index < streams_.size() * (1 + options_.replica_count); ++index) {
      RETURN_IF_ERROR(accept_connection());
    }
    assign_lanes(stream_rates);
    for (ProbeLane& lane : lanes_) {
      threads_.emplace_back([&lane](const std::stop_token& stop_token) { lane.run(stop_token); });
    }
    for (size_t index = 0; index < options_.forwarder_count; ++index) {
      threads_.emplace_back(
          [this, index](const std::stop_token& stop_token) { run_forwarder(index, stop_token); });
    }
    return {};
  }

  Status get_status() const override {
    for (const ProbeLane& lane : lanes_) {
      errno = lane.get_write_error();
      if (errno != 0) return make_system_error("write the probe's file");
    }
    return {};
  }

  ProcessUsage read_usage() override {
    ProcessUsage usage;
    for (std::jthread& thread : threads_) usage.cpu_time += read_cpu_time(thread.native_handle());
    for (const ProbeLane& lane : lanes_) usage.peak_resident_bytes += lane.get_buffer_bytes();
    return usage;
  }

 private:
  Status accept_connection() {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    ProbeGreeting greeting;
    if (!socket.is_open() ||
        recv(socket.get(), &greeting, sizeof greeting, MSG_WAITALL) != sizeof greeting) {
      return make_system_error("accept a connection to the probe");
    }
    if (greeting.stream_index >= streams_.size()) {
      return make_error(ErrorCode::kInvalidArgument, "stream_index={} is not below {}",
                        greeting.stream_index, streams_.size());
    }
    ProbeStream& stream = streams_[greeting.stream_index];
    (greeting.is_replica != 0 ? stream.replicas.emplace_back() : stream.primary) =
        std::move(socket);
    return {};
  }

  /// Gives each stream to the lane with the lowest sum of rates so far.
  void assign_lanes(std::span<const double> stream_rates) {
    std::vector<double> lane_rates(lanes_.size());
    for (size_t index = 0; index < streams_.size(); ++index) {
      const size_t lane_index = std::ranges::min_element(lane_rates) - lane_rates.begin();
      lane_rates[lane_index] += stream_rates[index];
      lanes_[lane_index].add_stream(streams_[index]);
    }
  }

  void run_forwarder(size_t first_index, const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      for (size_t index = first_index; index < streams_.size(); index += options_.forwarder_count) {
        forward_stream(streams_[index]);
      }
      std::this_thread::sleep_for(kForwardInterval);
    }
  }

  const ProbeServerOptions options_;
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  uint16_t port_ = 0;
  std::deque<ProbeStream> streams_;
  std::deque<ProbeLane> lanes_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<FileDescriptor> create_probe_file(const std::string& path,
                                         const ProbeServerOptions& options) {
  if (options.file_bytes < options.lane_count * kMaxBatchBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--file-size must be at least {} per lane",
                      format_size(kMaxBatchBytes));
  }
  FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_DIRECT | O_DSYNC | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_system_error("create the probe's file with O_DIRECT");
  const Buffer filler = allocate_batch_buffer();
  for (uint64_t offset = 0; offset < options.file_bytes; offset += kBufferBytes) {
    errno = ENOSPC;
    if (pwrite(file.get(), filler.data(), kBufferBytes, static_cast<off_t>(offset)) !=
        kBufferBytes) {
      return make_system_error("fill the probe's file");
    }
  }
  return file;
}

Result<std::unique_ptr<ProbeServer>> create_probe_server(const FileDescriptor& file,
                                                         const ProbeServerOptions& options) {
  auto server = std::make_unique<LaneProbeServer>(file.get(), options);
  RETURN_IF_ERROR(server->start_listening());
  return server;
}

}  // namespace walwitness::bench

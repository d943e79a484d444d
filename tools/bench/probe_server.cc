#include "tools/bench/probe_server.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/units.h"
#include "tools/bench/probe_lane.h"
#include "tools/bench/process.h"

namespace walwitness::bench {
namespace {

constexpr Duration kForwardInterval = std::chrono::milliseconds(3);
constexpr timeval kAcceptTimeout{.tv_sec = 30};

/// Writes the batches of some lanes, one group at a time.
class ProbeWriter {
 public:
  ProbeWriter(int file, uint64_t file_begin, uint64_t file_end, std::vector<ProbeLane*> lanes)
      : file_(file),
        file_begin_(file_begin),
        file_end_(file_end),
        file_offset_(file_begin),
        lanes_(std::move(lanes)) {}

  int get_write_error() const { return write_error_; }
  void notify_input() {
    ++input_count_;
    input_count_.notify_one();
  }

  void run(const std::stop_token& stop_token) {
    const std::stop_callback wake_up(stop_token, [this] { notify_input(); });
    for (uint32_t count = input_count_; !stop_token.stop_requested(); count = input_count_) {
      if (!write_group(/*wakes_lanes=*/true)) input_count_.wait(count);
    }
  }

  /// Returns false if nothing became durable.
  bool write_group(bool wakes_lanes) {
    if (write_error_ != 0) return false;
    batches_.clear();
    parts_.clear();
    size_t size = 0;
    for (ProbeLane* lane : lanes_) {
      const Bytes& batch = batches_.emplace_back(lane->take_batch());
      if (!batch.empty()) parts_.push_back({const_cast<char*>(batch.data()), batch.size()});
      size += batch.size();
    }
    if (size == 0) return false;
    if (file_offset_ + size > file_end_) file_offset_ = file_begin_;
    const ssize_t written_bytes =
        pwritev(file_, parts_.data(), parts_.size(), static_cast<off_t>(file_offset_));
    if (std::cmp_not_equal(written_bytes, size)) {
      write_error_ = written_bytes < 0 ? errno : ENOSPC;
      return false;
    }
    file_offset_ += size;
    for (ProbeLane* lane : lanes_) lane->finish_batch(wakes_lanes);
    return true;
  }

 private:
  const int file_;
  const uint64_t file_begin_;
  const uint64_t file_end_;
  uint64_t file_offset_;
  const std::vector<ProbeLane*> lanes_;
  std::vector<Bytes> batches_;
  std::vector<iovec> parts_;
  std::atomic<uint32_t> input_count_ = 0;
  std::atomic<int> write_error_ = 0;
};

/// Sends the durable log of `stream` to its replicas, and blocks while one of them is slow.
void forward_stream(ProbeStream& stream, bool uses_tls) {
  thread_local ProbeCipher cipher;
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
    for (const Bytes& range : ranges) {
      if (uses_tls) cipher.transform_records(range.view());
    }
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
    std::vector<ProbeLane*> all_lanes;
    for (size_t index = 0; index < options.lane_count; ++index) {
      all_lanes.push_back(&lanes_.emplace_back(options_));
      if (options.has_group_writer) continue;
      writers_.emplace_back(file, index * lane_bytes, (index + 1) * lane_bytes,
                            std::vector{all_lanes.back()});
    }
    if (options.has_group_writer) writers_.emplace_back(file, 0, options.file_bytes, all_lanes);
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
    for (size_t index = 0; index < lanes_.size(); ++index) {
      const auto on_input = [this, index] {
        if (options_.has_group_writer) return writers_.front().notify_input();
        writers_[index].write_group(/*wakes_lanes=*/false);
      };
      threads_.emplace_back([this, index, on_input](const std::stop_token& stop_token) {
        lanes_[index].run(stop_token, on_input);
      });
    }
    if (options_.has_group_writer) {
      threads_.emplace_back(
          [this](const std::stop_token& stop_token) { writers_.front().run(stop_token); });
    }
    for (size_t index = 0; index < options_.forwarder_count; ++index) {
      threads_.emplace_back(
          [this, index](const std::stop_token& stop_token) { run_forwarder(index, stop_token); });
    }
    return {};
  }

  Status get_status() const override {
    for (const ProbeWriter& writer : writers_) {
      errno = writer.get_write_error();
      if (errno != 0) return make_system_error("write the probe's file");
    }
    return {};
  }

  ProcessUsage read_usage() override {
    ProcessUsage usage;
    for (std::jthread& thread : threads_) usage.cpu_time += read_cpu_time(thread.native_handle());
    for (const ProbeLane& lane : lanes_) usage.peak_resident_bytes += lane.get_allocated_bytes();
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
        forward_stream(streams_[index], options_.uses_tls);
      }
      std::this_thread::sleep_for(kForwardInterval);
    }
  }

  const ProbeServerOptions options_;
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  uint16_t port_ = 0;
  std::deque<ProbeStream> streams_;
  std::deque<ProbeLane> lanes_;
  std::deque<ProbeWriter> writers_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<FileDescriptor> create_probe_file(const std::string& path,
                                         const ProbeServerOptions& options) {
  if (options.file_bytes < options.lane_count * kMaxProbeBatchBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--file-size must be at least {} per lane",
                      format_size(kMaxProbeBatchBytes));
  }
  FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_DIRECT | O_DSYNC | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_system_error("create the probe's file with O_DIRECT");
  const Buffer filler = Buffer::allocate_huge_pages(kMaxProbeBatchBytes);
  std::memset(filler.data(), 1, filler.size());
  for (uint64_t offset = 0; offset < options.file_bytes; offset += kMaxProbeBatchBytes) {
    errno = ENOSPC;
    if (pwrite(file.get(), filler.data(), kMaxProbeBatchBytes, static_cast<off_t>(offset)) !=
        kMaxProbeBatchBytes) {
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

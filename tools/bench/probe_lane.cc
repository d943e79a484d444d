#include "tools/bench/probe_lane.h"

#include <lz4.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/checksum.h"

namespace walwitness::bench {
namespace {

constexpr size_t kMaxReceiveBytes = 512 * kKiB;
constexpr size_t kBufferBytes = 2 * kMaxProbeBatchBytes;
constexpr size_t kInitialBufferCount = 4;
constexpr size_t kMaxBufferCount = 64;
constexpr size_t kTlsRecordBytes = 16 * kKiB;
/// The mean in pgbench's WAL.
constexpr size_t kWalRecordBytes = 72;
/// Each range in a batch starts with its checksum.
constexpr size_t kHeaderBytes = sizeof(uint32_t);
/// For the header, and for what LZ4 adds to incompressible input.
constexpr size_t kMaxOverheadBytes =
    kHeaderBytes + LZ4_COMPRESSBOUND(kMaxReceiveBytes) - kMaxReceiveBytes;
constexpr Duration kRetryInterval = std::chrono::microseconds(100);

Buffer allocate_buffer() {
  Buffer buffer = Buffer::allocate_huge_pages(kBufferBytes);
  std::memset(buffer.data(), 1, buffer.size());
  return buffer;
}

uint32_t checksum_records(std::string_view log) {
  uint32_t sum = 0;
  for (size_t offset = 0; offset < log.size(); offset += kWalRecordBytes) {
    sum += compute_checksum(log.substr(offset, kWalRecordBytes));
  }
  return sum;
}

}  // namespace

void ProbeCipher::transform_records(std::string_view data) {
  record_.resize(kTlsRecordBytes + AesGcm::kTagBytes);
  for (size_t offset = 0; offset < data.size(); offset += kTlsRecordBytes) {
    cipher_.start_message(std::array<uint8_t, AesGcm::kNonceBytes>{}, "12345");
    cipher_.write_tag(cipher_.transform_part(data.substr(offset, kTlsRecordBytes), record_.data()));
  }
}

ProbeBufferPool::ProbeBufferPool() : buffer_count_(kInitialBufferCount) {
  while (buffers_.size() < kInitialBufferCount) buffers_.push_back(allocate_buffer());
}

bool ProbeBufferPool::reserve_batch() {
  if (offset_ + kMaxProbeBatchBytes <= kBufferBytes) return true;
  const size_t index = std::ranges::find_if(buffers_, &Buffer::is_unique) - buffers_.begin();
  if (index == kMaxBufferCount) return false;
  if (index == buffers_.size()) buffers_.push_back(allocate_buffer());
  buffer_count_ = buffers_.size();
  buffer_index_ = index;
  offset_ = 0;
  return true;
}

Bytes ProbeBufferPool::share_range(size_t offset, size_t size) const {
  return buffers_[buffer_index_].share(offset_ + offset, size);
}

uint64_t ProbeBufferPool::get_allocated_bytes() const {
  return buffer_count_ * kBufferBytes;
}

ProbeLane::ProbeLane(const ProbeServerOptions& options)
    : options_(options),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      scratch_(kMaxReceiveBytes + kMaxOverheadBytes) {
  watch_descriptor(wake_event_.get(), nullptr);
  if (options.compresses) plain_pool_.emplace();
}

void ProbeLane::watch_descriptor(int descriptor, ProbeStream* stream) const {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = stream}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event);
}

uint64_t ProbeLane::get_allocated_bytes() const {
  return batch_pool_.get_allocated_bytes() + (plain_pool_ ? plain_pool_->get_allocated_bytes() : 0);
}

void ProbeLane::run(const std::stop_token& stop_token, const std::function<void()>& on_input) {
  stop_token_ = stop_token;
  const std::stop_callback wake_up(stop_token, [this] { eventfd_write(wake_event_.get(), 1); });
  std::array<epoll_event, 256> events{};
  while (!stop_token.stop_requested()) {
    const std::span ready(events.data(),
                          std::max(0, epoll_wait(epoll_.get(), events.data(), events.size(), -1)));
    if (std::ranges::any_of(ready, [](const epoll_event& event) { return !event.data.ptr; })) {
      eventfd_t wake_count = 0;
      eventfd_read(wake_event_.get(), &wake_count);
      acknowledge_batches();
    }
    bool has_input = false;
    for (size_t index = 0; index < ready.size(); ++index) {
      auto* stream = static_cast<ProbeStream*>(ready[index].data.ptr);
      has_input |= stream != nullptr && receive_log(*stream, ready.size() - index);
    }
    if (has_input) on_input();
  }
}

size_t ProbeLane::reserve_batch() {
  const std::lock_guard lock(mutex_);
  return batch_bytes_ > 0 || batch_pool_.reserve_batch() ? kMaxProbeBatchBytes - batch_bytes_ : 0;
}

bool ProbeLane::receive_log(ProbeStream& stream, size_t ready_count) {
  const size_t free_bytes = reserve_batch() / ready_count;
  if (free_bytes <= kMaxOverheadBytes || (plain_pool_ && !plain_pool_->reserve_batch())) {
    std::this_thread::sleep_for(kRetryInterval);
    return false;
  }
  char* input = plain_pool_ ? plain_pool_->get_free_memory() : scratch_.data();
  const size_t max_bytes = std::min(kMaxReceiveBytes, free_bytes - kMaxOverheadBytes);
  const ssize_t size = recv(stream.primary.get(), input, max_bytes, MSG_DONTWAIT);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN)
      epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, stream.primary.get(), nullptr);
    return false;
  }
  std::string_view stored(input, size);
  if (options_.uses_tls) cipher_.transform_records(stored);
  uint32_t checksum = options_.checksums_records ? checksum_records(stored) : 0;
  Receipt receipt{&stream, stream.received_bytes += size};
  if (plain_pool_) {
    receipt.log = plain_pool_->share_range(0, size);
    plain_pool_->consume_memory(size);
    stored = std::string_view(scratch_.data(),
                              LZ4_compress_default(input, scratch_.data(), size, scratch_.size()));
  }
  checksum = compute_checksum(stored, checksum);

  // The writer may have taken the batch meanwhile.
  std::unique_lock lock(mutex_);
  while (batch_bytes_ == 0 && !batch_pool_.reserve_batch()) {
    if (stop_token_.stop_requested()) return false;
    lock.unlock();
    acknowledge_batches();
    std::this_thread::sleep_for(kRetryInterval);
    lock.lock();
  }
  char* output = batch_pool_.get_free_memory() + batch_bytes_;
  std::memcpy(output, &checksum, kHeaderBytes);
  stored.copy(output + kHeaderBytes, stored.size());
  if (!plain_pool_) receipt.log = batch_pool_.share_range(batch_bytes_ + kHeaderBytes, size);
  batch_bytes_ += kHeaderBytes + stored.size();
  open_receipts_.push_back(std::move(receipt));
  return true;
}

Bytes ProbeLane::take_batch() {
  const std::lock_guard lock(mutex_);
  if (batch_bytes_ == 0) return {};
  const size_t size =
      (std::exchange(batch_bytes_, 0) + Buffer::kAlignment - 1) & -Buffer::kAlignment;
  taken_receipts_.swap(open_receipts_);
  Bytes batch = batch_pool_.share_range(0, size);
  batch_pool_.consume_memory(size);
  return batch;
}

void ProbeLane::finish_batch(bool wakes_lane) {
  {
    const std::lock_guard lock(mutex_);
    if (taken_receipts_.empty()) return;
    std::ranges::move(taken_receipts_, std::back_inserter(durable_receipts_));
    taken_receipts_.clear();
  }
  if (wakes_lane) {
    eventfd_write(wake_event_.get(), 1);
  } else {
    acknowledge_batches();
  }
}

/// Acknowledgements are cumulative, so each stream gets only its last.
void ProbeLane::acknowledge_batches() {
  std::vector<Receipt>& receipts = acknowledged_receipts_;
  {
    const std::lock_guard lock(mutex_);
    receipts.swap(durable_receipts_);
  }
  for (const Receipt& receipt : receipts) receipt.stream->durable_bytes = receipt.end_offset;
  for (const auto& [stream, end_offset, log] : receipts) {
    if (end_offset != stream->durable_bytes) continue;
    send(stream->primary.get(), &end_offset, sizeof end_offset, MSG_NOSIGNAL);
  }
  for (Receipt& receipt : receipts) {
    if (receipt.stream->replicas.empty()) continue;
    const std::lock_guard lock(receipt.stream->mutex);
    receipt.stream->durable_ranges.push_back(std::move(receipt.log));
  }
  receipts.clear();
}

}  // namespace walwitness::bench

#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "io/aes_gcm.h"
#include "tools/bench/probe_server.h"
#include "walwitness/bytes.h"

namespace walwitness::bench {

inline constexpr size_t kMaxProbeBatchBytes = 4 * kMiB;

struct alignas(64) ProbeStream {
  FileDescriptor primary;
  std::vector<FileDescriptor> replicas;
  uint64_t received_bytes = 0;
  uint64_t durable_bytes = 0;
  /// Guards durable_ranges.
  std::mutex mutex;
  /// What the forwarder has not taken yet.
  std::vector<Bytes> durable_ranges;
};

/// Pays for TLS records, and discards the result.
class ProbeCipher {
 public:
  void transform_records(std::string_view data);

 private:
  AesGcm cipher_{AesGcm::Direction::kEncrypt, std::array<uint8_t, 16>{}};
  std::vector<char> record_;
};

/// Memory that is handed out in order, and reused once nothing refers to it.
class ProbeBufferPool {
 public:
  ProbeBufferPool();

  /// Makes the next kMaxProbeBatchBytes contiguous. Returns false while slow replicas hold all
  /// memory.
  bool reserve_batch();
  char* get_free_memory() const { return buffers_[buffer_index_].data() + offset_; }
  /// Returns a range of the free memory.
  Bytes share_range(size_t offset, size_t size) const;
  void consume_memory(size_t size) { offset_ += size; }
  /// Thread-safe.
  uint64_t get_allocated_bytes() const;

 private:
  std::vector<Buffer> buffers_;
  std::atomic<size_t> buffer_count_;
  size_t buffer_index_ = 0;
  size_t offset_ = 0;
};

/// Receives the log of some streams into batches, and acknowledges each once it is written.
class ProbeLane {
 public:
  explicit ProbeLane(const ProbeServerOptions& options);

  void add_stream(ProbeStream& stream) { watch_descriptor(stream.primary.get(), &stream); }
  /// Calls `on_input` whenever the open batch has grown.
  void run(const std::stop_token& stop_token, const std::function<void()>& on_input);

  // For the writer, on any thread.

  /// Closes the open batch. The result is empty if there is none.
  Bytes take_batch();
  /// The taken batch is durable. `wakes_lane` is false on the lane's own thread.
  void finish_batch(bool wakes_lane);
  uint64_t get_allocated_bytes() const;

 private:
  struct Receipt {
    ProbeStream* stream = nullptr;
    uint64_t end_offset = 0;
    Bytes log;
  };

  void watch_descriptor(int descriptor, ProbeStream* stream) const;
  /// Returns true if it added to the batch. The batch keeps space for `ready_count` sockets.
  bool receive_log(ProbeStream& stream, size_t ready_count);
  /// Returns the space that is left in the open batch.
  size_t reserve_batch();
  void acknowledge_batches();

  const ProbeServerOptions& options_;
  std::stop_token stop_token_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  ProbeCipher cipher_;
  std::vector<char> scratch_;
  /// With compression, holds the log for the replicas.
  std::optional<ProbeBufferPool> plain_pool_;
  std::vector<Receipt> acknowledged_receipts_;

  /// Guards the remaining members.
  std::mutex mutex_;
  ProbeBufferPool batch_pool_;
  size_t batch_bytes_ = 0;
  std::vector<Receipt> open_receipts_;
  std::vector<Receipt> taken_receipts_;
  std::vector<Receipt> durable_receipts_;
};

}  // namespace walwitness::bench

#pragma once

#include <atomic>

#include "object_store/object_store.h"

namespace walwitness {

/// Connects the thread that runs a request to the one that applies its timeout. Thread-safe.
class RequestMonitor {
 public:
  /// Restarts the timeout.
  void record_progress() { progress_time_ = std::chrono::steady_clock::now(); }
  TimePoint get_progress_time() const { return progress_time_; }

  void record_retry() { ++retry_count_; }
  uint64_t get_retry_count() const { return retry_count_; }

  /// The result of a cancelled request is ignored, so it should end at its next opportunity.
  void cancel() { is_cancelled_ = true; }
  bool is_cancelled() const { return is_cancelled_; }

 private:
  std::atomic<TimePoint> progress_time_{std::chrono::steady_clock::now()};
  std::atomic<uint64_t> retry_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
};

/// The operations of ObjectStore for valid arguments. Every method blocks and is thread-safe.
class BlockingStore {
 public:
  virtual ~BlockingStore() = default;
  virtual Status put_object(RequestMonitor& monitor, const std::string& key,
                            const std::vector<Bytes>& parts, PutMode mode) = 0;
  virtual Result<Bytes> get_object(RequestMonitor& monitor, const std::string& key) = 0;
  virtual Result<ObjectPage> list_objects(RequestMonitor& monitor, const std::string& prefix,
                                          const std::string& continuation_token) = 0;
  virtual Status remove_object(RequestMonitor& monitor, const std::string& key) = 0;
};

inline size_t count_bytes(const std::vector<Bytes>& parts) {
  size_t byte_count = 0;
  for (const Bytes& part : parts) byte_count += part.size();
  return byte_count;
}

}  // namespace walwitness

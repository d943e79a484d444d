#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>

#include "object_store/object_store.h"
#include "walwitness/lifetime.h"
#include "witness/stream/stream_options.h"

namespace walwitness {

/// What all streams of a log host know about its object store. Thread-safe.
struct OffloadHost {
  /// nullptr without a store.
  ObjectStore* store = nullptr;
  /// Both are 0 until the store's marker has been read. cluster_id is set first.
  std::atomic<uint64_t> cluster_id = 0;
  std::atomic<uint64_t> store_id = 0;
  /// The last read of the marker has failed.
  std::atomic<bool> is_store_failing = false;
  /// Memory of the objects that are being uploaded, and of those that are downloaded.
  std::atomic<uint64_t> upload_bytes = 0;
  std::atomic<uint64_t> download_bytes = 0;
  /// See ReadPacer.
  std::atomic<uint64_t> paced_reader_count = 0;
  std::atomic<TimePoint> next_reader_start_time{};
};

/// Adds a value to a counter of the OffloadHost until it is destroyed.
class CounterShare {
 public:
  CounterShare(std::atomic<uint64_t>& counter, uint64_t value) : counter_(counter) {
    set_value(value);
  }
  CounterShare(const CounterShare&) = delete;
  CounterShare& operator=(const CounterShare&) = delete;
  ~CounterShare() { set_value(0); }

  void set_value(uint64_t value) { counter_ += value - std::exchange(value_, value); }

 private:
  std::atomic<uint64_t>& counter_;
  uint64_t value_ = 0;
};

/// Runs a shard's compression or decompression on a bounded number of worker threads, in order.
class CodecQueue {
 public:
  explicit CodecQueue(EventLoop& loop) : loop_(loop) {}

  /// Passes the result of `work`, which must own what it uses, to `on_done`. Neither starts once
  /// `caller` has ended.
  template <typename Work, typename OnDone>
  void submit_job(const Lifetime& caller, Work work, OnDone on_done) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    jobs_.push_back({caller.get_token(), [result, work = std::move(work)] { *result = work(); },
                     [result, on_done = std::move(on_done)] { on_done(std::move(**result)); }});
    start_jobs();
  }

 private:
  struct Job {
    std::weak_ptr<void> caller_token;
    Task work;
    Task on_done;
  };

  void start_jobs();

  EventLoop& loop_;
  std::deque<Job> jobs_;
  size_t running_count_ = 0;
  Lifetime lifetime_;
};

/// What the streams of one shard share for offloading.
struct OffloadContext {
  EventLoop& loop;
  OffloadHost& host;
  const StreamOptions& options;
  /// Separate, so that a replica does not wait behind the compression of whole objects.
  CodecQueue encoder{loop};
  CodecQueue decoder{loop};
};

}  // namespace walwitness

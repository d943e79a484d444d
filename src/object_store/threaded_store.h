#pragma once

#include <array>
#include <map>

#include "object_store/blocking_store.h"

namespace walwitness {

enum class StoreOperation : uint8_t { kPut, kGet, kList, kRemove };
inline constexpr std::array<std::string_view, 4> kStoreOperationNames = {"put", "get", "list",
                                                                         "remove"};

struct OperationCounters {
  uint64_t pending_count = 0;
  uint64_t completed_count = 0;
  /// Further attempts inside requests.
  uint64_t retry_count = 0;
  /// Of the objects that were stored or read.
  uint64_t object_bytes = 0;
  /// The sum over the completed requests, with their time in the queue.
  Duration total_duration{};
  /// Omits kNotFound and kAlreadyExists, which are answers.
  std::map<ErrorCode, uint64_t> error_counts;
};
/// The index is a StoreOperation.
using StoreCounters = std::array<OperationCounters, kStoreOperationNames.size()>;

/// Runs each request of a BlockingStore on a thread, so that hashing and TLS use several cores.
/// Each operation has its own queue and threads: uploads that wait cannot delay a read.
class ThreadedStore final : public ObjectStore {
 public:
  struct Options {
    std::string url;
    /// Per operation.
    size_t thread_count = 1;
    /// A request fails with kTimeout after this long without progress, also if its thread is
    /// blocked in the kernel. For a queued request, progress of any request before it counts.
    Duration progress_timeout{};
    /// Optional. Runs first on each new thread.
    Task on_thread_start;
    /// Replaces thread_count for removals, if it is lower.
    size_t max_removal_thread_count = SIZE_MAX;
  };

  ThreadedStore(std::unique_ptr<BlockingStore> store, Options options);
  /// Cancels the requests. Waits a few seconds at most, and then leaves blocked threads behind.
  ~ThreadedStore() override;

  void put_object(EventLoop& loop, std::string key, std::vector<Bytes> parts, PutMode mode,
                  Callback<void> on_done) override;
  void get_object(EventLoop& loop, std::string key, Callback<Bytes> on_done) override;
  void list_objects(EventLoop& loop, std::string prefix, std::string continuation_token,
                    Callback<ObjectPage> on_done) override;
  void remove_object(EventLoop& loop, std::string key, Callback<void> on_done) override;
  std::string get_url() const override;

  StoreCounters get_counters() const;

 private:
  class Dispatcher;
  /// Shared with its threads.
  const std::shared_ptr<Dispatcher> dispatcher_;
};

}  // namespace walwitness

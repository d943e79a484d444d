#include "object_store/threaded_store.h"

#include <pthread.h>
#include <semaphore.h>

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <set>
#include <thread>
#include <variant>

#include "base/check.h"
#include "base/units.h"

namespace walwitness {
namespace {

using Clock = std::chrono::steady_clock;
/// A put gives the size of its object, and a remove 0.
using Response = std::variant<size_t, Bytes, ObjectPage>;
using Work = std::function<Result<Response>(BlockingStore&, RequestMonitor&)>;

/// libcurl notices a cancellation within a second.
constexpr Duration kShutdownTimeout = std::chrono::seconds(3);

struct Request {
  StoreOperation operation;
  std::string key;
  EventLoop& loop;
  Work work;
  /// Empty once the request is complete.
  Callback<Response> on_done;
  TimePoint submit_time = Clock::now();
  RequestMonitor monitor;
};

/// The requests that wait for a thread. Thread-safe.
///
/// An event loop adds them, so that must never wait for a thread of the store, which can be
/// preempted, or blocked in the allocator. Therefore nothing is allocated or freed under the mutex,
/// and threads wait on a semaphore: glibc's pthread_cond_signal can wait for earlier waiters to
/// run.
class RequestQueue {
 public:
  RequestQueue() { ::sem_init(&semaphore_, 0, 0); }
  ~RequestQueue() { ::sem_destroy(&semaphore_); }

  void add_request(std::shared_ptr<Request> request) {
    std::list node{std::move(request)};
    std::unique_lock lock(mutex_);
    requests_.splice(requests_.end(), node);
    lock.unlock();
    wake_thread();
  }

  /// Returns the oldest request, or nullptr unless one was submitted before `end_time`.
  std::shared_ptr<Request> take_request(TimePoint end_time = TimePoint::max()) {
    std::list<std::shared_ptr<Request>> node;
    const std::lock_guard lock(mutex_);
    if (requests_.empty() || requests_.front()->submit_time >= end_time) return nullptr;
    node.splice(node.end(), requests_, requests_.begin());
    return std::move(node.front());
  }

  /// Returns once for each request and each wake_thread, and after a signal.
  void wait_for_wakeup() { ::sem_wait(&semaphore_); }
  void wake_thread() { ::sem_post(&semaphore_); }

 private:
  std::mutex mutex_;
  std::list<std::shared_ptr<Request>> requests_;
  sem_t semaphore_{};
};

template <typename T>
Callback<Response> adapt_callback(Callback<T> on_done) {
  return [on_done = std::move(on_done)](Result<Response> response) {
    if (!response) return on_done(make_error(std::move(response.error())));
    if constexpr (std::is_void_v<T>) {
      on_done({});
    } else {
      on_done(std::get<T>(std::move(*response)));
    }
  };
}

template <typename T>
Result<Response> convert_to_response(Result<T> result) {
  if (!result) return make_error(std::move(result.error()));
  return Response(std::move(*result));
}

}  // namespace

class ThreadedStore::Dispatcher : public std::enable_shared_from_this<Dispatcher> {
 public:
  Dispatcher(std::unique_ptr<BlockingStore> store, Options options)
      : store_(std::move(store)), options_(std::move(options)) {}

  const std::string& get_url() const { return options_.url; }

  StoreCounters get_counters() {
    const std::lock_guard lock(mutex_);
    StoreCounters counters = counters_;
    for (size_t index = 0; index < pools_.size(); ++index) {
      counters[index].pending_count =
          pools_[index].submitted_count - counters[index].completed_count;
    }
    return counters;
  }

  void submit_request(StoreOperation operation, std::string key, EventLoop& loop, Work work,
                      Callback<Response> on_done) {
    const std::shared_ptr<Request> request(
        new Request{operation, std::move(key), loop, std::move(work), std::move(on_done)});
    Pool& pool = pools_[static_cast<size_t>(operation)];
    ++pool.submitted_count;
    if (pool.thread_count > 0) return pool.queue.add_request(request);
    const std::lock_guard lock(mutex_);
    complete_request(*request, make_error(ErrorCode::kUnavailable, "cannot start a thread"));
  }

  /// Starts all threads, or as many as the process's task limit allows. Creating them on demand
  /// blocked every caller for up to 100 ms, when a region returned and 40 downloads began: the
  /// mapping of a stack waits for the page faults of the other threads.
  void start_threads() {
    const std::lock_guard lock(mutex_);
    if (!try_start_thread("store-timeouts", [this] { run_timeouts(); })) return;
    for (size_t index = 0; index < options_.thread_count * pools_.size(); ++index) {
      const size_t pool_index = index % pools_.size();
      Pool& pool = pools_[pool_index];
      if (pool_index == static_cast<size_t>(StoreOperation::kRemove) &&
          pool.thread_count == options_.max_removal_thread_count) {
        continue;
      }
      if (!try_start_thread(fmt::format("store-{}", kStoreOperationNames[pool_index]),
                            [this, &pool] { run_requests(pool); })) {
        return;
      }
      ++pool.thread_count;
    }
  }

  void stop_threads() {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    std::vector<Callback<Response>> dropped_callbacks;
    for (Pool& pool : pools_) {
      for (const auto& request : pool.running) {
        request->monitor.cancel();
        dropped_callbacks.push_back(std::exchange(request->on_done, nullptr));
      }
      while (const std::shared_ptr<Request> request = pool.queue.take_request()) {
        dropped_callbacks.push_back(std::exchange(request->on_done, nullptr));
      }
      for (size_t index = 0; index < pool.thread_count; ++index) pool.queue.wake_thread();
    }
    stop_condition_.notify_all();
    const bool have_ended = stop_condition_.wait_for(
        lock, kShutdownTimeout, [this] { return ended_thread_count_ == threads_.size(); });
    lock.unlock();
    for (std::thread& thread : threads_) have_ended ? thread.join() : thread.detach();
  }

 private:
  struct Pool {
    /// These three need no mutex_. thread_count is constant after start_threads.
    RequestQueue queue;
    std::atomic<uint64_t> submitted_count = 0;
    size_t thread_count = 0;

    std::set<std::shared_ptr<Request>> running;
    /// The latest progress of any request.
    TimePoint progress_time;
  };

  static std::string_view get_name(const Request& request) {
    return kStoreOperationNames[static_cast<size_t>(request.operation)];
  }

  /// Requires mutex_.
  bool try_start_thread(const std::string& name, const Task& body) {
    try {
      threads_.emplace_back([this, owner = shared_from_this(), name, body] {
        ::pthread_setname_np(::pthread_self(), name.c_str());
        if (options_.on_thread_start) options_.on_thread_start();
        body();
        const std::lock_guard lock(mutex_);
        ++ended_thread_count_;
        stop_condition_.notify_all();
      });
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }

  void run_requests(Pool& pool) {
    while (true) {
      pool.queue.wait_for_wakeup();
      std::unique_lock lock(mutex_);
      if (is_stopping_) return;
      const std::shared_ptr<Request> request = pool.queue.take_request();
      if (!request) continue;
      request->monitor.record_progress();
      pool.running.insert(request);
      lock.unlock();
      Result<Response> response = std::exchange(request->work, nullptr)(*store_, request->monitor);
      lock.lock();
      pool.running.erase(request);
      if (!request->on_done) continue;
      pool.progress_time = Clock::now();
      complete_request(*request, std::move(response));
    }
  }

  void run_timeouts() {
    std::unique_lock lock(mutex_);
    while (!stop_condition_.wait_for(lock, options_.progress_timeout / 8,
                                     [this] { return is_stopping_; })) {
      for (Pool& pool : pools_) apply_timeouts(pool);
    }
  }

  /// Requires mutex_.
  void apply_timeouts(Pool& pool) {
    const TimePoint min_progress_time = Clock::now() - options_.progress_timeout;
    const auto fail_request = [&](Request& request) {
      request.monitor.cancel();
      complete_request(request, make_error(ErrorCode::kTimeout, "no progress for {}",
                                           format_duration(options_.progress_timeout)));
    };
    for (const auto& request : pool.running) {
      if (!request->on_done) continue;
      const TimePoint progress_time = request->monitor.get_progress_time();
      pool.progress_time = std::max(pool.progress_time, progress_time);
      if (progress_time < min_progress_time) fail_request(*request);
    }
    if (pool.progress_time >= min_progress_time) return;
    while (const std::shared_ptr<Request> request = pool.queue.take_request(min_progress_time))
      fail_request(*request);
  }

  /// Requires mutex_.
  void complete_request(Request& request, Result<Response> response) {
    OperationCounters& counters = counters_[static_cast<size_t>(request.operation)];
    ++counters.completed_count;
    counters.retry_count += request.monitor.get_retry_count();
    counters.total_duration += Clock::now() - request.submit_time;
    if (!response) {
      auto& [code, message] = response.error();
      if (code != ErrorCode::kNotFound && code != ErrorCode::kAlreadyExists) {
        ++counters.error_counts[code];
      }
      message =
          fmt::format("cannot {} {}/{}: {}", get_name(request), options_.url, request.key, message);
    } else if (const auto* size = std::get_if<size_t>(&*response)) {
      counters.object_bytes += *size;
    } else if (const auto* object = std::get_if<Bytes>(&*response)) {
      counters.object_bytes += object->size();
    }
    request.loop.post([on_done = std::exchange(request.on_done, nullptr),
                       response = std::move(response)]() mutable { on_done(std::move(response)); });
  }

  const std::unique_ptr<BlockingStore> store_;
  const Options options_;
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  std::array<Pool, kStoreOperationNames.size()> pools_;
  /// Without pending_count.
  StoreCounters counters_;
  /// The first applies the timeouts.
  std::vector<std::thread> threads_;
  size_t ended_thread_count_ = 0;
  bool is_stopping_ = false;
};

ThreadedStore::ThreadedStore(std::unique_ptr<BlockingStore> store, Options options)
    : dispatcher_(std::make_shared<Dispatcher>(std::move(store), std::move(options))) {
  dispatcher_->start_threads();
}

ThreadedStore::~ThreadedStore() {
  dispatcher_->stop_threads();
}

void ThreadedStore::put_object(EventLoop& loop, std::string key, std::vector<Bytes> parts,
                               PutMode mode, Callback<void> on_done) {
  Work work = [key, parts = std::move(parts), mode](BlockingStore& store,
                                                    RequestMonitor& monitor) -> Result<Response> {
    RETURN_IF_ERROR(validate_object_key(key));
    const size_t size = count_bytes(parts);
    if (size > kMaxObjectBytes) {
      return make_error(ErrorCode::kLimitExceeded, "size={} exceeds the limit of {} bytes", size,
                        kMaxObjectBytes);
    }
    RETURN_IF_ERROR(store.put_object(monitor, key, parts, mode));
    return size;
  };
  dispatcher_->submit_request(StoreOperation::kPut, std::move(key), loop, std::move(work),
                              adapt_callback(std::move(on_done)));
}

void ThreadedStore::get_object(EventLoop& loop, std::string key, Callback<Bytes> on_done) {
  Work work = [key](BlockingStore& store, RequestMonitor& monitor) -> Result<Response> {
    RETURN_IF_ERROR(validate_object_key(key));
    return convert_to_response(store.get_object(monitor, key));
  };
  dispatcher_->submit_request(StoreOperation::kGet, std::move(key), loop, std::move(work),
                              adapt_callback(std::move(on_done)));
}

void ThreadedStore::list_objects(EventLoop& loop, std::string prefix,
                                 std::string continuation_token, Callback<ObjectPage> on_done) {
  Work work = [prefix, token = std::move(continuation_token)](
                  BlockingStore& store, RequestMonitor& monitor) -> Result<Response> {
    if (!prefix.empty() && !prefix.ends_with('/')) {
      return make_error(ErrorCode::kInvalidArgument, "the prefix must end with '/'");
    }
    if (!prefix.empty()) RETURN_IF_ERROR(validate_object_key(prefix.substr(0, prefix.size() - 1)));
    return convert_to_response(store.list_objects(monitor, prefix, token));
  };
  dispatcher_->submit_request(StoreOperation::kList, std::move(prefix), loop, std::move(work),
                              adapt_callback(std::move(on_done)));
}

void ThreadedStore::remove_object(EventLoop& loop, std::string key, Callback<void> on_done) {
  Work work = [key](BlockingStore& store, RequestMonitor& monitor) -> Result<Response> {
    RETURN_IF_ERROR(validate_object_key(key));
    RETURN_IF_ERROR(store.remove_object(monitor, key));
    return size_t{0};
  };
  dispatcher_->submit_request(StoreOperation::kRemove, std::move(key), loop, std::move(work),
                              adapt_callback(std::move(on_done)));
}

std::string ThreadedStore::get_url() const {
  return dispatcher_->get_url();
}

StoreCounters ThreadedStore::get_counters() const {
  return dispatcher_->get_counters();
}

}  // namespace walwitness

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/check.h"
#include "base/trace.h"
#include "io/loop_pool.h"
#include "io/posix_file.h"
#include "io/posix_file_system.h"
#include "io/tcp_network.h"
#include "io/timer_queue.h"
#include "io/tls.h"

namespace walwitness {
namespace {

/// What busy sockets receive in one iteration, and so how long a quiet one waits for them. See
/// journal/fair-lanes.md.
constexpr size_t kMaxBusyReceiveBytes = 64 * kKiB;
constexpr Duration kMinStopDuration = std::chrono::milliseconds(20);
constexpr size_t kMaxWriterThreadCount = 64;
constexpr size_t kMaxReaderThreadCount = 8;
constexpr size_t kMaxBlockingThreadCount = 16;
constexpr size_t kMaxResolverThreadCount = 4;
/// Bounds a chain of deferred tasks, so that it cannot starve the sockets.
constexpr int kMaxDeferralDepth = 16;
/// A loop polls after this many iterations with events, each within kBusyFactor poll durations of
/// the previous one. It must also have awaited a write within kWriteFactor poll durations, since
/// the keepalives of many idle streams look busy too.
constexpr uint64_t kMinBusyIterationCount = 16;
constexpr int kBusyFactor = 3;
constexpr int kWriteFactor = 20;
/// No socket has this WatchId.
constexpr WatchId kInboxWatchId = 0;

/// A transfer that keeps its file and memory alive.
struct OwningFileTransfer : FileTransfer {
  OwningFileTransfer(std::shared_ptr<File> file, Direction direction, uint64_t offset,
                     std::vector<Bytes> parts)
      : FileTransfer(dynamic_cast<PosixFile&>(*file), direction, offset, make_iovecs(parts)),
        file(std::move(file)),
        parts(std::move(parts)) {}

  static std::vector<iovec> make_iovecs(const std::vector<Bytes>& parts) {
    std::vector<iovec> iovecs;
    iovecs.reserve(parts.size());
    for (const Bytes& part : parts) iovecs.push_back(make_iovec(part.view()));
    return iovecs;
  }

  std::shared_ptr<File> file;
  std::vector<Bytes> parts;
};

/// Watches a duplicate, because the owner of the descriptor can close it at any time.
class DuplicateWatch final : public DescriptorWatch, public ScheduledSocket {
 public:
  DuplicateWatch(SocketScheduler& sockets, FileDescriptor duplicate, Task on_ready)
      : sockets_(sockets),
        duplicate_(std::move(duplicate)),
        on_ready_(std::make_shared<Task>(std::move(on_ready))),
        watch_id_(sockets.add_socket(*this)) {}
  ~DuplicateWatch() override {
    sockets_.unwatch(duplicate_.get());
    sockets_.remove_socket(watch_id_);
  }

  Status start() {
    return sockets_.watch(duplicate_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP, watch_id_);
  }
  void handle_readiness(uint32_t) override { (*std::shared_ptr(on_ready_))(); }

 private:
  SocketScheduler& sockets_;
  FileDescriptor duplicate_;
  std::shared_ptr<Task> on_ready_;
  WatchId watch_id_;
};

class LinuxLoop final : public SystemLoop, public PooledLoop {
 public:
  LinuxLoop(std::unique_ptr<TaskInbox> inbox, SocketScheduler sockets, const LoopOptions& options)
      : poll_duration_(options.poll_duration),
        blocks_on_writes_(options.blocks_on_writes),
        tls_context_(options.tls),
        inbox_(std::move(inbox)),
        sockets_(std::move(sockets)),
        writers_("file-writer", kMaxWriterThreadCount, *inbox_),
        readers_("file-reader", kMaxReaderThreadCount, *inbox_),
        workers_("worker", kMaxBlockingThreadCount, *inbox_),
        resolvers_("resolver", kMaxResolverThreadCount, *inbox_),
        plain_network_(*this, sockets_, resolvers_),
        tls_network_(options.tls ? create_tls_network(*this, options.tls) : nullptr) {}

  ~LinuxLoop() override {
    writers_.join_threads();
    readers_.join_threads();
    workers_.join_threads();
    resolvers_.join_threads();
    // Tasks that never ran can own connections and timers, whose destructors use this loop.
    do {
      running_tasks_.clear();
      inbox_->take_tasks(running_tasks_);
      if (running_tasks_.empty()) running_tasks_.swap(deferred_tasks_);
    } while (!running_tasks_.empty());
  }

  void run() override {
    ::prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
    while (!process_events(wait_for_events())) {
    }
    inbox_->clear_stop_request();
  }
  void stop() override { inbox_->request_stop(); }

  TaskInbox& get_inbox() override { return *inbox_; }
  int get_input_descriptor() const override { return sockets_.get_descriptor(); }
  Wait prepare_wait(TimePoint now) override {
    const bool has_work = inbox_->has_tasks() || has_local_work();
    return {has_work ? now : timers_.get_wakeup_time(), should_poll(now),
            sockets_.has_scheduled_sockets()};
  }
  void run_iteration(bool has_input) override {
    // Input precedes the expired timers, also if the thread has been stopped since its wait.
    has_input = has_input || timers_.get_wakeup_time() < get_time();
    process_events(has_input ? sockets_.wait_for_events(Duration::zero()) : 0);
  }

  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

  uint64_t generate_random() override {
    if (random_count_ == 0) {
      CHECK(::getentropy(random_values_.data(), sizeof random_values_) == 0,
            "getentropy failed: {}", describe_errno());
      random_count_ = random_values_.size();
    }
    return random_values_[--random_count_];
  }

  void post(Task task) override { inbox_->post(std::move(task)); }
  void defer(Task task) override { deferred_tasks_.push_back(std::move(task)); }
  std::unique_ptr<Timer> create_timer(Task task) override {
    return timers_.create_timer(std::move(task));
  }

  Network& get_network() override { return tls_network_ ? *tls_network_ : plain_network_; }
  Network& get_plain_network() override { return plain_network_; }
  FileSystem& get_file_system() override { return get_posix_file_system(); }

  void write_file(std::shared_ptr<File> file, uint64_t offset, std::vector<Bytes> parts,
                  Callback<void> on_done) override {
    allow_polling();
    start_file_transfer(
        std::make_shared<OwningFileTransfer>(std::move(file), FileTransfer::Direction::kWrite,
                                             offset, std::move(parts)),
        [on_done = std::move(on_done)](Result<size_t> byte_count) {
          on_done(byte_count ? Status() : make_error(byte_count.error()));
        });
  }

  void read_file(std::shared_ptr<File> file, uint64_t offset, size_t size,
                 Callback<Bytes> on_done) override {
    const Bytes target = Buffer(size).share(0, size);
    start_file_transfer(
        std::make_shared<OwningFileTransfer>(std::move(file), FileTransfer::Direction::kRead,
                                             offset, std::vector{target}),
        [target, on_done = std::move(on_done)](Result<size_t> byte_count) {
          if (!byte_count) return on_done(make_error(byte_count.error()));
          on_done(target.slice(0, *byte_count));
        });
  }

  void run_blocking(Task work, Task on_done) override {
    workers_.submit(std::move(work), std::move(on_done));
  }

  void allow_polling() override { write_time_ = get_time(); }

  size_t get_descriptor_limit() const override {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    return limit.rlim_cur;
  }

  Result<std::unique_ptr<SystemLoop>> create_background_loop() override {
    return create_system_loop({.tls = tls_context_});
  }

  Result<std::unique_ptr<DescriptorWatch>> watch_descriptor(int descriptor,
                                                            const Task& on_ready) override {
    FileDescriptor duplicate(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    if (!duplicate.is_open()) {
      return make_error(ErrorCode::kUnavailable, "cannot duplicate descriptor {}: {}", descriptor,
                        describe_errno());
    }
    auto watch = std::make_unique<DuplicateWatch>(sockets_, std::move(duplicate), on_ready);
    RETURN_IF_ERROR(watch->start());
    return watch;
  }

 private:
  /// Runs `transfer`, releases it, and posts `on_done` with its result.
  void start_file_transfer(std::shared_ptr<FileTransfer> transfer, Callback<size_t> on_done) {
    FileTransfer& state = *transfer;
    Task finish = [transfer = std::move(transfer), on_done = std::move(on_done)]() mutable {
      Result<size_t> result = transfer->get_result();
      transfer.reset();
      on_done(std::move(result));
    };
    if (blocks_on_writes_ && state.is_write() && !std::exchange(has_deferred_write_, true)) {
      // The caller's other writes start on workers first.
      return defer([this, &state, finish = std::move(finish)] {
        has_deferred_write_ = false;
        state.run();
        finish();
      });
    }
    (state.is_write() ? writers_ : readers_).submit([&state] { state.run(); }, std::move(finish));
  }

  /// Returns true if a stop was requested.
  bool process_events(size_t event_count) {
    sockets_.dispatch_events(event_count);
    const bool should_stop = inbox_->take_tasks(running_tasks_);
    has_had_activity_ = event_count > 0 || !running_tasks_.empty();
    if (!running_tasks_.empty()) {
      // Posted tasks complete earlier requests, so their replies precede new input.
      run_tasks();
      finish_output();
    }
    // After a stop of the process, every socket's input must precede the expired timers.
    const bool was_stopped = timers_.get_wakeup_time() < get_time() - kMinStopDuration;
    sockets_.run_scheduled_receives(was_stopped ? SIZE_MAX : kMaxBusyReceiveBytes);
    timers_.run_expired_timers(get_time());
    finish_output();
    return should_stop;
  }

  bool has_local_work() const {
    return !deferred_tasks_.empty() || sockets_.has_scheduled_sockets();
  }

  bool should_poll(TimePoint now) {
    if (std::exchange(has_had_activity_, false)) {
      const bool is_busy =
          now - std::exchange(activity_time_, now) < kBusyFactor * poll_duration_ &&
          now - write_time_ < kWriteFactor * poll_duration_;
      busy_iteration_count_ = is_busy ? busy_iteration_count_ + 1 : 0;
      if (busy_iteration_count_ >= kMinBusyIterationCount) poll_deadline_ = now + poll_duration_;
    }
    return now < poll_deadline_;
  }

  size_t wait_for_events() {
    const TimePoint now = get_time();
    const bool was_idle = !has_had_activity_;
    const bool is_polling = should_poll(now);
    if (kIsTracing) trace_wait(now, is_polling && was_idle);
    if (is_polling && was_idle) std::this_thread::yield();
    const Duration timeout = std::min(timers_.get_wakeup_time() - now, kMaxSleepDuration);
    const bool can_sleep =
        timeout > Duration::zero() && !is_polling && !has_local_work() && inbox_->prepare_sleep();
    const size_t event_count = sockets_.wait_for_events(can_sleep ? timeout : Duration::zero());
    if (can_sleep) inbox_->finish_sleep();
    return event_count;
  }

  void finish_output() {
    for (int depth = 0; depth < kMaxDeferralDepth && !deferred_tasks_.empty(); ++depth) {
      running_tasks_.swap(deferred_tasks_);
      run_tasks();
    }
    sockets_.run_scheduled_sends();
  }

  void run_tasks() {
    for (Task& task : running_tasks_) std::exchange(task, nullptr)();
    running_tasks_.clear();
  }

  const Duration poll_duration_;
  const bool blocks_on_writes_;
  const std::shared_ptr<TlsContext> tls_context_;
  std::unique_ptr<TaskInbox> inbox_;
  SocketScheduler sockets_;
  TimerQueue timers_;
  /// Separate pools, so that a slow read never delays a write.
  WorkerPool writers_;
  WorkerPool readers_;
  WorkerPool workers_;
  WorkerPool resolvers_;
  TcpNetwork plain_network_;
  std::unique_ptr<Network> tls_network_;
  std::vector<Task> running_tasks_;
  std::vector<Task> deferred_tasks_;
  bool has_deferred_write_ = false;
  bool has_had_activity_ = false;
  TimePoint poll_deadline_;
  TimePoint activity_time_;
  TimePoint write_time_;
  /// Consecutive iterations with events, each soon after the previous one.
  uint64_t busy_iteration_count_ = 0;
  /// 256 bytes, the limit of getentropy.
  std::array<uint64_t, 32> random_values_{};
  size_t random_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<SystemLoop>> create_system_loop(const LoopOptions& options) {
  ASSIGN_OR_RETURN(FileDescriptor wakeup, create_event_descriptor());
  auto inbox = std::make_unique<TaskInbox>(std::move(wakeup));
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) {
    return make_error(ErrorCode::kIoError, "epoll_create1 failed: {}", describe_errno());
  }
  SocketScheduler sockets(std::move(epoll));
  RETURN_IF_ERROR(sockets.watch(inbox->get_descriptor(), EPOLLIN, kInboxWatchId));
  return std::make_unique<LinuxLoop>(std::move(inbox), std::move(sockets), options);
}

}  // namespace walwitness

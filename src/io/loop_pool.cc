#include "io/loop_pool.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>

#include "base/check.h"
#include "base/trace.h"
#include "io/socket_scheduler.h"

namespace walwitness {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

/// A load is the share of a window that a thread spends in its loops.
constexpr Duration kWindowDuration = std::chrono::milliseconds(4);
/// A thread that never waits can still have capacity, since longer rounds over its loops handle
/// more messages per system call. So its load is at most a round's duration divided by this,
/// unless the round begins with a backlog: an iteration's bounded transfers then keep it short.
constexpr Duration kMaxRoundDuration = std::chrono::microseconds(300);
/// A thread splits its loops after this many consecutive windows above this load.
constexpr size_t kSaturatedWindowCount = 2;
constexpr double kSaturatedLoad = 0.9;
/// Two threads merge if their peak loads over a period sum to less than this. The peak is a
/// percentile, so that periodic bursts keep their threads, and a single stall does not.
constexpr Duration kMergePeriod = std::chrono::milliseconds(500);
constexpr double kMaxMergedLoad = 0.7;
constexpr size_t kPeakPercentile = 85;
/// Loads that only their short rounds keep below that limit are merged as a trial. One that fails
/// delays commits for about 10 ms, so the next trial waits this many times as long.
constexpr int kTrialBackoffFactor = 8;
constexpr Duration kMaxTrialInterval = std::chrono::minutes(1);
/// Polling lowers the latency of a light load. With more threads it only took more cores.
constexpr size_t kMaxPollingThreadCount = 4;
constexpr Duration kFailedPollInterval = std::chrono::milliseconds(1);

}  // namespace

class LoopPool::Worker final : public Waker {
 public:
  Worker(LoopPool& pool, FileDescriptor wakeup) : pool_(pool), wakeup_(std::move(wakeup)) {}

  /// Each signal takes the caller up to 20 us in a virtual machine, and a journal's writer wakes
  /// all lanes before its next write. So it signals only the first, and the woken share the rest.
  void wake() override {
    if (!is_sleeping_ || !is_sleeping_.exchange(false)) return;
    needs_signal_ = true;
    if (!pool_.has_relay_.exchange(true)) send_signal();
  }
  void send_signal() {
    needs_signal_ = false;
    ::eventfd_write(wakeup_.get(), 1);
  }

  /// Both require the pool's mutex.
  bool is_active() const { return loop_count_ > 0; }
  void assign_loop(PooledLoop& loop) {
    loop.get_inbox().set_waker(this);
    if (loop_count_++ == 0) ++pool_.active_thread_count_;
    arrived_loops_.push_back(&loop);
    has_arrivals_ = true;
    wake();
  }

  void run() {
    ::prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
    for (bool is_last_round = false; !is_last_round;) {
      is_last_round = pool_.is_stopping_;
      if (has_arrivals_) adopt_loops();
      wait_for_events(/*may_sleep=*/!is_last_round && !await_wake_interval());
      const TimePoint now = run_due_loops();
      if (now - window_start_ >= kWindowDuration) finish_window(now);
    }
  }

 private:
  struct Entry {
    PooledLoop* loop;
    /// In the current window, and in the saturated ones before it.
    Duration busy_duration{};
  };

  /// Each is a share of the time.
  struct Usage {
    double load = 0;
    double busy_share = 0;
  };

  void adopt_loops() {
    const std::lock_guard lock(pool_.mutex_);
    if (entries_.empty()) {
      period_start_ = Clock::now();
      start_window(period_start_);
      windows_.clear();
    }
    for (PooledLoop* loop : std::exchange(arrived_loops_, {})) entries_.push_back({loop});
    has_arrivals_ = false;
  }

  /// Returns true while the thread wakes by the interval, during which nothing can wake it.
  bool await_wake_interval() {
    if (has_run_loop_) empty_round_count_ = 0;
    if (!is_woken_by_interval_ || has_run_loop_) return is_woken_by_interval_;
    // The second empty round follows an interval without input.
    if (++empty_round_count_ > 1) return is_woken_by_interval_ = false;
    std::this_thread::sleep_until(wake_time_ + pool_.wake_interval_);
    wake_time_ = Clock::now();
    return true;
  }

  void wait_for_events(bool may_sleep) {
    // Sequentially consistent with `wake`: at least one side sees the other's store.
    is_sleeping_ = true;
    const TimePoint now = Clock::now();
    TimePoint deadline = now + kMaxSleepDuration;
    bool is_polling = false;
    has_backlog_ = false;
    descriptors_.clear();
    for (const Entry& entry : entries_) {
      const PooledLoop::Wait wait = entry.loop->prepare_wait(now);
      descriptors_.push_back({entry.loop->get_input_descriptor(), POLLIN});
      deadline = std::min(deadline, wait.deadline);
      is_polling |= wait.is_polling;
      has_backlog_ |= wait.has_backlog;
    }
    is_polling &= pool_.active_thread_count_ <= kMaxPollingThreadCount;
    descriptors_.push_back({wakeup_.get(), POLLIN});
    if (kIsTracing) trace_wait(now, is_polling && !has_run_loop_);
    timespec timeout{};
    if (may_sleep && deadline > now && !is_polling && !has_arrivals_) {
      timeout = make_timespec(deadline - now);
    } else {
      is_sleeping_ = false;
      if (is_polling && deadline > now && !has_run_loop_) std::this_thread::yield();
    }
    poll_descriptors(timeout);
    is_sleeping_ = needs_signal_ = false;
    if (pool_.wake_interval_ > Duration::zero() && may_sleep && deadline > now) {
      wake_time_ = Clock::now();
      is_woken_by_interval_ = wake_time_ - now < pool_.wake_interval_;
    }
    if (eventfd_t count = 0; descriptors_.back().revents != 0) {
      ::eventfd_read(wakeup_.get(), &count);
      pool_.has_relay_ = false;
    }
    for (const std::unique_ptr<Worker>& worker : pool_.workers_) {
      if (worker->needs_signal_ && worker->needs_signal_.exchange(false)) worker->send_signal();
    }
  }

  void poll_descriptors(timespec timeout) {
    while (::ppoll(descriptors_.data(), descriptors_.size(), &timeout, nullptr) < 0) {
      if (errno == EINVAL || errno == ENOMEM) {
        // RLIMIT_NOFILE was lowered below the descriptor count, or the kernel lacks memory for
        // them. The loops' own reads do not block, so each one can look for its input.
        std::this_thread::sleep_for(kFailedPollInterval);
        for (pollfd& descriptor : descriptors_) descriptor.revents = POLLIN;
        return;
      }
      // SIGCONT interrupts the wait. What arrived during the stop must precede the expired timers.
      CHECK(errno == EINTR, "ppoll failed: {}", describe_errno());
      timeout = {};
    }
  }

  /// Returns the current time.
  TimePoint run_due_loops() {
    const TimePoint round_start = Clock::now();
    TimePoint now = round_start;
    has_run_loop_ = false;
    for (size_t index = 0; index < entries_.size(); ++index) {
      Entry& entry = entries_[index];
      const bool has_input = descriptors_[index].revents != 0;
      if (!has_input && entry.loop->prepare_wait(now).deadline > now) continue;
      entry.loop->run_iteration(has_input);
      has_run_loop_ = true;
      const TimePoint start_time = std::exchange(now, Clock::now());
      entry.busy_duration += now - start_time;
    }
    const double round_seconds = Seconds(now - round_start).count();
    busy_seconds_ += round_seconds;
    weighted_round_seconds_ +=
        round_seconds *
        std::max(round_seconds, has_backlog_ ? Seconds(kMaxRoundDuration).count() : 0);
    return now;
  }

  void start_window(TimePoint now) {
    window_start_ = now;
    busy_seconds_ = weighted_round_seconds_ = 0;
  }

  void finish_window(TimePoint now) {
    // The mean is weighted by duration, as an arriving message sees it.
    const double round_seconds = busy_seconds_ > 0 ? weighted_round_seconds_ / busy_seconds_ : 0;
    const double busy_share = busy_seconds_ / Seconds(now - window_start_).count();
    const double load = std::min(busy_share, round_seconds / Seconds(kMaxRoundDuration).count());
    start_window(now);
    windows_.push_back({load, busy_share});
    saturated_window_count_ = load > kSaturatedLoad ? saturated_window_count_ + 1 : 0;
    if (saturated_window_count_ == kSaturatedWindowCount) {
      saturated_window_count_ = 0;
      if (entries_.size() > 1) split_loops(now);
    }
    if (saturated_window_count_ == 0) {
      for (Entry& entry : entries_) entry.busy_duration = {};
    }
    if (now - period_start_ >= kMergePeriod) finish_period(now);
  }

  /// Keeps the busiest loop, and gives each further one to the thread that has less load so far.
  void split_loops(TimePoint now) {
    std::ranges::sort(entries_, std::greater(), &Entry::busy_duration);
    const std::lock_guard lock(pool_.mutex_);
    // There are as many workers as loops.
    Worker& target = **std::ranges::find_if_not(pool_.workers_, &Worker::is_active);
    Duration surplus{};
    for (const Entry& entry : std::exchange(entries_, {})) {
      const bool is_kept = surplus <= Duration::zero();
      surplus += (is_kept ? 1 : -1) * std::max(entry.busy_duration, Duration(1));
      if (is_kept) {
        entries_.push_back(entry);
      } else {
        --loop_count_;
        target.assign_loop(*entry.loop);
      }
    }
    peak_ = target.peak_ = {1, 1};
    if (std::exchange(is_on_trial_, false)) {
      pool_.trial_interval_ = std::min(
          kTrialBackoffFactor * std::max(pool_.trial_interval_, kMergePeriod), kMaxTrialInterval);
    }
    period_start_ = now;
    windows_.clear();
  }

  double compute_peak(double Usage::* field) {
    const auto peak = windows_.begin() + windows_.size() * kPeakPercentile / 100;
    std::ranges::nth_element(windows_, peak, {}, field);
    return (*peak).*field;
  }

  void finish_period(TimePoint now) {
    const Usage peak{compute_peak(&Usage::load), compute_peak(&Usage::busy_share)};
    const std::lock_guard lock(pool_.mutex_);
    peak_ = peak;
    is_on_trial_ &= now - pool_.trial_time_ < kMergePeriod;
    period_start_ = now;
    windows_.clear();
    const auto field =
        now - pool_.trial_time_ >= pool_.trial_interval_ ? &Usage::load : &Usage::busy_share;
    const auto target = std::ranges::find_if(pool_.workers_, [&](const auto& worker) {
      return worker.get() != this && worker->is_active() &&
             worker->peak_.*field + peak.*field < kMaxMergedLoad;
    });
    if (target == pool_.workers_.end()) return;
    Usage& merged = (*target)->peak_;
    merged = {merged.load + peak.load, merged.busy_share + peak.busy_share};
    if (merged.busy_share >= kMaxMergedLoad) {
      (*target)->is_on_trial_ = true;
      pool_.trial_time_ = now;
    }
    is_on_trial_ = false;
    loop_count_ -= entries_.size();
    if (loop_count_ == 0 && !entries_.empty()) --pool_.active_thread_count_;
    for (const Entry& entry : std::exchange(entries_, {})) (*target)->assign_loop(*entry.loop);
  }

  LoopPool& pool_;
  const FileDescriptor wakeup_;
  std::atomic<bool> is_sleeping_ = false;
  std::atomic<bool> needs_signal_ = false;
  std::atomic<bool> has_arrivals_ = false;

  /// Guarded by the pool's mutex. loop_count_ includes arrived_loops_.
  std::vector<PooledLoop*> arrived_loops_;
  size_t loop_count_ = 0;
  Usage peak_;
  /// The thread has taken loops as a trial, and not finished a period with them.
  bool is_on_trial_ = false;

  /// Used only by the worker's thread.
  std::vector<Entry> entries_;
  /// One per entry, and then wakeup_.
  std::vector<pollfd> descriptors_;
  bool has_run_loop_ = false;
  bool has_backlog_ = false;
  bool is_woken_by_interval_ = false;
  size_t empty_round_count_ = 0;
  TimePoint wake_time_;
  TimePoint window_start_;
  double busy_seconds_ = 0;
  double weighted_round_seconds_ = 0;
  size_t saturated_window_count_ = 0;
  TimePoint period_start_;
  std::vector<Usage> windows_;
};

LoopPool::LoopPool(std::string name, Task on_thread_start, Duration wake_interval)
    : name_(std::move(name)),
      on_thread_start_(std::move(on_thread_start)),
      wake_interval_(wake_interval) {}

LoopPool::~LoopPool() {
  stop();
}

Status LoopPool::add_loop(SystemLoop& loop) {
  ASSIGN_OR_RETURN(FileDescriptor wakeup, create_event_descriptor());
  const std::lock_guard lock(mutex_);
  workers_.push_back(std::make_unique<Worker>(*this, std::move(wakeup)));
  workers_.front()->assign_loop(dynamic_cast<PooledLoop&>(loop));
  return {};
}

void LoopPool::start() {
  is_stopping_ = false;
  for (size_t index = 0; index < workers_.size(); ++index) {
    threads_.emplace_back([this, index] {
      pthread_setname_np(pthread_self(), fmt::format("{}-{}", name_, index).c_str());
      on_thread_start_();
      workers_[index]->run();
    });
  }
}

void LoopPool::stop() {
  is_stopping_ = true;
  for (const std::unique_ptr<Worker>& worker : workers_) worker->send_signal();
  threads_.clear();
}

}  // namespace walwitness

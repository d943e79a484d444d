#include "tools/bench/harness.h"

#include <sched.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/check.h"
#include "base/units.h"
#include "program/runtime.h"

namespace walwitness::bench {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);

std::atomic<bool> is_interrupted;

}  // namespace

void catch_termination_signals() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int) { is_interrupted = true; });
  }
}

Status run_harness(const RuntimeOptions& options, size_t worker_count,
                   const std::function<Status(Harness&)>& coordinate, size_t replica_loop_count) {
  ASSIGN_OR_RETURN(const auto runtime, Runtime::create(options));
  Harness harness{runtime->get_loop(), runtime->find_registry()};
  for (size_t index = 0; index < worker_count; ++index) {
    ASSIGN_OR_RETURN(EventLoop* const loop, runtime->add_loop(fmt::format("load-{}", index)));
    // The default timer slack would delay each arrival by 50 us.
    loop->post([] { prctl(PR_SET_TIMERSLACK, 1); });
    harness.worker_loops.push_back(loop);
  }
  for (size_t index = 0; index < replica_loop_count; ++index) {
    ASSIGN_OR_RETURN(harness.replica_loops.emplace_back(),
                     runtime->add_pooled_loop("replica", Runtime::LoopRole::kBackground));
  }
  std::jthread coordinator;
  harness.control_loop.post([&] {
    // Replaces the runtime's handlers, under which a second signal would skip the cleanup.
    catch_termination_signals();
    coordinator = std::jthread([&] {
      const Status status = coordinate(harness);
      harness.control_loop.post([&, status] { runtime->stop(status); });
    });
  });
  Status status = runtime->run();
  catch_termination_signals();
  return status;
}

size_t choose_thread_count(size_t thread_count, size_t stream_count) {
  if (thread_count != 0) return thread_count;
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::clamp<size_t>(CPU_COUNT(&cores) / 4, 1, stream_count);
}

Status sleep_until(TimePoint deadline) {
  while (!is_interrupted) {
    const Duration remainder = deadline - get_time();
    if (remainder <= Duration{}) return {};
    std::this_thread::sleep_for(std::min(remainder, kPollInterval));
  }
  return make_error(ErrorCode::kUnavailable, "interrupted by a signal");
}

Status poll_until(TimePoint deadline, const std::function<bool()>& condition) {
  RETURN_IF_ERROR(sleep_until({}));
  while (!condition() && get_time() < deadline) {
    RETURN_IF_ERROR(sleep_until(std::min(deadline, get_time() + kPollInterval)));
  }
  return {};
}

Status wait_until(Duration timeout, const std::function<Status()>& condition) {
  Status status;
  RETURN_IF_ERROR(poll_until(get_time() + timeout, [&] {
    status = condition();
    return status.has_value();
  }));
  if (status) return {};
  return make_error(ErrorCode::kTimeout, "after {}: {}", format_duration(timeout),
                    status.error().message);
}

void run_in_parallel(size_t index_count, size_t thread_count,
                     const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(index_count, thread_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < index_count; index = next_index++) function(index);
    });
  }
}

}  // namespace walwitness::bench

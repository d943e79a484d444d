#include "client/busy_reporter.h"

#include <pthread.h>

#include <algorithm>

namespace walwitness {
namespace {

/// Returns 0 for a thread that has ended.
Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

BusyReporter::BusyReporter(EventLoop& database_loop, std::unique_ptr<SystemLoop> background_loop,
                           Duration busy_timeout)
    : busy_timeout_(busy_timeout),
      tick_timer_(database_loop.create_timer([this] { record_tick(); })),
      background_loop_(std::move(background_loop)),
      check_timer_(background_loop_->create_timer([this] { check_database_thread(); })),
      thread_([this] {
        ::pthread_setname_np(::pthread_self(), "busy-reporter");
        background_loop_->run();
      }) {}

BusyReporter::~BusyReporter() {
  background_loop_->post([this] { background_loop_->stop(); });
}

void BusyReporter::set_target(std::optional<Target> target) {
  const bool has_target = target.has_value();
  {
    const std::lock_guard lock(mutex_);
    shared_.target = std::move(target);
  }
  if (!has_target) return tick_timer_->cancel();
  if (tick_timer_->is_started()) return;
  record_tick();
  background_loop_->post([this] { check_timer_->start(kKeepaliveInterval); });
}

void BusyReporter::record_tick() {
  tick_timer_->start(kKeepaliveInterval);
  const std::lock_guard lock(mutex_);
  shared_.tick_time = background_loop_->get_time();
  ::pthread_getcpuclockid(::pthread_self(), &shared_.cpu_clock);
}

void BusyReporter::check_database_thread() {
  std::unique_lock lock(mutex_);
  const SharedState state = shared_;
  lock.unlock();
  if (!state.target) return clients_.clear();
  check_timer_->start(kKeepaliveInterval);
  const Duration previous_cpu_time = std::exchange(cpu_time_, read_cpu_time(state.cpu_clock));
  const Duration busy_duration = background_loop_->get_time() - state.tick_time;
  if (busy_duration < kKeepaliveInterval * 3 / 2 || busy_duration >= busy_timeout_ ||
      cpu_time_ <= previous_cpu_time) {
    return;
  }
  const std::vector<Member>& witnesses = state.target->witnesses;
  std::erase_if(clients_, [&](const auto& entry) {
    return std::ranges::count(witnesses, entry.first, &Member::address) == 0;
  });
  for (const Member& witness : witnesses) {
    clients_.try_emplace(witness.address, *background_loop_, witness.address)
        .first->second.call(state.target->request, kSessionTimeout,
                            [](const Result<EmptyResponse>&) {});
  }
}

}  // namespace walwitness

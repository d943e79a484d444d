#include "tools/proxy/worker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <cerrno>

#include "base/check.h"

namespace walwitness::proxy {
namespace {

/// Relay identifiers start at 1, so no relay uses this event data.
constexpr uint64_t kWakeupEventData = 0;

}  // namespace

Worker::Worker(const LinkTable& table)
    : table_(table), epoll_(epoll_create1(0)), wakeup_event_(eventfd(0, EFD_NONBLOCK)) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kWakeupEventData}};
  CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_event_.get(), &event) == 0,
        "cannot create a worker's epoll instance: errno={}", errno);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
}

Worker::~Worker() {
  thread_.request_stop();
  eventfd_write(wakeup_event_.get(), 1);
}

void Worker::add_route(Route route) {
  const std::scoped_lock lock(mutex_);
  pending_routes_.push_back(std::move(route));
  eventfd_write(wakeup_event_.get(), 1);
}

void Worker::run_loop(const std::stop_token& stop_token) {
  // The default slack of 50 us would be a large part of a delay within a zone.
  prctl(PR_SET_TIMERSLACK, 5000);
  while (!stop_token.stop_requested()) {
    wait_for_events();
    const auto now = Clock::now();
    while (!deadlines_.empty() && deadlines_.begin()->first < now) {
      run_relay(deadlines_.begin()->second);
    }
  }
}

void Worker::wait_for_events() {
  std::chrono::nanoseconds timeout = std::chrono::hours(1);
  if (!deadlines_.empty()) {
    timeout = std::max(deadlines_.begin()->first - Clock::now(), Clock::duration::zero());
  }
  const timespec kernel_timeout{.tv_sec = timeout.count() / 1'000'000'000,
                                .tv_nsec = timeout.count() % 1'000'000'000};
  std::array<epoll_event, 256> events;
  const int count =
      epoll_pwait2(epoll_.get(), events.data(), events.size(), &kernel_timeout, nullptr);
  CHECK(count >= 0 || errno == EINTR, "epoll_pwait2 failed: errno={}", errno);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const uint64_t event_data = event.data.u64;
    if (event_data == kWakeupEventData) {
      start_pending_routes();
    } else if (const auto entry = relays_.find(event_data / 2); entry != relays_.end()) {
      entry->second.relay->record_events(event_data, event.events);
      run_relay(entry->first);
    }
  }
}

void Worker::start_pending_routes() {
  std::vector<Route> routes;
  {
    const std::scoped_lock lock(mutex_);
    routes.swap(pending_routes_);
  }
  for (Route& route : routes) {
    const uint64_t identifier = ++last_identifier_;
    relays_[identifier].relay =
        std::make_unique<Relay>(std::move(route), table_, pool_, epoll_.get(), identifier);
    run_relay(identifier);
  }
}

void Worker::run_relay(uint64_t identifier) {
  Relay& relay = *relays_.at(identifier).relay;
  const auto deadline = relay.forward_bytes();
  set_deadline(identifier, relay.is_finished() ? std::nullopt : deadline);
  if (relay.is_finished()) relays_.erase(identifier);
}

void Worker::set_deadline(uint64_t identifier, std::optional<Clock::time_point> deadline) {
  auto& current_deadline = relays_.at(identifier).deadline;
  if (current_deadline == deadline) return;
  if (current_deadline) deadlines_.erase({*current_deadline, identifier});
  if (deadline) deadlines_.emplace(*deadline, identifier);
  current_deadline = deadline;
}

}  // namespace walwitness::proxy

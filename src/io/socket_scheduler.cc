#include "io/socket_scheduler.h"

#include <algorithm>
#include <span>

#include "base/check.h"

namespace walwitness {
namespace {

constexpr size_t kMaxQuietReceiveBytes = 16 * kKiB;

}  // namespace

WatchId SocketScheduler::add_socket(ScheduledSocket& socket) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(slots_.size());
    slots_.push_back({.watch_id = slots_.size()});
  }
  Slot& slot = slots_[free_indexes_.back()];
  free_indexes_.pop_back();
  slot = {&socket, slot.watch_id + (1 << kIndexBits)};
  return slot.watch_id;
}

void SocketScheduler::remove_socket(WatchId watch_id) {
  slots_[get_slot_index(watch_id)].socket = nullptr;
  free_indexes_.push_back(get_slot_index(watch_id));
}

ScheduledSocket* SocketScheduler::find_socket(WatchId watch_id) const {
  const size_t index = get_slot_index(watch_id);
  const bool is_current = index < slots_.size() && slots_[index].watch_id == watch_id;
  return is_current ? slots_[index].socket : nullptr;
}

void SocketScheduler::schedule_socket(WatchId watch_id, bool is_send) {
  if (std::exchange(slots_[get_slot_index(watch_id)].is_scheduled[is_send], true)) return;
  scheduled_[is_send].push_back(watch_id);
}

Status SocketScheduler::watch(int descriptor, uint32_t flags, WatchId watch_id) {
  epoll_event event{.events = flags | EPOLLET, .data = {.u64 = watch_id}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  return make_error(ErrorCode::kUnavailable, "epoll_ctl failed: {}", describe_errno());
}

void SocketScheduler::unwatch(int descriptor) {
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

size_t SocketScheduler::wait_for_events(Duration timeout) {
  timespec limit = make_timespec(timeout);
  int event_count = 0;
  // SIGCONT interrupts the wait. What arrived during the stop must precede the expired timers.
  while ((event_count =
              ::epoll_pwait2(epoll_.get(), events_.data(), events_.size(), &limit, nullptr)) < 0) {
    CHECK(errno == EINTR, "epoll_pwait2, which needs Linux 5.11, failed: {}", describe_errno());
    limit = {};
  }
  return event_count;
}

void SocketScheduler::dispatch_events(size_t event_count) {
  for (const epoll_event& event : std::span(events_).first(event_count)) {
    if (ScheduledSocket* socket = find_socket(event.data.u64))
      socket->handle_readiness(event.events);
  }
}

void SocketScheduler::run_transfer(WatchId watch_id, bool is_send) {
  ScheduledSocket* socket = find_socket(watch_id);
  if (socket == nullptr) return;
  slots_[get_slot_index(watch_id)].is_scheduled[is_send] = false;
  socket->run_transfer(is_send);
}

void SocketScheduler::run_scheduled_sends() {
  running_.swap(scheduled_[1]);
  for (const WatchId watch_id : running_) run_transfer(watch_id, true);
  running_.clear();
}

void SocketScheduler::run_scheduled_receives(size_t max_busy_bytes) {
  running_.swap(scheduled_[0]);
  received_bytes_ = 0;
  std::erase_if(running_, [this](WatchId watch_id) {
    if (slots_[get_slot_index(watch_id)].is_busy) return false;
    run_transfer(watch_id, false);
    return true;
  });
  max_busy_bytes = std::max(max_busy_bytes, std::exchange(received_bytes_, 0));
  auto next = running_.begin();
  while (next != running_.end() && received_bytes_ < max_busy_bytes) run_transfer(*next++, false);
  scheduled_[0].insert(scheduled_[0].begin(), next, running_.end());
  running_.clear();
}

void SocketScheduler::record_receive(WatchId watch_id, size_t byte_count) {
  slots_[get_slot_index(watch_id)].is_busy = byte_count > kMaxQuietReceiveBytes;
  received_bytes_ += byte_count;
}

}  // namespace walwitness

#include "io/socket_scheduler.h"

namespace walwitness {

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

void SocketScheduler::dispatch_events(std::span<const ReadinessEvent> events) {
  for (const ReadinessEvent& event : events) {
    if (ScheduledSocket* socket = find_socket(event.watch_id)) {
      socket->handle_readiness(event.flags);
    }
  }
}

void SocketScheduler::run_scheduled_sockets(bool is_send) {
  running_.swap(scheduled_[is_send]);
  const size_t batch_size = driver_.get_batch_size();
  for (size_t index = 0; index < running_.size(); index += batch_size) {
    run_batch(std::span(running_).subspan(index, std::min(batch_size, running_.size() - index)),
              is_send);
  }
  running_.clear();
}

void SocketScheduler::run_batch(std::span<const WatchId> batch, bool is_send) {
  transfers_.clear();
  transfer_owners_.clear();
  for (const WatchId watch_id : batch) {
    ScheduledSocket* socket = find_socket(watch_id);
    if (socket == nullptr) continue;
    slots_[get_slot_index(watch_id)].is_scheduled[is_send] = false;
    if (SocketTransfer transfer{.is_send = is_send}; socket->prepare_transfer(transfer)) {
      transfers_.push_back(transfer);
      transfer_owners_.push_back(socket);
    }
  }
  if (!transfers_.empty()) driver_.run_transfers(transfers_);
  for (size_t index = 0; index < transfers_.size(); ++index) {
    transfer_owners_[index]->finish_transfer(transfers_[index]);
  }
  for (const WatchId watch_id : batch) {
    if (ScheduledSocket* socket = find_socket(watch_id)) socket->run_handlers(is_send);
  }
}

}  // namespace walwitness

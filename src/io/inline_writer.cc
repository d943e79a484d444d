#include "io/inline_writer.h"

#include <pthread.h>

namespace walwitness {
namespace {

/// A write blocks its loop for between one and two of these.
constexpr Duration kWatchInterval = std::chrono::milliseconds(5);

}  // namespace

InlineWriter::InlineWriter(TaskInbox& inbox, Task run_iteration)
    : inbox_(inbox),
      run_iteration_(std::move(run_iteration)),
      watcher_([this] { watch_writes(); }) {}

InlineWriter::~InlineWriter() {
  is_stopping_ = true;
  phase_ += 2;
  phase_.notify_one();
  watcher_.join();
}

void InlineWriter::run_write(const Task& write) {
  ++phase_;
  phase_.notify_one();
  loop_lock_.unlock();
  write();
  ++phase_;
  if (loop_lock_.try_lock()) return;
  inbox_.post([] {});
  loop_lock_.lock();
}

void InlineWriter::watch_writes() {
  ::pthread_setname_np(::pthread_self(), "write-watcher");
  for (uint32_t phase = phase_; !is_stopping_; phase = phase_) {
    std::this_thread::sleep_for(kWatchInterval);
    if (phase % 2 == 0) {
      phase_.wait(phase);
    } else if (const std::unique_lock lock(loop_mutex_, std::try_to_lock); lock) {
      while (phase_ == phase) run_iteration_();
    }
  }
}

}  // namespace walwitness

#include "base/cpu_yield.h"

#include <chrono>
#include <thread>

namespace walwitness {

void yield_cpu() {
  using Clock = std::chrono::steady_clock;
  constexpr int kRunToWaitRatio = 4;
  thread_local Clock::time_point next_yield_time;
  const Clock::time_point start_time = Clock::now();
  if (start_time < next_yield_time) return;
  std::this_thread::yield();
  const Clock::time_point end_time = Clock::now();
  next_yield_time = end_time + kRunToWaitRatio * (end_time - start_time);
}

}  // namespace walwitness

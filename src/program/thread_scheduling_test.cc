#include "program/thread_scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <functional>
#include <thread>

namespace walwitness {
namespace {

/// Returns the policy of a new thread after `set_policy`.
int get_policy_after(const std::function<void()>& set_policy) {
  int policy = -1;
  std::thread([&] {
    set_policy();
    policy = ::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  }).join();
  return policy;
}

TEST(ThreadSchedulingTest, GetsRealTimeSchedulingIfTheKernelPermitsIt) {
  if (::sched_getscheduler(0) != SCHED_OTHER) GTEST_SKIP() << "the process has another policy";
  const int permitted_policy = get_policy_after([] {
    const sched_param parameters{.sched_priority = 1};
    ::sched_setscheduler(0, SCHED_FIFO, &parameters);
  });
  EXPECT_EQ(get_policy_after([] {
              request_real_time_scheduling();
              request_time_slice(kWriterTimeSlice);
            }),
            permitted_policy);
}

TEST(ThreadSchedulingTest, KeepsAPolicyThatWasSetBefore) {
  EXPECT_EQ(get_policy_after([] {
              const sched_param parameters{};
              ::sched_setscheduler(0, SCHED_IDLE, &parameters);
              request_real_time_scheduling();
            }),
            SCHED_IDLE);
}

}  // namespace
}  // namespace walwitness

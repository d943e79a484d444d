#include "program/thread_scheduling.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace walwitness {
namespace {

/// SCHED_FLAG_RESET_ON_FORK: the threads that the caller starts get the default policy and slice.
constexpr uint64_t kResetOnForkFlag = 1;

/// struct sched_attr, which glibc declares only from 2.41 on.
struct SchedulingAttributes {
  uint32_t size = 0;
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

void set_scheduling(uint32_t policy, uint64_t slice_ns, bool is_inherited) {
  SchedulingAttributes attributes;
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER) {
    return;
  }
  attributes.policy = policy;
  attributes.slice_ns = slice_ns;
  if (!is_inherited) attributes.flags |= kResetOnForkFlag;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void request_time_slice(std::chrono::nanoseconds slice, bool is_inherited) {
  set_scheduling(SCHED_OTHER, slice.count(), is_inherited);
}

void request_batch_scheduling() {
  set_scheduling(SCHED_BATCH, /*the default slice*/ 0, /*is_inherited=*/false);
}

}  // namespace walwitness

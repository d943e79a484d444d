#pragma once

/// Hints to the kernel's scheduler about the calling thread. They need no privilege, and leave its
/// share of the CPU as it is. A thread whose policy the operator has set keeps it, and a refusal is
/// ignored. See journal/loop-pool.md.
namespace walwitness {

/// For a thread on the commit path: from Linux 6.12 on, it preempts others when it wakes.
void request_short_time_slice();
/// The thread preempts no other when it wakes.
void request_batch_scheduling();

}  // namespace walwitness

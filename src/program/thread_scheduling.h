#pragma once

#include <chrono>

/// Hints to the kernel's scheduler about the calling thread. They need no privilege, and leave its
/// share of the CPU as it is. A thread whose policy the operator has set keeps it, and a refusal is
/// ignored. See journal/loop-pool.md.
namespace walwitness {

/// From Linux 6.12 on, a waking thread preempts one with a longer time slice. Every commit waits
/// for the writer, so it has the shortest slice that the kernel accepts.
inline constexpr std::chrono::microseconds kWriterTimeSlice{100};
inline constexpr std::chrono::microseconds kLaneTimeSlice{200};

/// With `is_inherited`, the threads that the caller starts later get `slice` too.
void request_time_slice(std::chrono::nanoseconds slice, bool is_inherited = false);
/// The thread preempts no other when it wakes.
void request_batch_scheduling();

}  // namespace walwitness

#pragma once

namespace walwitness {

/// Lets a waiting thread run on this CPU. Call it between the steps of a background job that
/// computes for milliseconds, without holding a lock.
///
/// A write completes in a kernel thread that is bound to one CPU, and that preempts nothing. A job
/// on that CPU would delay all commits until the end of its time slice; see
/// journal/outage-latency.md. The caller loses at most a fifth of its time, also on a busy machine.
void yield_cpu();

}  // namespace walwitness

#include "witness/offload/offload_context.h"

namespace walwitness {
namespace {

/// A thread compresses 0.6 to 2 GB/s, and a host has one shard per three cores.
constexpr size_t kMaxRunningJobCount = 2;

}  // namespace

void CodecQueue::start_jobs() {
  for (; !jobs_.empty() && running_count_ < kMaxRunningJobCount; jobs_.pop_front()) {
    Job& job = jobs_.front();
    if (job.caller_token.expired()) continue;
    ++running_count_;
    loop_.run_blocking(std::move(job.work), lifetime_.guard([this, token = job.caller_token,
                                                             on_done = std::move(job.on_done)] {
      --running_count_;
      start_jobs();
      if (!token.expired()) on_done();
    }));
  }
}

}  // namespace walwitness

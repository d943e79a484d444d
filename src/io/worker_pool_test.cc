#include "io/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <latch>

namespace walwitness {
namespace {

/// Makes pthread_create fail with EAGAIN, as at a task limit, by a stack that cannot be mapped.
class ThreadLimit {
 public:
  ThreadLimit() {
    pthread_getattr_default_np(&original_attributes_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
  }
  ~ThreadLimit() {
    pthread_setattr_default_np(&original_attributes_);
    pthread_attr_destroy(&original_attributes_);
  }

 private:
  pthread_attr_t original_attributes_{};
};

TEST(WorkerPoolTest, RunsJobsAtTheTaskLimit) {
  TaskInbox inbox{FileDescriptor()};
  WorkerPool empty_pool("empty", 4, inbox);
  WorkerPool busy_pool("busy", 4, inbox);
  std::latch release_latch(1);
  std::atomic<int> job_count = 0;
  busy_pool.submit([&] { release_latch.wait(); }, {});
  {
    const ThreadLimit limit;
    empty_pool.submit([&] { ++job_count; }, {});
    busy_pool.submit([&] { ++job_count; }, {});
  }
  EXPECT_EQ(job_count, 1);
  release_latch.count_down();
  busy_pool.join_threads();
  EXPECT_EQ(job_count, 2);
}

}  // namespace
}  // namespace walwitness

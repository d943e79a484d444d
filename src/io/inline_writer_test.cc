#include "io/inline_writer.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>

namespace walwitness {
namespace {

TEST(InlineWriterTest, RunsTheLoopOnAnotherThreadOnlyWhileAWriteBlocks) {
  TaskInbox inbox(FileDescriptor(::eventfd(0, EFD_CLOEXEC)));
  std::vector<Task> tasks;
  // Not atomic, so that ThreadSanitizer checks the handover.
  bool is_writing = false;
  InlineWriter writer(inbox, [&] {
    EXPECT_TRUE(is_writing);
    eventfd_t count = 0;
    if (inbox.prepare_sleep()) ::eventfd_read(inbox.get_descriptor(), &count);
    inbox.take_tasks(tasks);
    for (const Task& task : std::exchange(tasks, {})) task();
  });
  for (int round = 0; round < 5; ++round) {
    std::promise<std::thread::id> promise;
    inbox.post([&] { promise.set_value(std::this_thread::get_id()); });
    is_writing = true;
    writer.run_write([future = promise.get_future().share()] {
      EXPECT_NE(future.get(), std::this_thread::get_id());
    });
    is_writing = false;
    std::this_thread::sleep_for(std::chrono::milliseconds(round * 4));
  }
}

}  // namespace
}  // namespace walwitness

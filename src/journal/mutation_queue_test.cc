#include "journal/mutation_queue.h"

#include <gtest/gtest.h>

namespace walwitness::journal {
namespace {

TEST(MutationQueueTest, OneByteAppendsTakeLessMemoryThanTheirBytes) {
  std::string content(64 * kKiB, 0);
  for (size_t index = 0; index < content.size(); ++index) content[index] = static_cast<char>(index);
  const Bytes data{std::string(content)};
  std::deque<Mutation> queue;
  for (uint64_t offset = 0; offset < data.size(); ++offset) {
    enqueue_mutation(queue, {.lsn = Lsn{offset},
                             .data = data.slice(offset, 1),
                             .marks = {.record_end_lsn = Lsn{offset + 1}},
                             .ticket = offset + 1});
  }
  EXPECT_LT(queue.size() * sizeof(Mutation), content.size());

  std::string queued_content;
  for (const Mutation& mutation : queue) {
    ASSERT_EQ(mutation.lsn, Lsn{queued_content.size()});
    queued_content += mutation.data.view();
    ASSERT_EQ(mutation.marks.record_end_lsn, Lsn{queued_content.size()});
    ASSERT_EQ(mutation.ticket, queued_content.size());
  }
  EXPECT_EQ(queued_content, content);
}

}  // namespace
}  // namespace walwitness::journal

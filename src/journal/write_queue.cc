#include "journal/write_queue.h"

#include <algorithm>
#include <utility>

namespace walwitness::journal {

std::vector<SegmentWrite> WriteQueue::start_group() {
  std::vector<SegmentWrite> writes;
  if (is_writing()) return writes;
  for (auto& [file, batch, blocks] : batches_) {
    auto write = std::ranges::find(writes, batch.segment_id, &SegmentWrite::segment_id);
    if (write == writes.end()) {
      write = writes.insert(write, {batch.segment_id, std::move(file), batch.header.offset});
    }
    write->parts.push_back(std::exchange(blocks, {}));
    ++group_size_;
  }
  return writes;
}

void WriteQueue::finish_group(TimePoint now, std::vector<DurableBatch>& durable_batches) {
  for (; group_size_ > 0; --group_size_, batches_.pop_front()) {
    durable_batches.emplace_back(std::move(batches_.front().batch)).durable_time = now;
  }
}

}  // namespace walwitness::journal

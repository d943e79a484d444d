#pragma once

#include "journal/lane.h"

namespace walwitness::journal {

/// Writes the groups of a journal's lanes back to back, on its own loop.
class GroupWriter : public std::enable_shared_from_this<GroupWriter> {
 public:
  GroupWriter(std::shared_ptr<LaneContext> context, EventLoop& loop)
      : context_(std::move(context)), loop_(loop) {}

  /// Returns a thread-safe task that makes an idle writer start a group.
  Task create_wakeup();

 private:
  void write_group(Sequencer::Group group);
  void finish_write(SegmentId segment_id, uint64_t offset, const Status& status);

  const std::shared_ptr<LaneContext> context_;
  EventLoop& loop_;
  size_t running_write_count_ = 0;
};

}  // namespace walwitness::journal

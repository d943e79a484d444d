#include "journal/group_writer.h"

namespace walwitness::journal {

Task GroupWriter::create_wakeup() {
  return [&loop = loop_, weak_writer = weak_from_this()] {
    loop.post([weak_writer] {
      if (const std::shared_ptr<GroupWriter> writer = weak_writer.lock()) {
        writer->write_group(writer->context_->sequencer.start_group(writer->loop_.get_time()));
      }
    });
  };
}

void GroupWriter::write_group(Sequencer::Group group) {
  running_write_count_ += group.writes.size();
  for (SegmentWrite& write : group.writes) {
    loop_.write_file(std::move(write.file), write.offset, std::move(write.parts),
                     [weak_writer = weak_from_this(), segment_id = write.segment_id,
                      offset = write.offset, lock = group.directory_lock](const Status& status) {
                       if (const std::shared_ptr<GroupWriter> writer = weak_writer.lock())
                         writer->finish_write(segment_id, offset, status);
                     });
  }
  for (const Task& wake_lane : group.lane_wakeups) wake_lane();
}

void GroupWriter::finish_write(SegmentId segment_id, uint64_t offset, const Status& status) {
  Sequencer& sequencer = context_->sequencer;
  if (!status) {
    return sequencer.report_failure(
        make_write_error(context_->options.directory, segment_id, offset, status.error()));
  }
  if (--running_write_count_ == 0) write_group(sequencer.finish_group(loop_.get_time()));
}

}  // namespace walwitness::journal

#include "client/checkpoint_writer.h"

namespace walwitness {
namespace {

constexpr Duration kMaxIdleTime = std::chrono::milliseconds(50);

}  // namespace

CheckpointWriter::CheckpointWriter(EventLoop& loop, CheckpointDirectory& directory,
                                   CheckpointEncoder encoder, size_t part_bytes,
                                   Callback<uint64_t> on_done)
    : loop_(loop),
      encoder_(std::move(encoder)),
      file_(directory),
      part_bytes_(std::max(part_bytes, Buffer::kAlignment)),
      on_done_(std::move(on_done)),
      timer_(loop.create_timer([this] { write_part(); })) {
  timer_->start({});
}

void CheckpointWriter::write_part() {
  ++part_count_;
  const TimePoint start_time = loop_.get_time();
  file_.append(encoder_.encode_part(part_bytes_ - file_.get_buffered_bytes()));
  if (encoder_.is_complete()) return file_.commit([this](const Status& status) { finish(status); });
  if (file_.get_buffered_bytes() < part_bytes_) return timer_->start({});
  file_.write_pages([this, start_time](const Status& status) {
    if (!status) return finish(status);
    timer_->start(std::min((loop_.get_time() - start_time) * idle_factor_, kMaxIdleTime));
  });
}

void CheckpointWriter::finish(const Status& status) {
  const Callback<uint64_t> on_done = std::move(on_done_);
  if (!status) return on_done(make_error(status.error()));
  on_done(file_.get_size());
}

}  // namespace walwitness

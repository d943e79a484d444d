#include "journal/batch_applier.h"

namespace walwitness::journal {
namespace {

/// Polling a busy journal costs less than a wake-up for each batch.
constexpr Duration kPollInterval = std::chrono::milliseconds(4);

}  // namespace

BatchApplier::BatchApplier(Context& context, IoBudget& budget)
    : context_(context),
      budget_(budget),
      poll_timer_(context.loop.create_timer([this] { apply_batches(); })) {}

void BatchApplier::apply_batches() {
  const std::vector<DurableBatch> batches = context_.sequencer.take_batches();
  for (const DurableBatch& batch : batches) apply_batch(batch);
  if (!batches.empty()) poll_timer_->start(kPollInterval);
  if (const std::optional<Error> failure = context_.sequencer.get_failure()) {
    return context_.fail(*failure);
  }
  const uint64_t sequence = context_.catalog.journal.batch_sequence;
  context_.schedule_maintenance();
  while (!waiters_.empty() && waiters_.begin()->first <= sequence) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
  if (!waiters_.empty()) context_.sequencer.expedite();
}

void BatchApplier::wait_for_batch(uint64_t sequence, Task task) {
  if (sequence <= context_.catalog.journal.batch_sequence || context_.has_failed()) return task();
  waiters_.emplace(sequence, std::move(task));
  apply_batches();
}

void BatchApplier::handle_failure() {
  for (const auto& [sequence, task] : std::exchange(waiters_, {})) {
    context_.loop.post(context_.guard(task));
  }
}

void BatchApplier::apply_batch(const DurableBatch& batch) {
  Catalog& catalog = context_.catalog;
  Segment& segment = catalog.change_segment(batch.segment_id);
  uint32_t payload_offset = batch.header.offset + sizeof(BatchHeader);
  std::string_view metadata = batch.metadata;
  for (const Entry& entry : batch.entries) {
    const size_t metadata_bytes = entry.has_log_bytes() ? 0 : entry.payload_bytes;
    catalog.apply_entry(entry, segment.id, payload_offset, metadata.substr(0, metadata_bytes));
    metadata.remove_prefix(metadata_bytes);
    if (entry.has_log_bytes()) {
      segment.index->add_entry(entry, payload_offset);
      budget_.record_append(entry.log_id, entry.payload_bytes);
    }
    payload_offset += entry.get_stored_bytes();
  }
  segment.data_bytes = static_cast<uint32_t>(batch.header.offset + batch.header.get_batch_bytes());
  segment.written_bytes = std::max(segment.written_bytes, segment.data_bytes);
  catalog.journal.batch_sequence = batch.header.sequence;
  budget_.record_batch(batch.durable_time - batch.queue_time);
}

}  // namespace walwitness::journal

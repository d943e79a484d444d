#include "journal/batch_writer.h"

#include "journal/log_table.h"

namespace walwitness::journal {
namespace {

constexpr Duration kLazyDelay = std::chrono::milliseconds(50);

}  // namespace

BatchWriter::BatchWriter(Context& context, BatchQueue& queue, SegmentPool& pool, IoBudget& budget,
                         WatermarkFile watermark_file)
    : context_(context),
      queue_(queue),
      pool_(pool),
      budget_(budget),
      watermark_file_(std::move(watermark_file)),
      lazy_timer_(context.loop.create_timer([this] { handle_lazy_timeout(); })) {}

void BatchWriter::start() {
  const JournalRecord& journal = context_.catalog.journal;
  submitted_sequence_ = durable_sequence_ = journal.batch_sequence;
  const Watermark watermark{journal.incarnation, journal.batch_sequence};
  watermark_file_.store(watermark);
  context_.access_published([&](PublishedState& state) { state.watermark = watermark; });
}

void BatchWriter::write_batches() {
  while (!context_.has_failed() && (is_batch_open_ || open_batch()) && write_open_batch()) {
  }
}

bool BatchWriter::write_open_batch() {
  if (!is_batch_open_ || writes_.size() >= context_.options.max_writes_in_flight ||
      head_.segment_id == pool_.filling_segment_id) {
    return false;
  }
  std::unique_ptr<Batch> batch = queue_.seal_batch(context_.loop.get_time());
  if (!batch) return false;
  is_batch_open_ = false;
  submit_write(std::move(batch));
  return true;
}

bool BatchWriter::is_blocking() const {
  return context_.options.blocks_on_batch_write && context_.options.max_writes_in_flight == 1 &&
         !budget_.needs_continuous_reads();
}

uint64_t BatchWriter::get_head_room() const {
  return compute_batch_room(context_.limits.segment_bytes, head_.offset, head_.index_entry_count);
}

bool BatchWriter::open_batch() {
  if (head_.segment_id == kNoSegment) {
    const std::optional<SegmentId> segment_id = pool_.take_successor();
    if (!segment_id) return false;
    head_ = {*segment_id};
    queue_.set_admission(pool_.get_admission());
  }
  queue_.open_batch(take_buffer(), std::min(get_head_room(), context_.limits.max_batch_bytes),
                    context_.loop.get_time());
  // The copy overlaps an asynchronous write, but would delay a blocking one.
  if (!is_blocking()) queue_.stage_backlog();
  is_batch_open_ = true;
  return true;
}

Buffer BatchWriter::take_buffer() {
  while (!spare_buffers_.empty()) {
    Buffer buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
    if (buffer.is_unique()) return buffer;
  }
  const uint64_t size = context_.limits.max_batch_bytes;
  return context_.options.uses_huge_pages ? Buffer::allocate_huge_pages(size) : Buffer(size);
}

void BatchWriter::submit_write(std::unique_ptr<Batch> batch) {
  entry_table_.clear();
  for (const StagedEntry& staged : batch->get_entries()) {
    entry_table_.push_back(staged.entry);
    if (staged.entry.has_log_bytes()) ++head_.index_entry_count;
  }
  const BatchHeader header{.offset = static_cast<uint32_t>(head_.offset),
                           .generation = context_.catalog.get_segment(head_.segment_id).generation,
                           .sequence = ++submitted_sequence_,
                           .durable_sequence = durable_sequence_};
  Bytes blocks = finish_batch(batch->get_buffer(), header, entry_table_);
  writes_.push_back({std::move(batch), head_.segment_id, head_.offset, blocks.size(),
                     header.sequence, context_.loop.get_time(), budget_.begin_batch()});
  Write& write = writes_.back();
  head_.offset += blocks.size();
  if (get_head_room() < std::max(kBlockBytes, context_.limits.min_share_bytes)) {
    write.is_last_of_segment = true;
    head_ = {};
  }
  context_.write_segment(
      write.segment_id, write.offset, std::move(blocks),
      [this, sequence = header.sequence] { handle_completion(sequence); }, is_blocking());
}

void BatchWriter::handle_completion(uint64_t sequence) {
  Write& completed = writes_[sequence - writes_.front().sequence];
  completed.latency = context_.loop.get_time() - completed.start_time;
  std::vector<Write> durable_writes;
  for (; !writes_.empty() && writes_.front().latency; writes_.pop_front()) {
    durable_sequence_ = writes_.front().sequence;
    durable_writes.push_back(std::move(writes_.front()));
  }
  if (durable_writes.empty()) return;
  watermark_file_.advance(durable_sequence_);

  // The device gets the next batch first, unless the write starts only after this task.
  if (!is_blocking()) write_open_batch();
  const size_t dead_count = context_.catalog.get_dead_segment_ids().size();
  for (const Write& write : durable_writes) acknowledge(write);
  if (context_.catalog.get_dead_segment_ids().size() != dead_count ||
      pool_.get_admission() != Admission::kAll) {
    context_.schedule_maintenance();
  }
  write_batches();
  for (const Write& write : durable_writes) spare_buffers_.push_back(write.batch->get_buffer());
}

void BatchWriter::acknowledge(const Write& write) {
  Catalog& catalog = context_.catalog;
  Segment& segment = catalog.change_segment(write.segment_id);
  std::vector<Acknowledgement> acknowledgements;
  uint64_t appended_bytes = 0;
  uint32_t position = sizeof(BatchHeader);
  for (const auto& [entry, log, ticket, is_last_of_log] : write.batch->get_entries()) {
    const auto payload_offset = static_cast<uint32_t>(write.offset + position);
    const std::string_view payload(write.batch->get_buffer().data() + position,
                                   entry.payload_bytes);
    catalog.apply_entry(entry, segment.id, payload_offset, payload);
    context_.lagging_log_cache.apply_entry(entry, segment.id, payload);
    position += entry.payload_bytes;
    if (entry.has_log_bytes()) {
      segment.index->add_entry(entry, payload_offset);
      budget_.record_append(entry.log_id, entry.payload_bytes);
      appended_bytes += entry.payload_bytes;
    }
    if (is_last_of_log && entry.type != EntryType::kRemove) {
      acknowledgements.push_back({log, ticket, entry.marks, catalog.find_log(log->id)->flush_lsn});
    }
  }
  segment.data_bytes = static_cast<uint32_t>(write.offset + write.size);
  catalog.journal.batch_sequence = write.sequence;
  catalog.journal.is_recovered_short = false;
  context_.access_published([&](PublishedState& state) {
    state.watermark.batch_sequence = write.sequence;
    state.statistics.appended_bytes += appended_bytes;
    state.statistics.flush_latency_ns.record(write.latency->count());
    state.statistics.batch_bytes.record(write.size);
  });
  LogTable::post_acknowledgements(std::move(acknowledgements));
  budget_.finish_batch(write.budget_marker, *write.latency);
  if (write.is_last_of_segment) pool_.close_segment(segment.id);
}

void BatchWriter::schedule_lazy_write() {
  lazy_sequence_ = submitted_sequence_;
  lazy_timer_->start(kLazyDelay);
}

void BatchWriter::handle_lazy_timeout() {
  // While batches are frequent they carry the lazy mutations, and an extra write would delay one.
  if (submitted_sequence_ != lazy_sequence_) return schedule_lazy_write();
  queue_.request_lazy_write();
  write_batches();
}

}  // namespace walwitness::journal

#include "journal/batch.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "base/streaming_copy.h"
#include "journal/part_joiner.h"

namespace walwitness::journal {
namespace {

void complete_mutation(SharedLog& log, const Mutation& mutation) {
  auto& staging = log.staging;
  if (mutation.ticket == 0) return;
  // A release may have overtaken this mutation.
  const Lsn start_lsn = mutation.type == EntryType::kReset
                            ? mutation.lsn
                            : std::max(staging.marks.start_lsn, mutation.marks.start_lsn);
  staging.marks = mutation.marks;
  staging.marks.start_lsn = start_lsn;
  staging.last_entry->entry.marks = staging.marks;
  staging.last_entry->ticket = staging.ticket = mutation.ticket;
}

}  // namespace

void Batch::open(uint64_t capacity_bytes) {
  ++number_;
  capacity_bytes_ = capacity_bytes;
  used_bytes_ = payload_end_ = sizeof(BatchHeader);
  entries_.clear();
}

uint64_t Batch::get_index_entry_count() const {
  return std::ranges::count_if(entries_, &Entry::has_log_bytes, &StagedEntry::entry);
}

uint64_t Batch::get_log_bytes(const SharedLog& log) const {
  return log.staging.batch_number == number_ ? log.staging.batch_bytes : 0;
}

void Batch::stage_mutations(const SharedLogPointer& log, uint64_t share_bytes, bool may_append) {
  for (std::deque<Mutation>& queue = log->staging.queue; !queue.empty(); queue.pop_front()) {
    Mutation& mutation = queue.front();
    if (mutation.type != EntryType::kAppend) {
      if (!stage_control(log, mutation)) return;
    } else if (mutation.data.empty()) {
      if (find_or_add_entry(log, mutation.lsn) == nullptr) return;
    } else if (!may_append) {
      return stage_release(log, mutation.lsn);
    } else if (!stage_log_bytes(log, mutation, share_bytes)) {
      return;
    }
    complete_mutation(*log, mutation);
  }
}

bool Batch::stage_log_bytes(const SharedLogPointer& log, Mutation& mutation, uint64_t share_bytes) {
  while (!mutation.data.empty()) {
    const Entry* last = entries_.empty() ? nullptr : &entries_.back().entry;
    const bool can_extend = last != nullptr && last->log_id == log->id && last->has_log_bytes() &&
                            last->payload_bytes < kMaxPayloadBytes;
    const uint64_t available_bytes = subtract_saturating(
        std::min(subtract_saturating(share_bytes, get_log_bytes(*log)), get_free_bytes()),
        can_extend ? 0 : kEntryOverheadBytes);
    if (available_bytes == 0) return false;
    const Entry& entry = can_extend ? *last : add_entry(log, EntryType::kAppend, mutation.lsn);
    add_payload(*log, mutation, std::min(available_bytes, kMaxPayloadBytes - entry.payload_bytes));
  }
  return true;
}

bool Batch::stage_control(const SharedLogPointer& log, Mutation& mutation) {
  while (get_free_bytes() > kEntryOverheadBytes) {
    Entry& entry = add_entry(log, mutation.type, mutation.lsn);
    ++log->staging.control_count;
    if (!mutation.data.empty()) {
      add_payload(*log, mutation, std::min(get_free_bytes(), kMaxPayloadBytes));
    }
    if (mutation.data.empty()) {
      if (mutation.commits_metadata) entry.flags = Entry::kCommitsMetadata;
      return true;
    }
  }
  return false;
}

/// A release overtakes appends that wait for space, since it may be what frees that space.
void Batch::stage_release(const SharedLogPointer& log, Lsn lsn) {
  auto& staging = log->staging;
  const Lsn start_lsn = std::min(staging.queued_start_lsn, staging.marks.record_end_lsn);
  if (start_lsn <= staging.marks.start_lsn) return;
  if (Entry* entry = find_or_add_entry(log, lsn)) {
    entry->marks.start_lsn = staging.marks.start_lsn = start_lsn;
  }
}

Entry* Batch::find_or_add_entry(const SharedLogPointer& log, Lsn lsn) {
  if (log->staging.batch_number == number_) return &log->staging.last_entry->entry;
  if (get_free_bytes() < kEntryOverheadBytes) return nullptr;
  return &add_entry(log, EntryType::kAppend, lsn);
}

Entry& Batch::add_entry(const SharedLogPointer& log, EntryType type, Lsn lsn) {
  auto& staging = log->staging;
  if (staging.batch_number == number_) {
    staging.last_entry->is_last_of_log = false;
  } else {
    staging.batch_number = number_;
    staging.batch_bytes = 0;
  }
  const Entry entry{.log_id = log->id,
                    .lsn = lsn,
                    .marks = staging.marks,
                    .control_count = staging.control_count,
                    .type = type};
  entries_.push_back({entry, log, staging.ticket});
  staging.end_lsn = entry.get_begin_lsn(staging.end_lsn);
  staging.last_entry = &entries_.back();
  staging.batch_bytes += kEntryOverheadBytes;
  used_bytes_ += kEntryOverheadBytes;
  return entries_.back().entry;
}

void Batch::add_payload(SharedLog& log, Mutation& mutation, uint64_t size) {
  Bytes source;
  if (size >= mutation.data.size()) {
    source = std::exchange(mutation.data, {});
  } else {
    source = mutation.data.slice(0, size);
    mutation.data.remove_prefix(size);
  }
  size = source.size();
  payloads_.push_back(std::move(source));
  entries_.back().entry.payload_bytes += size;
  if (mutation.type == EntryType::kAppend) {
    log.staging.queued_bytes -= size;
    log.staging.end_lsn += size;
  }
  mutation.lsn += size;
  payload_end_ += size;
  used_bytes_ += size;
  log.staging.batch_bytes += size;
}

void Batch::reserve_slab_space(uint64_t size) {
  if (!slabs_.empty() && !slabs_.front().is_unique() && slab_offset_ + size <= slab_bytes_) return;
  auto slab = std::ranges::find_if(slabs_, &Buffer::is_unique);
  if (slab == slabs_.end()) {
    slab = slabs_.insert(
        slab, uses_huge_pages_ ? Buffer::allocate_huge_pages(slab_bytes_) : Buffer(slab_bytes_));
  }
  std::iter_swap(slab, slabs_.begin());
  slab_offset_ = 0;
}

SealedBatch Batch::seal() {
  reserve_slab_space(get_max_size());
  SealedBatch sealed{.header_target = slabs_.front().data() + slab_offset_};
  DurableBatch& batch = sealed.batch;
  char* target = sealed.header_target + sizeof(BatchHeader);
  PartJoiner joiner(payloads_);
  batch.entries.reserve(entries_.size());
  for (const StagedEntry& staged : entries_) {
    Entry& entry = batch.entries.emplace_back(staged.entry);
    const std::string_view payload = joiner.take_bytes(entry.payload_bytes);
    if (entry.has_log_bytes()) {
      batch.log_bytes += payload.size();
    } else {
      batch.metadata += payload;
    }
    target = copy_streaming(encoder_.encode_payload(entry, payload), target);
  }
  payloads_.clear();
  sealed.blocks = finish_batch(slabs_.front(), batch.header, batch.entries, slab_offset_);
  slab_offset_ += sealed.blocks.size();
  return sealed;
}

}  // namespace walwitness::journal

#include "witness/storage/stream_metadata.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"

namespace walwitness {
namespace {

struct MetadataPrefix {
  uint32_t version = 0;
  WALWITNESS_FIELDS(version)
};

struct RunMetadata {
  History history;
  WALWITNESS_FIELDS(history)
};

/// Continues RunMetadata. Its empty history agrees with no stream's.
struct OrphanRunMetadata {
  History history;
  std::optional<OrphanRecord> record;
  WALWITNESS_FIELDS(history, record)
};

/// Drops the timelines that end below `start_lsn`.
History trim_history(const History& history, Lsn start_lsn) {
  const auto next = std::ranges::lower_bound(history, start_lsn, {}, &Timeline::start_lsn);
  // The oldest term of a pruned history needs the mark before it.
  const ptrdiff_t prefix_count = get_pruned_term(history) == Term{} ? 1 : 2;
  if (next - history.begin() <= prefix_count) return history;
  return {std::prev(next), history.end()};
}

}  // namespace

Result<StreamMetadata> decode_stream_metadata(std::string_view encoded) {
  const Result<MetadataPrefix> prefix = decode_struct<MetadataPrefix>(encoded);
  if (prefix && (prefix->version < StreamMetadata::kMinVersion ||
                 prefix->version > StreamMetadata::kVersionOf040)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "stream metadata has version={}, expected {} to {}", prefix->version,
                      StreamMetadata::kMinVersion, StreamMetadata::kVersionOf040);
  }
  Result<StreamMetadata> metadata = decode_struct<StreamMetadata>(encoded);
  if (!metadata || !validate_name("stream", metadata->configuration.stream) ||
      (metadata->configuration.term != Term{} &&
       !validate_configuration(metadata->configuration)) ||
      !validate_slots(metadata->slot_table.slots) || !validate_offload_state(metadata->offload) ||
      (metadata->pending && !validate_offload_state(metadata->pending->offload))) {
    return make_error(ErrorCode::kCorruption, "stream metadata of size={} is malformed",
                      encoded.size());
  }
  return metadata;
}

Status check_witness_name(const StreamMetadata& metadata, std::string_view witness_name) {
  const Configuration& configuration = metadata.configuration;
  std::string expected_name = metadata.witness_name;
  // Without a recorded name, is_synchronized still shows that the configuration lists the witness.
  if (expected_name.empty() && metadata.is_synchronized &&
      !find_witness(configuration, witness_name)) {
    expected_name = configuration.witness.name;
    for (const Member& mirror : configuration.mirrors) expected_name += " or " + mirror.name;
  }
  if (!metadata.runs.head || expected_name.empty() || expected_name == witness_name) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "its log of stream {} belongs to log host {}, not {}, and may be the only copy "
                    "of acknowledged commits; start it with --name {}",
                    configuration.stream, expected_name, witness_name, expected_name);
}

CopyRank::CopyRank(const StreamMetadata& metadata, Lsn log_end_lsn)
    : has_log(metadata.runs.head.has_value()),
      term(metadata.configuration.term),
      synchronized_term(metadata.pending ? metadata.pending->term : term),
      end_lsn(log_end_lsn),
      is_log_complete(metadata.is_log_complete),
      revision(metadata.configuration.revision),
      promised_term(metadata.promised_term) {}

std::string encode_run_metadata(const History& history, Lsn start_lsn) {
  return encode_struct(RunMetadata{trim_history(history, start_lsn)});
}

Lsn find_run_divergence(std::string_view run_metadata, Lsn start_lsn, const History& history) {
  const Result<RunMetadata> run = decode_struct<RunMetadata>(run_metadata);
  if (!run || !is_valid_history(run->history)) return Lsn{};
  // The log that was copied at creation precedes every timeline.
  if (run->history.empty()) return history.empty() ? kMaxLsn : history.front().start_lsn;
  return find_divergence(trim_history(run->history, start_lsn), trim_history(history, start_lsn));
}

std::string encode_orphan_record(const OrphanRecord& record) {
  return encode_struct(OrphanRunMetadata{.record = record});
}

std::optional<OrphanRecord> decode_orphan_record(std::string_view run_metadata) {
  Result<OrphanRunMetadata> run = decode_struct<OrphanRunMetadata>(run_metadata);
  if (!run || !run->record || run->record->get_dropped_lsn() >= run->record->end_lsn ||
      !validate_configuration(run->record->metadata.configuration)) {
    return std::nullopt;
  }
  return std::move(run->record);
}

MetadataStore::MetadataStore(std::unique_ptr<LogStore> log, StreamMetadata metadata, Task on_saved,
                             std::function<void(Error)> on_failed)
    : log_(std::move(log)),
      metadata_(std::move(metadata)),
      on_saved_(std::move(on_saved)),
      durable_slots_(metadata_.slot_table.slots),
      durable_commit_lsn_(metadata_.commit_lsn),
      durable_head_(metadata_.runs.head),
      durable_offload_(metadata_.offload),
      durable_floor_lsn_(metadata_.offload_floor_lsn) {
  log_->set_handlers({.on_flushed = [] {}, .on_failed = std::move(on_failed)});
}

void MetadataStore::save(Callback<void> on_durable) {
  ++pending_save_count_;
  if (hold_count_ == 0) return write_metadata(std::move(on_durable));
  held_saves_.push_back(std::move(on_durable));
}

void MetadataStore::release_saves() {
  if (--hold_count_ > 0) return;
  for (Callback<void>& on_durable : std::exchange(held_saves_, {}))
    write_metadata(std::move(on_durable));
}

void MetadataStore::write_metadata(Callback<void> on_durable) {
  const bool is_extended = has_orphans_ || !metadata_.offload.runs.empty() ||
                           (metadata_.pending && !metadata_.pending->offload.runs.empty());
  metadata_.version = is_extended ? StreamMetadata::kVersionOf040 : StreamMetadata::kVersion;
  if (std::string encoded = encode_struct(metadata_); encoded != log_->get_metadata()) {
    log_->put_metadata(std::move(encoded));
  }
  log_->flush([this, slots = metadata_.slot_table.slots, commit_lsn = metadata_.commit_lsn,
               head = metadata_.runs.head, offload = metadata_.offload,
               floor_lsn = metadata_.offload_floor_lsn,
               on_durable = std::move(on_durable)](const Status& status) mutable {
    --pending_save_count_;
    if (status) {
      durable_slots_ = std::move(slots);
      durable_commit_lsn_ = commit_lsn;
      durable_head_ = head;
      durable_offload_ = std::move(offload);
      durable_floor_lsn_ = floor_lsn;
      on_saved_();
    }
    if (on_durable) on_durable(status);
  });
}

}  // namespace walwitness

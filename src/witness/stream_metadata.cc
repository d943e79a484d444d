#include "witness/stream_metadata.h"

#include "base/check.h"
#include "base/codec.h"

namespace walwitness {
namespace {

struct MetadataPrefix {
  uint32_t version = 0;
  WALWITNESS_FIELDS(version)
};

}  // namespace

Result<StreamMetadata> decode_stream_metadata(std::string_view encoded) {
  const Result<MetadataPrefix> prefix = decode_struct<MetadataPrefix>(encoded);
  if (prefix && prefix->version != StreamMetadata::kVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "stream metadata has version={}, expected {}",
                      prefix->version, StreamMetadata::kVersion);
  }
  Result<StreamMetadata> metadata = decode_struct<StreamMetadata>(encoded);
  if (!metadata || !validate_name("stream", metadata->configuration.stream) ||
      (metadata->configuration.term != Term{} &&
       !validate_configuration(metadata->configuration)) ||
      !validate_slots(metadata->slot_table.slots)) {
    return make_error(ErrorCode::kCorruption, "stream metadata of size={} is malformed",
                      encoded.size());
  }
  return metadata;
}

MetadataStore::MetadataStore(std::unique_ptr<LogStore> log, StreamMetadata metadata, Task on_saved,
                             std::function<void(Error)> on_failed)
    : log_(std::move(log)),
      metadata_(std::move(metadata)),
      on_saved_(std::move(on_saved)),
      durable_slots_(metadata_.slot_table.slots),
      durable_commit_lsn_(metadata_.commit_lsn) {
  log_->set_handlers({.on_flushed = [] {}, .on_failed = std::move(on_failed)});
}

void MetadataStore::save(Callback<void> on_durable) {
  if (std::string encoded = encode_struct(metadata_); encoded != log_->get_metadata()) {
    log_->put_metadata(std::move(encoded));
  }
  ++pending_save_count_;
  log_->flush([this, slots = metadata_.slot_table.slots, commit_lsn = metadata_.commit_lsn,
               on_durable = std::move(on_durable)](const Status& status) mutable {
    --pending_save_count_;
    if (status) {
      durable_slots_ = std::move(slots);
      durable_commit_lsn_ = commit_lsn;
      on_saved_();
    }
    if (on_durable) on_durable(status);
  });
}

}  // namespace walwitness

#include "kv/key_store.h"

#include <algorithm>

#include "base/checksum.h"
#include "kv/fields.h"

namespace walwitness::kv {

class KeyStore::PartitionSnapshot final : public Snapshot {
 public:
  explicit PartitionSnapshot(std::vector<std::shared_ptr<Partition>> partitions)
      : partitions_(std::move(partitions)) {
    begin_partition();
  }

  std::optional<std::string> read_chunk() override {
    if (partitions_.empty()) return std::nullopt;
    std::string chunk(1, kFormatVersion);
    chunk.reserve(kChunkBytes + kChunkBytes / 4);
    while (!partitions_.empty() && chunk.size() < kChunkBytes) {
      append_field(chunk, next_entry_->first);
      append_field(chunk, next_entry_->second.view());
      if (++next_entry_ != partitions_.back()->end()) continue;
      partitions_.pop_back();
      begin_partition();
    }
    return chunk;
  }

 private:
  static constexpr size_t kChunkBytes = 256 * kKiB;

  void begin_partition() {
    while (!partitions_.empty() && (!partitions_.back() || partitions_.back()->empty())) {
      partitions_.pop_back();
    }
    if (!partitions_.empty()) next_entry_ = partitions_.back()->begin();
  }

  /// The unread partitions. The last one is being read.
  std::vector<std::shared_ptr<Partition>> partitions_;
  Partition::const_iterator next_entry_;
};

size_t KeyStore::get_partition_index(std::string_view key) const {
  return compute_checksum(key) % partitions_.size();
}

KeyStore::Partition& KeyStore::get_writable_partition(std::string_view key) {
  std::shared_ptr<Partition>& partition = partitions_[get_partition_index(key)];
  if (!partition) partition = std::make_shared<Partition>();
  if (partition.use_count() > 1) partition = std::make_shared<Partition>(*partition);
  return *partition;
}

std::optional<std::string_view> KeyStore::find_value(std::string_view key) const {
  const std::shared_ptr<Partition>& partition = partitions_[get_partition_index(key)];
  if (!partition) return std::nullopt;
  const auto entry = partition->find(key);
  if (entry == partition->end()) return std::nullopt;
  return entry->second.view();
}

void KeyStore::set_value(std::string_view key, std::string_view value) {
  const auto memory = std::make_shared_for_overwrite<char[]>(value.size());
  value.copy(memory.get(), value.size());
  Bytes stored(std::shared_ptr<const char>(memory, memory.get()), value.size());
  key_count_ +=
      get_writable_partition(key).insert_or_assign(std::string(key), std::move(stored)).second;
}

bool KeyStore::remove_key(std::string_view key) {
  const size_t removed_count = get_writable_partition(key).erase(std::string(key));
  key_count_ -= removed_count;
  return removed_count > 0;
}

void KeyStore::clear() {
  std::ranges::fill(partitions_, nullptr);
  key_count_ = 0;
}

size_t KeyStore::scan_keys(size_t cursor, size_t min_key_count,
                           std::vector<std::string_view>& keys) const {
  for (; cursor < partitions_.size() && keys.size() < min_key_count; ++cursor) {
    if (!partitions_[cursor]) continue;
    for (const auto& [key, value] : *partitions_[cursor]) keys.push_back(key);
  }
  return cursor < partitions_.size() ? cursor : 0;
}

std::unique_ptr<Snapshot> KeyStore::create_snapshot() const {
  return std::make_unique<PartitionSnapshot>(partitions_);
}

Status KeyStore::restore_chunk(std::string_view chunk) {
  if (!chunk.starts_with(kFormatVersion)) {
    return make_error(ErrorCode::kUnsupportedVersion, "snapshot chunk does not have version={}",
                      int{kFormatVersion});
  }
  for (chunk.remove_prefix(1); !chunk.empty();) {
    const std::optional<std::string_view> key = take_field(chunk);
    const std::optional<std::string_view> value = take_field(chunk);
    if (!key || !value) return make_error(ErrorCode::kCorruption, "snapshot chunk is truncated");
    set_value(*key, *value);
  }
  return {};
}

}  // namespace walwitness::kv

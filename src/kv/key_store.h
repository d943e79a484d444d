#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "walwitness/database_node.h"

namespace walwitness::kv {

/// A hash table split into copy-on-write partitions. A snapshot shares the partitions, so taking
/// one, writing during one and rehashing each cost at most one partition's work.
class KeyStore {
 public:
  explicit KeyStore(size_t partition_count) : partitions_(partition_count) {}

  /// The result is valid until the next mutation.
  std::optional<std::string_view> find_value(std::string_view key) const;
  void set_value(std::string_view key, std::string_view value);
  /// Returns true if the key existed.
  bool remove_key(std::string_view key);
  void clear();
  size_t get_key_count() const { return key_count_; }

  /// Collects whole partitions from `cursor` until there are `min_key_count` keys. Returns the next
  /// cursor, or 0 at the end. A key that exists during a whole scan is returned exactly once.
  size_t scan_keys(size_t cursor, size_t min_key_count, std::vector<std::string_view>& keys) const;

  std::unique_ptr<Snapshot> create_snapshot() const;
  Status restore_chunk(std::string_view chunk);

 private:
  struct KeyHash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  using Partition = std::unordered_map<std::string, Bytes, KeyHash, std::equal_to<>>;
  class PartitionSnapshot;

  size_t get_partition_index(std::string_view key) const;
  Partition& get_writable_partition(std::string_view key);

  /// An empty partition may be null.
  std::vector<std::shared_ptr<Partition>> partitions_;
  size_t key_count_ = 0;
};

}  // namespace walwitness::kv

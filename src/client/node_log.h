#pragma once

#include "client/cached_log_store.h"
#include "journal/journal.h"
#include "walwitness/database_node.h"

namespace walwitness {

struct NodeMetadata {
  static constexpr uint32_t kVersion = 1;
  /// Keeps the encoding within LogStore::kMaxMetadataBytes.
  static constexpr size_t kMaxTimelineCount = 13000;

  uint32_t version = kVersion;
  std::string stream;
  /// 0 until the node has seen a configuration.
  SystemId system_id;
  /// The node takes no part in lower terms. At least the last term of `history`.
  Term promised_term;
  /// Of the newest active configuration that the node has seen. The log is a prefix of it.
  History history;
  /// False from an empty disk or a known loss of the log's end, until the log is brought up to
  /// date.
  bool is_log_intact = false;
  bool is_resync_requested = false;
  /// Every history since this term has kept what the node had applied. So a checkpoint of this or a
  /// later term is valid even when `history` has been pruned beyond it.
  Term unbroken_term;
  /// See SealResponse::is_end_uncertain. Lasts until the log is brought up to date.
  bool is_end_uncertain = false;
  WALWITNESS_FIELDS(version, stream, system_id, promised_term, history, is_log_intact,
                    is_resync_requested, unbroken_term, is_end_uncertain)
};

/// A database node's write-ahead log and metadata, in a private journal.
class NodeLog {
 public:
  /// Locks and recovers the journal. Fails if it belongs to another stream.
  static Result<std::unique_ptr<NodeLog>> open(EventLoop& loop, const DatabaseNodeOptions& options,
                                               LogStore::Handlers observer);

  CachedLogStore& get_store() { return *store_; }
  const LogPositions& get_positions() const { return store_->get_positions(); }
  uint64_t get_usable_bytes() const { return journal_->get_space().usable_bytes; }
  void reserve_file_system_space(uint64_t size) { journal_->reserve_file_system_space(size); }
  /// Returns the limit for a node whose state has `state_bytes`. A record is released only after it
  /// is applied and in a checkpoint, so a larger one could fill the log for good.
  uint64_t get_max_record_bytes(uint64_t state_bytes) const;

  const NodeMetadata& get_metadata() const { return metadata_; }
  /// Returns the last term of the history.
  Term get_active_term() const;
  /// Changes one field. It becomes durable in order with the log's other mutations.
  template <typename Field>
  void set_metadata(Field NodeMetadata::* field, const Field& value) {
    if (std::exchange(metadata_.*field, value) != value) put_metadata();
  }
  /// Records that the log has been brought up to date.
  void mark_log_intact();
  /// Writes the metadata, whether it has changed or not.
  void put_metadata();

  /// Discards the log that `history` does not contain, and then records it. Returns the first LSN
  /// at which it differs from the previous history.
  Lsn adopt_history(const History& history);

 private:
  NodeLog() = default;
  Status load_metadata(const DatabaseNodeOptions& options);

  std::unique_ptr<Journal> journal_;
  std::unique_ptr<LogStore> journal_log_;
  std::optional<CachedLogStore> store_;
  NodeMetadata metadata_;
};

}  // namespace walwitness

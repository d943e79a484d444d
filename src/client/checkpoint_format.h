#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "walwitness/database_node.h"

/// The format of a checkpoint file, which is also that of a snapshot on the network. See
/// docs/disk-format.md.
namespace walwitness {

inline constexpr uint32_t kCheckpointVersion = 1;
inline constexpr size_t kMaxChunkBytes = kMaxRecordBytes + kMiB;

struct CheckpointHeader {
  std::string stream;
  SystemId system_id;
  /// The state is the result of the log below applied_lsn, on this history.
  History history;
  Lsn applied_lsn;
  WALWITNESS_FIELDS(stream, system_id, history, applied_lsn)
};

/// Returns true if the log that the checkpoint results from is a prefix of `history`.
bool contains_checkpoint(const History& history, const CheckpointHeader& header);

/// Produces the bytes of a checkpoint from a Snapshot. Performs no I/O.
class CheckpointEncoder {
 public:
  CheckpointEncoder(const CheckpointHeader& header, std::unique_ptr<Snapshot> snapshot);

  bool is_complete() const { return !snapshot_ && output_offset_ == output_.size(); }
  /// Returns up to `max_bytes` bytes, possibly none, and reads at most one chunk. The view is valid
  /// until the next call.
  std::string_view encode_part(size_t max_bytes);

 private:
  void append_block(uint32_t kind, std::string_view content);

  /// Reset after the last chunk.
  std::unique_ptr<Snapshot> snapshot_;
  std::string output_;
  size_t output_offset_ = 0;
  uint32_t checksum_ = 0;
};

/// Verifies a checkpoint that arrives in arbitrary parts. Performs no I/O.
class CheckpointParser {
 public:
  /// Each is invoked only with verified content. An error ends the parsing.
  struct Handlers {
    std::function<Status(const CheckpointHeader& header)> on_header;
    std::function<Status(std::string_view chunk)> on_chunk;
  };

  explicit CheckpointParser(Handlers handlers) : handlers_(std::move(handlers)) {}

  /// Fails with kCorruption, kUnsupportedVersion or a handler's error. An error is final. Bytes
  /// after the end block are padding.
  Status parse(std::string_view data);
  bool is_complete() const { return is_complete_; }
  uint64_t get_parsed_bytes() const { return parsed_bytes_; }

 private:
  Result<size_t> get_expected_size() const;
  Status parse_preamble();
  Status parse_block();

  Handlers handlers_;
  /// The received part of the preamble or of the current block.
  std::string buffer_;
  uint64_t parsed_bytes_ = 0;
  uint32_t checksum_ = 0;
  bool has_header_ = false;
  bool is_complete_ = false;
};

}  // namespace walwitness

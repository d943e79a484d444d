#pragma once

#include <functional>
#include <map>
#include <memory>

#include "replication/record_block.h"
#include "replication/record_scanner.h"
#include "walwitness/log_writer.h"

/// The native log is a sequence of records, byte-identical on every node. See docs/wire-format.md.
namespace walwitness {

struct RecordHeader {
  static constexpr uint32_t kSizeMask = (1U << 28) - 1;
  /// The content is a block, or a u32 payload size and LZ4 data. The higher flags are reserved.
  static constexpr uint32_t kCompressedFlag = 1U << 28;
  /// CRC-32C of size_and_flags and the content, XOR the low 32 bits of the record's LSN plus one.
  uint32_t checksum = 0;
  uint32_t size_and_flags = 0;
};

/// Returns the values of the commands' --compression.
inline std::map<std::string, Compression> get_compression_names() {
  return {{"auto", Compression::kAuto},
          {"lz4", Compression::kLz4},
          {"none", Compression::kNone},
          {"zstd", Compression::kZstd}};
}

/// Returns the space that encode_log_record needs.
constexpr size_t get_max_record_size(size_t payload_size) {
  return sizeof(RecordHeader) + payload_size;
}

/// Writes the record that starts at `begin_lsn` to `target`, and returns its size. Only kLz4
/// compresses the payload, if it shrinks. Requires payload.size() <= kMaxRecordBytes.
size_t encode_log_record(Lsn begin_lsn, std::string_view payload, Compression compression,
                         char* target);

/// The same for a record whose content is the encoder's block.
size_t encode_block_record(Lsn begin_lsn, BlockEncoder& block, BlockCodec codec, char* target);

/// Returns the position that identifies a block's payload before the block's end is known. It lies
/// inside the block's record, whose size table has more bytes than the block has payloads.
inline Lsn get_payload_position(Lsn block_lsn, size_t payload_index) {
  return block_lsn + payload_index + 1;
}

std::unique_ptr<RecordScanner> create_native_scanner(Lsn begin_lsn);

/// Reassembles, verifies and decompresses records from a log that arrives in arbitrary parts.
class RecordDecoder {
 public:
  struct Record {
    /// What LogWriter::append returned.
    Lsn position;
    /// End of the last record whose payloads are all decoded.
    Lsn end_lsn;
    /// Valid until the next call, and while the memory of `input` is.
    std::string_view payload;
  };

  /// `is_verified` skips the checksum, for bytes that have passed a scanner or a LogStore read.
  explicit RecordDecoder(Lsn begin_lsn, bool is_verified = false)
      : next_lsn_(begin_lsn), is_verified_(is_verified) {}

  /// Consumes bytes from `input` up to the end of the record that has the next payload. Returns
  /// nullopt once `input` is exhausted. An error is final.
  Result<std::optional<Record>> decode_next(std::string_view& input);

 private:
  Result<std::string_view> take_record(std::string_view& input);
  Record take_block_payload();

  Lsn next_lsn_;
  bool is_verified_;
  /// The received part of a record that spans inputs.
  std::string partial_record_;
  bool is_partial_record_complete_ = false;
  std::string decompressed_;
  BlockDecoder block_;
  Lsn block_lsn_;
};

}  // namespace walwitness

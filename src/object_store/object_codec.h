#pragma once

#include <span>
#include <vector>

#include "object_store/object_key.h"
#include "walwitness/bytes.h"
#include "walwitness/result.h"

/// The format of an object of log; see docs/disk-format.md. Every function is thread-safe.
namespace walwitness {

inline constexpr size_t kMaxObjectBlockBytes = kMiB;

struct ObjectBlock {
  Lsn begin_lsn;
  /// 1 to kMaxObjectBlockBytes.
  uint32_t log_bytes = 0;
  /// CRC-32C of begin_lsn and the log.
  uint32_t checksum = 0;
  /// The log if it has log_bytes, and otherwise its shorter compressed form.
  Bytes stored;

  Lsn get_end_lsn() const { return begin_lsn + log_bytes; }
};

/// Returns the compressed blocks of the concatenated `log`, which starts at `begin_lsn`. They do
/// not depend on its division into parts. This takes about 1 ms per MiB, so call it off the event
/// loops.
std::vector<ObjectBlock> create_blocks(Lsn begin_lsn, std::span<const Bytes> log);

/// Returns the parts of the object. Requires that `blocks` cover the range of `id` in order.
std::vector<Bytes> encode_object(const ObjectId& id, std::span<const ObjectBlock> blocks);

/// Verifies the header, and returns blocks that cover the range of `id` and share `object`. Fails
/// with kCorruption, also if the object is not that of `id`, or with kUnsupportedVersion.
Result<std::vector<ObjectBlock>> decode_object(const ObjectId& id, const Bytes& object);
/// Returns the verified log of `block`, or kCorruption. Decompression takes about 0.4 ms per MiB.
Result<Bytes> read_block(const ObjectBlock& block);
/// Combines decode_object and read_block: returns the verified log of `id`, one part per block.
Result<std::vector<Bytes>> read_object_log(const ObjectId& id, const Bytes& object);

}  // namespace walwitness

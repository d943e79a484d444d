#pragma once

#include <zstd.h>

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "postgres/compression_policy.h"
#include "walwitness/event_loop.h"

namespace walwitness::postgres {

/// What replaces the WAL of an XLogData message; see postgres/compressed_wal.h.
struct CompressedWal {
  char type = 0;
  /// Empty if the WAL should be sent uncompressed.
  Bytes content;
};

using ZstdContext = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

/// Compresses WAL for all sessions of one loop. Not thread-safe.
///
/// The current standbys of a stream get the same messages at the same time, so the latest results
/// are kept. They are found by their content, which needs no knowledge of streams or histories.
class WalCompressor {
 public:
  /// A smaller message compresses poorly by itself, so it continues its connection's zstd stream.
  static constexpr size_t kMinIndependentBytes = 4 * kKiB;

  /// The methods are called on `loop`.
  explicit WalCompressor(EventLoop& loop) : loop_(loop) {}

  /// Compresses the concatenated `parts`, which begin at `begin_lsn`. `stream` belongs to the
  /// connection and is null at first. Every result must be sent on that connection, in order.
  CompressedWal compress_wal(Lsn begin_lsn, std::span<const Bytes> parts, ZstdContext& stream);

 private:
  struct Block {
    Lsn begin_lsn;
    std::vector<Bytes> parts;
    size_t wal_bytes = 0;
    TimePoint time;
    CompressedWal compressed;
  };

  CompressedWal compress_block(Lsn begin_lsn, std::string_view wal, WalCodec codec);
  /// Returns the input of compress_with_lz4, which is a part of suppressed_wal_.
  std::string_view filter_wal(Lsn begin_lsn, std::string_view wal);
  /// These three return a part of output_.
  std::string_view compress_with_zstd(std::string_view wal);
  std::string_view compress_with_lz4(size_t wal_bytes, std::string_view filtered_wal,
                                     int acceleration);
  std::string_view continue_stream(std::string_view wal, ZstdContext& stream);
  void add_block(Block block);

  EventLoop& loop_;
  CompressionPolicy policy_;
  const ZstdContext context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string joined_wal_;
  std::string record_deltas_;
  std::string suppressed_wal_;
  std::string output_;
  /// Newest first.
  std::deque<Block> blocks_;
  size_t cached_bytes_ = 0;
};

}  // namespace walwitness::postgres

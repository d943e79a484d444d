#pragma once

#include <zstd.h>

#include <deque>
#include <memory>
#include <span>
#include <string>

#include "walwitness/event_loop.h"

namespace walwitness::postgres {

/// Compresses WAL for all sessions of one loop. Not thread-safe.
///
/// The current standbys of a stream get the same messages at the same time, so the latest frames
/// are kept. They are found by their content, which needs no knowledge of streams or histories.
class WalCompressor {
 public:
  /// An overloaded loop gets more input per iteration, and sends the excess uncompressed. So
  /// an iteration is delayed by at most the time for this many bytes.
  static constexpr size_t kMaxBytesPerIteration = 2 * kMiB;

  /// Returns one zstd frame of the concatenated `parts`, or empty bytes if they should be sent
  /// uncompressed.
  Bytes compress_wal(EventLoop& loop, std::span<const Bytes> parts);

 private:
  struct Block {
    std::string wal;
    Bytes frame;
  };

  /// Returns false if `size` more bytes would exceed kMaxBytesPerIteration.
  bool try_charge_iteration(EventLoop& loop, size_t size);
  Bytes create_frame(std::string_view wal);

  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(),
                                                                      ZSTD_freeCCtx};
  std::string output_;
  /// Newest first.
  std::deque<Block> blocks_;
  size_t cached_bytes_ = 0;
  /// Expires at the end of the loop's iteration.
  std::weak_ptr<size_t> iteration_bytes_;
};

}  // namespace walwitness::postgres

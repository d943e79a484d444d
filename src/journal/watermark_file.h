#pragma once

#include "journal/journal.h"

namespace walwitness::journal {

struct StoredWatermark : Watermark {
  /// The last durable batch of each lane. A lane does not wait for the others, so these can be
  /// above batch_sequence.
  std::vector<uint64_t> lane_sequences;

  uint64_t get_highest_sequence() const;
};

/// A watermark in shared memory. A process crash at any instruction leaves it safe to use.
class WatermarkFile {
 public:
  /// An empty `path` gives an object that stores nothing.
  static Result<WatermarkFile> open(FileSystem& file_system, const std::string& path);

  std::optional<StoredWatermark> load() const;
  /// watermark.batch_sequence must not be below any stored sequence.
  void store(const Watermark& watermark);
  /// Requires an earlier store.
  void store_sequences(uint64_t batch_sequence, size_t lane_index, uint64_t lane_sequence);

 private:
  enum Word : size_t { kVersion, kIncarnation, kBatchSequence, kFirstLane };

  uint64_t load_word(size_t word) const;
  void store_word(size_t word, uint64_t value);

  std::unique_ptr<SharedMemory> memory_;
};

}  // namespace walwitness::journal

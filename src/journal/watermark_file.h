#pragma once

#include "journal/journal.h"

namespace walwitness::journal {

/// A watermark in shared memory. A process crash at any instruction leaves it safe to use.
class WatermarkFile {
 public:
  /// An empty `path` gives an object that stores nothing.
  static Result<WatermarkFile> open(FileSystem& file_system, const std::string& path);

  std::optional<Watermark> load() const;
  /// watermark.batch_sequence must not be below any stored sequence.
  void store(const Watermark& watermark);
  /// Requires an earlier store.
  void store_sequence(uint64_t batch_sequence) { store_word(kBatchSequence, batch_sequence); }

 private:
  enum Word : size_t { kVersion, kIncarnation, kBatchSequence, kWordCount };

  uint64_t load_word(size_t word) const;
  void store_word(size_t word, uint64_t value);

  std::unique_ptr<SharedMemory> memory_;
};

}  // namespace walwitness::journal

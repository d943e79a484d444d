#pragma once

#include "journal/journal.h"

namespace walwitness::journal {

/// A watermark in shared memory. A process crash at any instruction leaves it safe to use.
class WatermarkFile {
 public:
  /// An empty `path` gives an object that stores nothing.
  static Result<WatermarkFile> open(FileSystem& file_system, const std::string& path);

  std::optional<Watermark> load() const;
  void store(const Watermark& watermark);
  /// Requires an earlier store.
  void advance(uint64_t batch_sequence);

 private:
  enum Word : size_t { kVersion, kIncarnation, kBatchSequence, kWordCount };

  uint64_t load_word(Word word) const;
  void store_word(Word word, uint64_t value);

  std::unique_ptr<SharedMemory> memory_;
};

}  // namespace walwitness::journal

#include "journal/watermark_file.h"

#include <atomic>

#include "base/check.h"

namespace walwitness::journal {
namespace {

constexpr uint64_t kWatermarkVersion = 1;

std::atomic_ref<uint64_t> get_word(SharedMemory& memory, size_t index) {
  return std::atomic_ref(reinterpret_cast<uint64_t*>(memory.get_data().data())[index]);
}

}  // namespace

Result<WatermarkFile> WatermarkFile::open(FileSystem& file_system, const std::string& path) {
  WatermarkFile file;
  if (!path.empty()) {
    ASSIGN_OR_RETURN(file.memory_,
                     file_system.map_shared_memory(path, kWordCount * sizeof(uint64_t)));
  }
  return file;
}

std::optional<Watermark> WatermarkFile::load() const {
  if (!memory_ || load_word(kVersion) != kWatermarkVersion) return std::nullopt;
  return Watermark{Incarnation{load_word(kIncarnation)}, load_word(kBatchSequence)};
}

void WatermarkFile::store(const Watermark& watermark) {
  // The sequence only rises, so the old incarnation with the new sequence validates no disk.
  store_word(kBatchSequence, watermark.batch_sequence);
  store_word(kIncarnation, watermark.incarnation.value);
  store_word(kVersion, kWatermarkVersion);
}

uint64_t WatermarkFile::load_word(size_t word) const {
  return get_word(*memory_, word).load();
}

void WatermarkFile::store_word(size_t word, uint64_t value) {
  if (memory_) get_word(*memory_, word).store(value);
}

}  // namespace walwitness::journal

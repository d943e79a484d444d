#pragma once

#include <array>
#include <atomic>

#include "journal/manifest_record.h"

namespace walwitness::journal {

/// Precedes each record in a manifest file. The record is padded with zeros to a block boundary.
struct ManifestHeader {
  static constexpr uint32_t kMagic = 0x54464e4d;  // "MNFT"

  uint32_t checksum = 0;
  uint32_t magic = kMagic;
  uint32_t version = kFormatVersion;
  /// Covers the record and its padding.
  uint32_t record_checksum = 0;
  /// Random for a snapshot, and otherwise the sum of the previous record's generation and checksum.
  /// A record that replaces a damaged one thus invalidates the records that followed it.
  uint64_t generation = 0;
  /// Rises by one with each record, across snapshots.
  uint64_t sequence = 0;
  /// Includes this header and the padding.
  uint64_t total_bytes = 0;
};
static_assert(sizeof(ManifestHeader) == 40);

/// The end of the intact records of one copy.
struct ManifestPosition {
  /// The generation of the next record.
  uint64_t generation = 0;
  uint64_t sequence = 0;
  uint64_t end_offset = 0;
  friend bool operator==(const ManifestPosition&, const ManifestPosition&) = default;
};

/// Two identical files, each a snapshot followed by changes. They are written one after the other,
/// so that one is intact after a crash, and either can be lost. Methods block, and are not
/// thread-safe.
class Manifest {
 public:
  static constexpr size_t kCopyCount = 2;
  static std::string get_path(const std::string& directory, size_t copy_index);

  /// Locks the copies, and creates missing ones unless `is_read_only`.
  static Result<std::shared_ptr<Manifest>> open(FileSystem& file_system,
                                                const std::string& directory, bool is_read_only);

  /// Passes the records of the newer copy to `apply`. Fails with kUnsupportedVersion.
  Status load(const std::function<void(ManifestRecord)>& apply);

  bool is_empty() const { return positions_[0].sequence == 0 && positions_[1].sequence == 0; }
  /// Returns true if the records of that copy ended at an unreadable block.
  bool is_unreadable(size_t copy_index) const { return is_unreadable_[copy_index]; }
  /// Returns true if an unreadable copy may have records that the other one does not replace.
  bool may_hide_records() const;
  /// Fails if the device can read neither copy. Thread-safe.
  Status check_device() const;
  /// Returns the copy that is damaged or behind the other.
  std::optional<size_t> find_stale_copy() const;
  /// Returns true if no copy with the newest record still has `recorded_bytes`, so that later
  /// records may be lost.
  bool is_truncated(uint64_t recorded_bytes) const;
  /// Returns the size of the larger file.
  uint64_t get_file_bytes() const { return std::max(file_sizes_[0], file_sizes_[1]); }

  static uint64_t get_required_bytes(const ManifestRecord& record);
  bool can_append(const ManifestRecord& record) const;
  /// Requires can_append.
  Status append(ManifestRecord record);
  /// Replaces the content with `snapshot`, extending the files to `preferred_bytes` if there is
  /// space. After kNoSpace the content is unchanged.
  Status rewrite(ManifestRecord snapshot, uint64_t generation, uint64_t preferred_bytes);

  uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  size_t get_newer_copy() const { return positions_[1].sequence > positions_[0].sequence ? 1 : 0; }
  Status extend_files(uint64_t size);
  /// Sets JournalRecord::manifest_bytes.
  Status write_record(ManifestRecord& record, uint64_t generation, uint64_t offset);

  std::array<std::shared_ptr<File>, kCopyCount> files_;
  std::array<uint64_t, kCopyCount> file_sizes_{};
  std::array<ManifestPosition, kCopyCount> positions_;
  std::array<bool, kCopyCount> is_unreadable_{};
  /// The copy that check_device reads first. A bad sector can take many seconds to fail.
  std::unique_ptr<std::atomic<size_t>> checked_copy_ = std::make_unique<std::atomic<size_t>>(0);
  uint64_t written_bytes_ = 0;
};

}  // namespace walwitness::journal

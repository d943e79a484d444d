#include "journal/manifest.h"

#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/logging.h"
#include "journal/block_reader.h"

namespace walwitness::journal {
namespace {

using RecordVisitor = std::function<Status(uint64_t offset, std::string_view record)>;

ManifestPosition get_position_after(const ManifestHeader& header, uint64_t offset) {
  return {header.generation + header.checksum, header.sequence, offset + header.total_bytes};
}

/// Returns the header of the record that follows `position`, or nullopt if there is none.
Result<std::optional<ManifestHeader>> parse_header(std::string_view block,
                                                   const ManifestPosition& position,
                                                   uint64_t file_bytes) {
  if (block.size() < sizeof(ManifestHeader)) return std::nullopt;
  const auto header = load_unaligned<ManifestHeader>(block.data());
  const bool is_snapshot = position.end_offset == 0;
  if (header.magic != ManifestHeader::kMagic ||
      header.checksum != compute_header_checksum(view_as_bytes(header)) ||
      (!is_snapshot &&
       (header.generation != position.generation || header.sequence != position.sequence + 1))) {
    return std::nullopt;
  }
  if (header.version < kMinFormatVersion || header.version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the journal has format version {}; this program supports versions {} to {}",
                      header.version, kMinFormatVersion, kFormatVersion);
  }
  if (header.total_bytes == 0 || header.total_bytes % kBlockBytes != 0 ||
      header.total_bytes > std::min(file_bytes - position.end_offset, 2 * kGiB)) {
    return std::nullopt;
  }
  return header;
}

struct ScanEnd {
  ManifestPosition position;
  /// The record at `position` has an unreadable block.
  bool is_unreadable = false;
};

Result<ScanEnd> scan_records(File& file, uint64_t file_bytes, const RecordVisitor& visit) {
  ManifestPosition position;
  uint64_t record_bytes = kBlockBytes;
  BlockReader reader(file, std::min(align_up(file_bytes), kMiB));
  while (position.end_offset < file_bytes) {
    ASSIGN_OR_RETURN(const std::string_view block, reader.read(position.end_offset, kBlockBytes));
    ASSIGN_OR_RETURN(const auto header, parse_header(block, position, file_bytes));
    record_bytes = header ? header->total_bytes : kBlockBytes;
    if (!header) break;
    ASSIGN_OR_RETURN(const std::string_view content,
                     reader.read(position.end_offset, header->total_bytes));
    if (content.size() != header->total_bytes) break;
    const std::string_view record = content.substr(sizeof(ManifestHeader));
    if (compute_checksum(record) != header->record_checksum) break;
    RETURN_IF_ERROR(visit(position.end_offset, record));
    position = get_position_after(*header, position.end_offset);
  }
  return ScanEnd{
      position, reader.get_unreadable_blocks().overlaps(
                    position.end_offset, std::min(record_bytes, file_bytes - position.end_offset))};
}

}  // namespace

std::string Manifest::get_path(const std::string& directory, size_t copy_index) {
  return fmt::format("{}/manifest-{}", directory, copy_index);
}

Result<std::shared_ptr<Manifest>> Manifest::open(FileSystem& file_system,
                                                 const std::string& directory, bool is_read_only) {
  auto manifest = std::make_shared<Manifest>();
  for (size_t index = 0; index < kCopyCount; ++index) {
    const std::string path = get_path(directory, index);
    auto file = file_system.open_file(
        path, {.create = !is_read_only, .read_only = is_read_only, .direct = true, .lock = true});
    if (!file && is_read_only && file.error().code == ErrorCode::kNotFound) continue;
    if (!file && is_read_only && file.error().code == ErrorCode::kIoError) {
      log_warning("{}", file.error().message);
      manifest->is_unreadable_[index] = true;
      continue;
    }
    if (!file && file.error().code == ErrorCode::kAlreadyExists) {
      return make_error(ErrorCode::kAlreadyExists,
                        "the journal in {} is in use by another process or an unfinished write",
                        directory);
    }
    ASSIGN_OR_RETURN(manifest->files_[index], std::move(file));
    // A write that a process crash interrupted can be readable without being durable.
    if (!is_read_only) RETURN_IF_ERROR(manifest->files_[index]->sync());
    ASSIGN_OR_RETURN(manifest->file_sizes_[index], manifest->files_[index]->get_size());
  }
  if (!is_read_only) RETURN_IF_ERROR(file_system.sync_directory(directory));
  return manifest;
}

Status Manifest::load(const std::function<void(ManifestRecord)>& apply) {
  // Copy 1 is newer only after a crash or damage. Its snapshot then replaces what copy 0 gave.
  const RecordVisitor decode = [&](uint64_t offset, std::string_view input) -> Status {
    bool is_snapshot = offset == 0;
    const auto apply_part = [&](ManifestRecord part) {
      part.is_snapshot = std::exchange(is_snapshot, false);
      apply(std::move(part));
    };
    std::optional<ManifestRecord> record = decode_manifest_record(input, apply_part);
    if (!record) {
      return make_error(ErrorCode::kCorruption,
                        "the manifest record at offset={} has a valid checksum but is malformed",
                        offset);
    }
    apply_part(std::move(*record));
    return {};
  };
  const RecordVisitor skip = [](uint64_t, std::string_view) { return Status(); };
  for (size_t index = 0; index < kCopyCount; ++index) {
    if (!files_[index]) continue;
    ASSIGN_OR_RETURN(const ScanEnd end,
                     scan_records(*files_[index], file_sizes_[index], index == 0 ? decode : skip));
    positions_[index] = end.position;
    is_unreadable_[index] = end.is_unreadable;
  }
  if (get_newer_copy() == 0) return {};
  ASSIGN_OR_RETURN(const ScanEnd end, scan_records(*files_[1], file_sizes_[1], decode));
  if (end.position == positions_[1]) return {};
  return make_error(ErrorCode::kIoError, "two reads of manifest-1 ended at offsets {} and {}",
                    positions_[1].end_offset, end.position.end_offset);
}

bool Manifest::may_hide_records() const {
  if (is_unreadable_[0] == is_unreadable_[1]) return is_unreadable_[0];
  const size_t unreadable_copy = is_unreadable_[0] ? 0 : 1;
  // A crash leaves a copy at most one record behind. Otherwise the readable one is damaged too.
  const uint64_t readable_sequence = positions_[1 - unreadable_copy].sequence;
  return readable_sequence == 0 || readable_sequence + 1 < positions_[unreadable_copy].sequence;
}

Status Manifest::check_device() const {
  const size_t copy_index = *checked_copy_;
  if (check_readable(*files_[copy_index])) return {};
  *checked_copy_ = 1 - copy_index;
  return check_readable(*files_[1 - copy_index]);
}

std::optional<size_t> Manifest::find_stale_copy() const {
  if (positions_[0] == positions_[1]) return std::nullopt;
  return 1 - get_newer_copy();
}

bool Manifest::is_truncated(uint64_t recorded_bytes) const {
  return (find_stale_copy() ? file_sizes_[get_newer_copy()] : get_file_bytes()) < recorded_bytes;
}

uint64_t Manifest::get_required_bytes(const ManifestRecord& record) {
  return align_up(sizeof(ManifestHeader) + estimate_encoded_bytes(record));
}

bool Manifest::can_append(const ManifestRecord& record) const {
  return !is_empty() && !find_stale_copy() &&
         positions_[0].end_offset + get_required_bytes(record) <=
             std::min(file_sizes_[0], file_sizes_[1]);
}

Status Manifest::append(ManifestRecord record) {
  return write_record(record, positions_[0].generation, positions_[0].end_offset);
}

Status Manifest::rewrite(ManifestRecord snapshot, uint64_t generation, uint64_t preferred_bytes) {
  RETURN_IF_ERROR(extend_files(get_required_bytes(snapshot)));
  Status extension = extend_files(preferred_bytes);
  if (!extension && extension.error().code != ErrorCode::kNoSpace) return extension;
  return write_record(snapshot, generation, 0);
}

Status Manifest::extend_files(uint64_t size) {
  for (size_t index = 0; index < kCopyCount; ++index) {
    if (file_sizes_[index] >= size) continue;
    RETURN_IF_ERROR(files_[index]->allocate(size));
    RETURN_IF_ERROR(files_[index]->sync());
    file_sizes_[index] = size;
  }
  return {};
}

Status Manifest::write_record(ManifestRecord& record, uint64_t generation, uint64_t offset) {
  record.journal.manifest_bytes = std::min(file_sizes_[0], file_sizes_[1]);
  ManifestHeader header{.generation = generation,
                        .sequence = positions_[get_newer_copy()].sequence + 1};
  std::string content(sizeof header, '\0');
  content.reserve(get_required_bytes(record));
  encode_manifest_record(record, content);
  content.resize(align_up(content.size()));
  header.total_bytes = content.size();
  header.record_checksum = compute_checksum(std::string_view(content).substr(sizeof header));
  header.checksum = compute_header_checksum(view_as_bytes(header));
  content.replace(0, sizeof header, view_as_bytes(header));

  const Bytes blocks = copy_to_blocks(content);
  const size_t first_copy = find_stale_copy().value_or(0);
  for (const size_t index : {first_copy, 1 - first_copy}) {
    if (const Status status = files_[index]->write(offset, blocks.view()); !status) {
      return make_error(ErrorCode::kIoError, "cannot write the manifest: {}", status.error());
    }
    positions_[index] = get_position_after(header, offset);
    written_bytes_ += blocks.size();
  }
  return {};
}

}  // namespace walwitness::journal

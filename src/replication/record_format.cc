#include "replication/record_format.h"

#include <lz4.h>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/fill_buffer.h"

namespace walwitness {
namespace {

constexpr size_t kChecksumBytes = sizeof(RecordHeader::checksum);
constexpr size_t kMinCompressedPayloadBytes = 64;
/// A decoder frees buffers above this size after a large record.
constexpr size_t kMaxRetainedBufferBytes = kMiB;

/// Binds a checksum to a position, and makes a header of zero bytes invalid at most positions.
uint32_t mask_checksum(uint32_t checksum, Lsn begin_lsn) {
  return checksum ^ static_cast<uint32_t>(begin_lsn.value + 1);
}

Result<size_t> get_content_size(const RecordHeader& header, Lsn begin_lsn) {
  const size_t size = header.size_and_flags & RecordHeader::kSizeMask;
  if (size > kMaxRecordBytes) {
    return make_error(ErrorCode::kLimitExceeded, "record at lsn={} has size={}; the limit is {}",
                      begin_lsn, size, kMaxRecordBytes);
  }
  if (header.size_and_flags & ~(RecordHeader::kSizeMask | RecordHeader::kCompressedFlag)) {
    return make_error(ErrorCode::kUnsupportedVersion, "record at lsn={} has unknown flags in {:#x}",
                      begin_lsn, header.size_and_flags);
  }
  return size;
}

Status verify_checksum(const RecordHeader& header, uint32_t checksum, Lsn begin_lsn) {
  if (mask_checksum(checksum, begin_lsn) == header.checksum) return {};
  return make_error(ErrorCode::kCorruption,
                    "record at lsn={} has checksum={:#010x}, expected {:#010x}", begin_lsn,
                    header.checksum, mask_checksum(checksum, begin_lsn));
}

/// Completes the record whose content is in `target`, and returns its size.
size_t write_header(Lsn begin_lsn, uint32_t size_and_flags, char* target) {
  const size_t record_size = sizeof(RecordHeader) + (size_and_flags & RecordHeader::kSizeMask);
  std::memcpy(target + kChecksumBytes, &size_and_flags, sizeof size_and_flags);
  const uint32_t checksum = mask_checksum(
      compute_checksum({target + kChecksumBytes, record_size - kChecksumBytes}), begin_lsn);
  std::memcpy(target, &checksum, sizeof checksum);
  return record_size;
}

void clear_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedBufferBytes) buffer.shrink_to_fit();
}

Status decompress_content(std::string_view content, Lsn begin_lsn, std::string& payload) {
  if (content.size() > sizeof(uint32_t)) {
    const auto size = load_unaligned<uint32_t>(content.data());
    content.remove_prefix(sizeof size);
    // LZ4 expands by a factor of at most 255, so a short record cannot claim a large buffer.
    if (size <= std::min(kMaxRecordBytes, content.size() * 255)) {
      payload.resize(size);
      if (LZ4_decompress_safe(content.data(), payload.data(), static_cast<int>(content.size()),
                              static_cast<int>(size)) == static_cast<int>(size)) {
        return {};
      }
    }
  }
  return make_error(ErrorCode::kCorruption, "record at lsn={} is not valid LZ4", begin_lsn);
}

class NativeScanner final : public RecordScanner {
 public:
  explicit NativeScanner(Lsn begin_lsn) : record_lsn_(begin_lsn) {}

  Result<Lsn> scan(std::string_view data) override {
    while (!data.empty()) {
      if (header_bytes_.size() < sizeof(RecordHeader)) {
        if (!fill_buffer(header_bytes_, sizeof(RecordHeader), data)) break;
        ASSIGN_OR_RETURN(remaining_bytes_, get_content_size(get_header(), record_lsn_));
        checksum_ = compute_checksum(std::string_view(header_bytes_).substr(kChecksumBytes));
      }
      const std::string_view part = data.substr(0, remaining_bytes_);
      checksum_ = compute_checksum(part, checksum_);
      data.remove_prefix(part.size());
      remaining_bytes_ -= part.size();
      if (remaining_bytes_ > 0) break;
      RETURN_IF_ERROR(verify_checksum(get_header(), checksum_, record_lsn_));
      record_lsn_ += sizeof(RecordHeader) + (get_header().size_and_flags & RecordHeader::kSizeMask);
      header_bytes_.clear();
    }
    return record_lsn_;
  }

 private:
  RecordHeader get_header() const { return load_unaligned<RecordHeader>(header_bytes_.data()); }

  Lsn record_lsn_;
  std::string header_bytes_;
  size_t remaining_bytes_ = 0;
  uint32_t checksum_ = 0;
};

}  // namespace

size_t encode_log_record(Lsn begin_lsn, std::string_view payload, Compression compression,
                         char* target) {
  CHECK(payload.size() <= kMaxRecordBytes, "payload size={} exceeds the limit", payload.size());
  char* content = target + sizeof(RecordHeader);
  const auto payload_size = static_cast<uint32_t>(payload.size());
  int block_size = 0;
  if (compression == Compression::kLz4 && payload_size >= kMinCompressedPayloadBytes) {
    block_size = LZ4_compress_default(payload.data(), content + sizeof payload_size,
                                      static_cast<int>(payload_size),
                                      static_cast<int>(payload_size - sizeof payload_size - 1));
  }
  uint32_t size_and_flags = payload_size;
  if (block_size > 0) {
    std::memcpy(content, &payload_size, sizeof payload_size);
    size_and_flags = (sizeof payload_size + block_size) | RecordHeader::kCompressedFlag;
  } else {
    payload.copy(content, payload_size);
  }
  return write_header(begin_lsn, size_and_flags, target);
}

size_t encode_block_record(Lsn begin_lsn, BlockEncoder& block, BlockCodec codec, char* target) {
  const size_t size = block.encode(codec, target + sizeof(RecordHeader));
  return write_header(begin_lsn, size | RecordHeader::kCompressedFlag, target);
}

std::unique_ptr<RecordScanner> create_native_scanner(Lsn begin_lsn) {
  return std::make_unique<NativeScanner>(begin_lsn);
}

/// Returns the next record's header and content, or an empty view if they are incomplete.
Result<std::string_view> RecordDecoder::take_record(std::string_view& input) {
  if (std::exchange(is_partial_record_complete_, false)) clear_buffer(partial_record_);
  const bool is_header_in_input = partial_record_.empty() && input.size() >= sizeof(RecordHeader);
  if (!is_header_in_input && !fill_buffer(partial_record_, sizeof(RecordHeader), input)) {
    return std::string_view();
  }
  const auto header =
      load_unaligned<RecordHeader>(is_header_in_input ? input.data() : partial_record_.data());
  ASSIGN_OR_RETURN(const size_t content_size, get_content_size(header, next_lsn_));
  const size_t record_size = sizeof header + content_size;
  if (is_header_in_input && input.size() >= record_size) {
    const std::string_view record = input.substr(0, record_size);
    input.remove_prefix(record_size);
    return record;
  }
  is_partial_record_complete_ = fill_buffer(partial_record_, record_size, input);
  return is_partial_record_complete_ ? partial_record_ : std::string_view();
}

RecordDecoder::Record RecordDecoder::take_block_payload() {
  const Lsn position = get_payload_position(block_lsn_, block_.get_taken_count());
  const std::string_view payload = block_.take_payload();
  return {position, block_.has_payload() ? block_lsn_ : next_lsn_, payload};
}

Result<std::optional<RecordDecoder::Record>> RecordDecoder::decode_next(std::string_view& input) {
  if (block_.has_payload()) return take_block_payload();
  clear_buffer(decompressed_);
  ASSIGN_OR_RETURN(const std::string_view record, take_record(input));
  if (record.empty()) return std::nullopt;
  const auto header = load_unaligned<RecordHeader>(record.data());
  if (!is_verified_) {
    RETURN_IF_ERROR(
        verify_checksum(header, compute_checksum(record.substr(kChecksumBytes)), next_lsn_));
  }
  std::string_view payload = record.substr(sizeof header);
  const bool is_compressed = header.size_and_flags & RecordHeader::kCompressedFlag;
  if (is_compressed && is_block(payload)) {
    if (const Status status = block_.decode(payload); !status) {
      return make_error(status.error().code, "record at lsn={}: {}", next_lsn_,
                        status.error().message);
    }
    block_lsn_ = std::exchange(next_lsn_, next_lsn_ + record.size());
    return take_block_payload();
  }
  if (is_compressed) {
    RETURN_IF_ERROR(decompress_content(payload, next_lsn_, decompressed_));
    payload = decompressed_;
  }
  next_lsn_ += record.size();
  return Record{next_lsn_, next_lsn_, payload};
}

}  // namespace walwitness

#include "protocol/frame.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/fill_buffer.h"

namespace walwitness {
namespace {

/// An idle connection keeps a buffer of at most this size.
constexpr size_t kMaxIdleBufferBytes = 4 * kKiB;

uint32_t compute_frame_checksum(std::string_view prefix) {
  return compute_checksum(prefix.substr(sizeof(FrameHeader)),
                          compute_checksum(prefix.substr(0, offsetof(FrameHeader, checksum))));
}

Status validate_header(const FrameHeader& header, size_t max_body_bytes) {
  if (header.magic != FrameHeader::kMagic) {
    return make_error(
        ErrorCode::kProtocolError,
        "frame has magic={:#06x}, expected {:#06x}; the peer speaks another protocol, "
        "or only one side uses TLS",
        header.magic, FrameHeader::kMagic);
  }
  if (header.version != kWireVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "frame has version={}, expected {}",
                      header.version, kWireVersion);
  }
  if (header.body_size > max_body_bytes || header.payload_size > kMaxFramePayloadBytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "frame has body_size={} and payload_size={}; the limits are {} and {} bytes",
                      header.body_size, header.payload_size, max_body_bytes, kMaxFramePayloadBytes);
  }
  return {};
}

}  // namespace

void finish_frame(std::string& frame, MessageType type, uint32_t request_id, size_t payload_size) {
  const FrameHeader header{.type = type,
                           .request_id = request_id,
                           .body_size = static_cast<uint32_t>(frame.size() - sizeof(FrameHeader)),
                           .payload_size = static_cast<uint32_t>(payload_size)};
  std::memcpy(frame.data(), &header, sizeof header);
  const uint32_t checksum = compute_frame_checksum(frame);
  std::memcpy(frame.data() + offsetof(FrameHeader, checksum), &checksum, sizeof checksum);
}

bool FrameParser::fill_prefix(Bytes& input, size_t size) {
  std::string_view remainder = input.view();
  const bool is_filled = fill_buffer(prefix_, size, remainder);
  input.remove_prefix(input.size() - remainder.size());
  return is_filled;
}

Result<std::optional<Frame>> FrameParser::parse_next(Bytes& input) {
  if (is_prefix_verified_ &&
      payload_offset_ == load_unaligned<FrameHeader>(prefix_.data()).payload_size) {
    prefix_.clear();
    if (input.empty() && prefix_.capacity() > kMaxIdleBufferBytes) prefix_.shrink_to_fit();
    is_prefix_verified_ = false;
    payload_offset_ = 0;
  }
  if (!fill_prefix(input, sizeof(FrameHeader))) return std::nullopt;
  const auto header = load_unaligned<FrameHeader>(prefix_.data());
  if (!is_prefix_verified_) {
    RETURN_IF_ERROR(validate_header(header, max_body_bytes_));
    if (!fill_prefix(input, sizeof header + header.body_size)) return std::nullopt;
    if (const uint32_t checksum = compute_frame_checksum(prefix_); checksum != header.checksum) {
      return make_error(ErrorCode::kProtocolError, "frame has checksum={:#010x}, expected {:#010x}",
                        header.checksum, checksum);
    }
    is_prefix_verified_ = true;
  }
  Frame frame{header.type, header.request_id, std::string_view(prefix_).substr(sizeof header),
              payload_offset_};
  if (header.payload_size > 0) {
    if (input.empty()) return std::nullopt;
    frame.payload = input.slice(0, header.payload_size - payload_offset_);
    input.remove_prefix(frame.payload.size());
    payload_offset_ += frame.payload.size();
  }
  return frame;
}

}  // namespace walwitness

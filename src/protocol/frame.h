#pragma once

#include <string>

#include "base/codec.h"
#include "protocol/messages.h"
#include "walwitness/bytes.h"

namespace walwitness {

inline constexpr uint8_t kWireVersion = 1;
inline constexpr size_t kMaxFrameBodyBytes = 4 * kMiB;
inline constexpr size_t kMaxFramePayloadBytes = 4 * kMiB;

struct FrameHeader {
  static constexpr uint16_t kMagic = 0x5757;
  uint16_t magic = kMagic;
  uint8_t version = kWireVersion;
  MessageType type{};
  uint32_t request_id = 0;
  uint32_t body_size = 0;
  uint32_t payload_size = 0;
  /// CRC-32C of the preceding fields and the body. Log records carry their own checksums.
  uint32_t checksum = 0;
};
static_assert(sizeof(FrameHeader) == 20);

/// A received message. A frame's payload is never reassembled: the frame is delivered once per
/// received part, and a frame without a payload is delivered once.
struct Frame {
  MessageType type{};
  uint32_t request_id = 0;
  /// Valid until the next call to the parser.
  std::string_view body;
  /// Position of `payload` within the frame's whole payload.
  size_t payload_offset = 0;
  Bytes payload;
};

/// Replaces `output` with the header and body of a frame.
template <typename Message>
void encode_frame(std::string& output, MessageType type, uint32_t request_id,
                  const Message& message, size_t payload_size);

/// Fills in the header at the start of `frame`, which is followed by the body.
void finish_frame(std::string& frame, MessageType type, uint32_t request_id, size_t payload_size);

/// Splits a byte stream into frames. Performs no I/O.
class FrameParser {
 public:
  /// Consumes bytes from `input` up to the next frame or payload part. Returns nullopt once `input`
  /// is exhausted. An error is final.
  Result<std::optional<Frame>> parse_next(Bytes& input);
  /// Applies to later frames.
  void limit_body_size(size_t max_bytes) { max_body_bytes_ = max_bytes; }
  /// Returns the memory that an incomplete header or body holds.
  size_t get_incomplete_bytes() const {
    return is_prefix_verified_ || prefix_.empty() ? 0 : prefix_.capacity();
  }

 private:
  bool fill_prefix(Bytes& input, size_t size);

  /// The header and body of the current frame, as far as they were received.
  std::string prefix_;
  bool is_prefix_verified_ = false;
  size_t payload_offset_ = 0;
  size_t max_body_bytes_ = kMaxFrameBodyBytes;
};

template <typename Message>
void encode_frame(std::string& output, MessageType type, uint32_t request_id,
                  const Message& message, size_t payload_size) {
  output.resize(sizeof(FrameHeader));
  Encoder(output).write(message);
  finish_frame(output, type, request_id, payload_size);
}

}  // namespace walwitness

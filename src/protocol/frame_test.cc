#include "protocol/frame.h"

#include <gmock/gmock.h>

#include "base/result_testing.h"

namespace walwitness {
namespace {

/// A frame with its payload reassembled: type, request_id, body and payload.
using WholeFrame = std::tuple<MessageType, uint32_t, std::string, std::string>;

template <typename Message>
std::string build_frame(const Message& message, uint32_t request_id, std::string_view payload) {
  std::string frame;
  encode_frame(frame, Message::kType, request_id, message, payload.size());
  return frame.append(payload);
}

Result<std::vector<WholeFrame>> parse_frames(const std::string& stream,
                                             size_t part_size = SIZE_MAX) {
  FrameParser parser;
  std::vector<WholeFrame> frames;
  for (Bytes remainder(stream); !remainder.empty();) {
    Bytes input = remainder.slice(0, part_size);
    remainder.remove_prefix(input.size());
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame, parser.parse_next(input));
      if (!frame) break;
      if (frame->payload_offset == 0)
        frames.emplace_back(frame->type, frame->request_id, frame->body, "");
      std::string& payload = std::get<3>(frames.back());
      EXPECT_EQ(frame->payload_offset, payload.size());
      payload += frame->payload.view();
    }
    EXPECT_TRUE(input.empty());
  }
  return frames;
}

TEST(FrameTest, ParsesTheSameFramesForEveryPartSize) {
  const Append append{Term{1}, Lsn{2}, Lsn{3}, 4};
  const OpenWriter open{.stream = "stream"};
  const std::string stream =
      build_frame(append, 0, "payload") + build_frame(open, 7, "") + build_frame(append, 0, "");
  const std::vector<WholeFrame> expected = {{Append::kType, 0, encode_struct(append), "payload"},
                                            {OpenWriter::kType, 7, encode_struct(open), ""},
                                            {Append::kType, 0, encode_struct(append), ""}};
  for (size_t part_size = 1; part_size <= stream.size(); ++part_size) {
    EXPECT_EQ(get_value(parse_frames(stream, part_size)), expected) << part_size;
  }
}

TEST(FrameTest, DeliversNoFrameWithAFlippedBitInHeaderOrBody) {
  const std::string frame = build_frame(OpenWriter{.stream = "stream"}, 7, "");
  for (size_t bit_index = 0; bit_index < 8 * frame.size(); ++bit_index) {
    std::string damaged = frame;
    damaged[bit_index / 8] ^= 1 << bit_index % 8;
    // A larger body_size leaves the parser waiting for more input.
    const auto frames = parse_frames(damaged);
    EXPECT_TRUE(!frames || frames->empty()) << bit_index;
  }
}

TEST(FrameTest, RejectsInvalidHeaderBeforeItsBodyArrives) {
  const auto parse_header = [](const FrameHeader& header) {
    return get_error_code(parse_frames(std::string(view_as_bytes(header))));
  };
  EXPECT_EQ(parse_header({.magic = 0x4547, .body_size = 4}), ErrorCode::kProtocolError);
  EXPECT_EQ(parse_header({.version = 2, .body_size = 4}), ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(parse_header({.body_size = kMaxFrameBodyBytes + 1}), ErrorCode::kLimitExceeded);
  EXPECT_EQ(parse_header({.body_size = 4, .payload_size = kMaxFramePayloadBytes + 1}),
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(parse_header({.body_size = kMaxFrameBodyBytes, .payload_size = kMaxFramePayloadBytes}),
            std::nullopt);
}

}  // namespace
}  // namespace walwitness

#include "base/check.h"
#include "protocol/frame.h"

namespace walwitness {
namespace {

/// Returns a description of the frames and the error in `stream`.
std::string parse_stream(Bytes stream, size_t part_size) {
  FrameParser parser;
  std::string description;
  while (!stream.empty()) {
    Bytes input = stream.slice(0, part_size);
    stream.remove_prefix(input.size());
    while (true) {
      const Result<std::optional<Frame>> parsed = parser.parse_next(input);
      if (!parsed) return description + parsed.error().message;
      if (!*parsed) break;
      const Frame& frame = **parsed;
      if (frame.payload_offset == 0)
        description += fmt::format("{}:{}:", frame.request_id, frame.body);
      description += frame.payload.view();
    }
  }
  return description;
}

/// The input follows a valid frame that is made from it, since a fuzzer cannot guess a checksum.
void check_input(std::string_view input) {
  if (input.size() < 2) return;
  const size_t part_size = static_cast<uint8_t>(input[0]) + 1;
  const size_t payload_size = static_cast<uint8_t>(input[1]);
  std::string stream = std::string(sizeof(FrameHeader), '\0').append(input.substr(0, part_size));
  finish_frame(stream, MessageType::kAppend, 1, payload_size);
  const Bytes bytes(stream.append(input.substr(2)));
  CHECK(parse_stream(bytes, part_size) == parse_stream(bytes, bytes.size()),
        "part_size={} changes the frames", part_size);
}

}  // namespace
}  // namespace walwitness

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  walwitness::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

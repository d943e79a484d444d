#include <cstdint>

#include "base/check.h"
#include "client/checkpoint_format.h"

namespace walwitness {
namespace {

class SplitSnapshot final : public Snapshot {
 public:
  SplitSnapshot(std::string_view content, size_t chunk_bytes)
      : content_(content), chunk_bytes_(chunk_bytes) {}

  std::optional<std::string> read_chunk() override {
    if (content_.empty()) return std::nullopt;
    std::string chunk(content_.substr(0, chunk_bytes_));
    content_.remove_prefix(chunk.size());
    return chunk;
  }

 private:
  std::string_view content_;
  size_t chunk_bytes_;
};

/// Returns the concatenated chunks, or nullopt unless `file` is a complete checkpoint.
std::optional<std::string> parse_file(std::string_view file, size_t part_bytes) {
  std::string content;
  CheckpointParser parser({.on_header = [](const CheckpointHeader&) { return Status(); },
                           .on_chunk =
                               [&](std::string_view chunk) {
                                 content += chunk;
                                 return Status();
                               }});
  for (size_t offset = 0; offset < file.size(); offset += part_bytes) {
    if (!parser.parse(file.substr(offset, part_bytes))) return std::nullopt;
  }
  return parser.is_complete() ? std::optional(content) : std::nullopt;
}

}  // namespace
}  // namespace walwitness

/// Random input rarely passes a checksum, so the input is also encoded, damaged and used as a tail.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  if (size < 4) return 0;
  const size_t part_bytes = data[0] + 1;
  const std::string_view input(reinterpret_cast<const char*>(data) + 4, size - 4);
  CHECK(parse_file(input, part_bytes) == parse_file(input, size),
        "the result depends on the split");

  CheckpointEncoder encoder({"stream", SystemId{1}, {{Term{1}, Lsn{}}}, Lsn{size}},
                            std::make_unique<SplitSnapshot>(input, data[1] + 1));
  std::string file;
  while (!encoder.is_complete()) file += encoder.encode_part(part_bytes);
  CHECK(parse_file(file, part_bytes) == input, "the content did not survive encoding");

  const size_t offset = (data[2] << 8 | data[3]) % file.size();
  const auto spliced = parse_file(file.substr(0, offset).append(input), part_bytes);
  CHECK(!spliced || spliced->size() <= 2 * input.size(), "the parser invented content");
  file[offset] = static_cast<char>(file[offset] ^ (1 << data[1] % 8));
  CHECK(!parse_file(file, part_bytes), "a flipped bit at offset={} was not detected", offset);
  return 0;
}

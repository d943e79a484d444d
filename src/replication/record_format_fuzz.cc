#include "base/check.h"
#include "replication/record_format.h"

namespace walwitness {
namespace {

/// Returns the concatenated payloads before the first error.
std::string decode_log(std::string_view log, size_t part_size, bool is_verified) {
  RecordDecoder decoder(Lsn{}, is_verified);
  std::string payloads;
  while (!log.empty()) {
    std::string_view input = log.substr(0, part_size);
    log.remove_prefix(input.size());
    auto record = decoder.decode_next(input);
    for (; record && *record; record = decoder.decode_next(input)) payloads += (*record)->payload;
    if (!record) break;
  }
  return payloads;
}

void check_input(std::string_view input) {
  if (input.empty()) return;
  const size_t part_size = static_cast<uint8_t>(input.front()) + 1;
  // Without checksums, arbitrary bytes reach the decompressor.
  CHECK(decode_log(input, part_size, true) == decode_log(input, input.size(), true),
        "part_size={} changes the records", part_size);
  std::ignore = create_native_scanner(Lsn{})->scan(input);

  std::string log(get_max_record_size(input.size()), '\0');
  log.resize(encode_log_record(Lsn{}, input, Compression::kLz4, log.data()));
  CHECK(decode_log(log, part_size, false) == input, "the payload changes in a round trip");
  CHECK(create_native_scanner(Lsn{})->scan(log).value_or(Lsn{}) == Lsn{log.size()},
        "the scanner rejects a valid record");
}

}  // namespace
}  // namespace walwitness

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  walwitness::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "tools/checker/checker.h"
#include "tools/checker/history_file.h"

/// Decodes the input as it is, then as the body of a file with a valid header.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  const std::string_view body(reinterpret_cast<const char*>(data), size);
  std::ignore = checker::decode_history(body);
  std::string content = checker::encode_history({}).substr(0, 12);
  content += view_as_bytes(compute_checksum(body));
  content += body;
  if (const auto history = checker::decode_history(content)) {
    CHECK(checker::encode_history(*history) == content, "encoding differs from the input");
    checker::check_history(*history);
  }
  return 0;
}

#include <string>
#include <vector>

#include "base/check.h"
#include "base/record_delta.h"

using namespace walwitness;

/// The first two bytes are the LSN.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  const uint64_t begin_lsn = data[0] * 256U + data[1];
  const std::string_view log(reinterpret_cast<const char*>(data) + 2, size - 2);
  std::vector<char> buffer(log.size());
  std::vector<char> restored(log.size());
  decode_record_deltas(begin_lsn, encode_record_deltas(begin_lsn, log, buffer.data()),
                       restored.data());
  CHECK(std::string_view(restored.data(), restored.size()) == log,
        "size={} bytes at begin_lsn={} were not restored", log.size(), begin_lsn);
  return 0;
}

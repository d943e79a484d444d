#include <zstd.h>

#include "base/check.h"
#include "io/base64.h"
#include "registry/event_log.h"

namespace walwitness {
namespace {

void check_frame(std::string_view frame) {
  const Result<EventLog> log = decode_event_log(encode_record(HistoryRecord{encode_base64(frame)}));
  if (!log) return;
  CHECK(log->size() <= kMaxEventCount, "event_count={} exceeds the limit", log->size());
  const Result<EventLog> copy = decode_event_log(encode_event_log(*log));
  CHECK(copy && *copy == *log, "{} events change in a round trip", log->size());
}

}  // namespace
}  // namespace walwitness

/// The input is tried as the value, as its frame, and as the content of that frame.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  std::ignore = decode_event_log(input);
  check_frame(input);
  std::string frame(ZSTD_compressBound(size), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), data, size, 1));
  check_frame(frame);
  return 0;
}

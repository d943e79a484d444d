#include <cstdint>
#include <string>
#include <tuple>

#include "postgres/process_sample.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  std::ignore = walwitness::postgres::parse_process_sample(text.c_str());
  return 0;
}

#include "tools/bench/workload.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness::bench;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  std::ignore = parse_size_mixture(text);
  if (const auto workload = parse_workload(text, "input")) list_streams(*workload);
  return 0;
}

#include "tools/bench/fault_log.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness::bench;
  const auto faults = parse_fault_log({reinterpret_cast<const char*>(data), size}, "fuzz");
  if (faults) std::ignore = FaultLogAnalysis(*faults).build_report();
  return 0;
}

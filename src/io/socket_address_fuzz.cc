#include "base/check.h"
#include "io/socket_address.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  if (const auto address = walwitness::parse_address(input)) {
    CHECK(!address->host.empty() && input.find(address->host) <= 1, "host is not a part of '{}'",
          input);
  }
  return 0;
}

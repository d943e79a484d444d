#include "base/check.h"
#include "metrics/http_server.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto path = walwitness::parse_request_path({reinterpret_cast<const char*>(data), size});
  if (!path) return 0;
  CHECK(path->find_first_of(" ?\n") == std::string_view::npos, "path '{}' has a separator", *path);
  return 0;
}

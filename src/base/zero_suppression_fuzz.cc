#include <string>
#include <vector>

#include "base/check.h"
#include "base/zero_suppression.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  std::vector<char> encoded(get_bitmap_bytes(size) + size);
  const size_t encoded_bytes = suppress_zeros(input, encoded.data());
  std::vector<char> plain(size);
  CHECK(restore_zeros({encoded.data(), encoded_bytes}, plain) &&
            std::string_view(plain.data(), size) == input,
        "size={} does not survive a round trip", size);
  for (const size_t plain_bytes : {size, 2 * size + 1, 8 * size}) {
    std::vector<char> output(plain_bytes);
    std::ignore = restore_zeros(input, output);
  }
  return 0;
}

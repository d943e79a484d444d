#include "base/zero_suppression.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace walwitness {
namespace {

using namespace std::string_literals;

std::string encode_bytes(std::string_view plain) {
  const size_t max_bytes = get_bitmap_bytes(plain.size()) + plain.size();
  const std::string guard(32, '#');
  std::string encoded = std::string(max_bytes, '?') + guard;
  const size_t size = suppress_zeros(plain, encoded.data());
  EXPECT_EQ(encoded.substr(max_bytes), guard);
  return encoded.substr(0, size);
}

TEST(ZeroSuppressionTest, EncodesABitmapAndTheNonzeroBytes) {
  EXPECT_EQ(encode_bytes("x\0\0y\0\0\0\0\0z"s), "\x09\x02xyz"s);
  EXPECT_EQ(encode_bytes("x\0\0y\0\0\0\0\0z\0\0\0\0\0w\0v"s), "\x09\x82\x02xyzwv"s);
}

TEST(ZeroSuppressionTest, RestoresEverySizeAndDensityAndRejectsATruncatedEncoding) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (size_t size = 0; size < 400; ++size) {
    for (const unsigned zero_percent : {0, 10, 50, 90, 100}) {
      SCOPED_TRACE(testing::Message() << "size=" << size << " zero_percent=" << zero_percent);
      std::string plain(size, '\0');
      for (char& byte : plain) {
        if (random() % 100 >= zero_percent) byte = static_cast<char>(1 + random() % 255);
      }
      const std::string encoded = encode_bytes(plain);
      ASSERT_EQ(encoded.size(), get_bitmap_bytes(size) + size - std::ranges::count(plain, '\0'));
      for (const std::string& input : {encoded, encoded + "trailing bytes"}) {
        std::string restored(size + 8, '#');
        ASSERT_TRUE(restore_zeros(input, {restored.data(), size}));
        ASSERT_EQ(restored, plain + "########");
      }
      if (size > 0) {
        ASSERT_FALSE(restore_zeros(encoded.substr(0, encoded.size() - 1), plain));
      }
    }
  }
}

}  // namespace
}  // namespace walwitness

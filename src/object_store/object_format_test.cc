#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/checksum.h"
#include "base/codec.h"
#include "object_store/object_codec.h"
#include "object_store/store_marker.h"
#include "object_store/store_testing.h"

namespace walwitness {
namespace {

ObjectId create_id(uint64_t log_bytes) {
  return {0xc1, "orders", SystemId{0x5d}, Term{3}, Lsn{0x1000000}, Lsn{0x1000000 + log_bytes}};
}

std::string encode_log(const std::vector<Bytes>& log) {
  const ObjectId id = create_id(join_parts(log).size());
  return join_parts(encode_object(id, create_blocks(id.begin_lsn, log)));
}

TEST(ObjectKeyTest, AcceptsOnlyKeysThatStayBelowThePrefix) {
  EXPECT_TRUE(validate_object_key("cluster"));
  EXPECT_TRUE(validate_object_key(format_object_key(create_id(1))));
  for (const char* key : {"", "/a", "a/", "a//b", "../a", "a/../b", "a/.b", "a b", "a?b", "a%2f"}) {
    EXPECT_EQ(get_error_code(validate_object_key(key)), ErrorCode::kInvalidArgument) << key;
  }
  EXPECT_FALSE(validate_object_key(std::string(kMaxObjectKeyBytes + 1, 'a')));
}

TEST(ObjectKeyTest, ParsesOnlyCanonicalKeys) {
  const std::string key =
      "v1/00000000000000c1/orders/000000000000005d/0000000000000003/"
      "0000000001000000-0000000002000000";
  EXPECT_EQ(format_object_key(create_id(kObjectGridBytes)), key);
  EXPECT_EQ(parse_object_key(key), create_id(kObjectGridBytes));
  for (const std::string& other : {key + "0", key + "/", key.substr(1), "v2" + key.substr(2),
                                   format_object_key(create_id(0)), std::string("cluster")}) {
    EXPECT_EQ(parse_object_key(other), std::nullopt) << other;
  }
}

TEST(ObjectKeyTest, CutsARunAtTheGrid) {
  const ObjectRange run{Lsn{150}, Lsn{420}};
  EXPECT_EQ(get_object_range(run, Lsn{199}, 100), (ObjectRange{Lsn{150}, Lsn{200}}));
  EXPECT_EQ(get_object_range(run, Lsn{200}, 100), (ObjectRange{Lsn{200}, Lsn{300}}));
  EXPECT_EQ(get_object_range(run, Lsn{419}, 100), (ObjectRange{Lsn{400}, Lsn{420}}));
  EXPECT_EQ(get_object_range({Lsn{0}, kMaxLsn}, Lsn{UINT64_MAX - 1}).end_lsn, kMaxLsn);
}

TEST(ObjectCodecTest, ReturnsTheLogForAnyDivisionIntoParts) {
  std::mt19937 random(1);
  for (int round = 0; round < 24; ++round) {
    std::vector<Bytes> log(1 + random() % 8);
    for (Bytes& part : log) {
      std::string text(1 + random() % (1U << (random() % 22)), 'a');
      if (random() % 2 == 0) std::ranges::generate(text, std::ref(random));
      part = Bytes(std::move(text));
    }
    const std::string expected = join_parts(log);
    const Bytes object(encode_log(log));
    EXPECT_TRUE(object.view() == encode_log({Bytes(expected)}));
    EXPECT_TRUE(join_parts(get_value(read_object_log(create_id(expected.size()), object))) ==
                expected);
  }
}

TEST(ObjectCodecTest, CompressesZerosAndRepetitionsAndStoresOtherLogUnchanged) {
  std::mt19937 random(1);
  std::string noise(4096, '\0');
  std::ranges::generate(noise, [&] { return static_cast<char>(1 + random() % 255); });
  std::string sparse_noise = noise;
  for (char& byte : sparse_noise) byte = random() % 4 == 0 ? byte : '\0';
  const auto get_stored_log = [](const std::string& log) {
    return create_blocks(Lsn{}, std::array{Bytes(log)}).at(0).stored;
  };

  EXPECT_EQ(get_stored_log(noise).view(), noise);
  EXPECT_EQ(get_stored_log("d").view(), "d");
  EXPECT_LT(get_stored_log(sparse_noise).size(), noise.size() * 2 / 5);
  EXPECT_LT(get_stored_log(noise + noise + noise).size(), noise.size() * 5 / 4);
}

TEST(ObjectCodecTest, ReadsTheCompressedBlockOfTheManual) {
  const std::string log = std::string(14, '\0') + "42";
  const ObjectBlock block = create_blocks(Lsn{24}, std::array{Bytes(log)}).at(0);
  EXPECT_EQ(block.stored.view(), std::string_view("\x01\x40\x00\xc0\x34\x32", 6));
  EXPECT_EQ(get_value(read_block(block)).view(), log);
}

TEST(ObjectCodecTest, ReturnsNoWrongLogAfterABitFlipOrTruncation) {
  for (const std::string& log : {std::string("debit"), std::string(200, 'a') + "debit"}) {
    const std::string object = encode_log({Bytes(log)});
    const auto read_log = [&](std::string text) {
      return read_object_log(create_id(log.size()), Bytes(std::move(text)));
    };
    for (size_t bit_index = 0; bit_index < object.size() * 8; ++bit_index) {
      std::string damaged = object;
      damaged[bit_index / 8] = static_cast<char>(damaged[bit_index / 8] ^ (1 << bit_index % 8));
      // Different LZ4 blocks can hold the same log.
      const auto result = read_log(damaged);
      EXPECT_TRUE(result ? join_parts(*result) == log
                         : result.error().code == ErrorCode::kCorruption);
      EXPECT_EQ(get_error_code(read_log(object.substr(0, bit_index / 8))), ErrorCode::kCorruption);
    }
    EXPECT_EQ(get_error_code(read_log(object + "x")), ErrorCode::kCorruption);
  }
}

TEST(ObjectCodecTest, RefusesAnotherKeyOrVersion) {
  std::string object = encode_log({Bytes("debit")});
  ObjectId id = create_id(5);
  id.term = Term{4};
  EXPECT_EQ(get_error_code(decode_object(id, Bytes(object))), ErrorCode::kCorruption);

  object[4] = 2;
  object.replace(64, 4, view_as_bytes(compute_checksum(object.substr(0, 64))));
  EXPECT_EQ(get_error_code(decode_object(create_id(5), Bytes(object))),
            ErrorCode::kUnsupportedVersion);
}

TEST(StoreMarkerTest, AcceptsCrlfAndBomButNoChangedDigit) {
  const StoreMarker marker{0xc1, 0x57};
  std::string text = encode_store_marker(marker);
  EXPECT_EQ(get_value(decode_store_marker(text)), marker);
  text.insert(text.find('\n'), "\r");
  EXPECT_EQ(get_value(decode_store_marker("\xef\xbb\xbf" + text)), marker);
  text[text.find("57")] = '6';
  EXPECT_EQ(get_error_code(decode_store_marker(text)), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(decode_store_marker("")), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace walwitness

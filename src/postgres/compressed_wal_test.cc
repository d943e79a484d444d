#include "postgres/compressed_wal.h"

#include <gtest/gtest.h>

#include <array>
#include <memory>

#include "postgres/wire.h"

namespace walwitness::postgres {
namespace {

class CompressedWalTest : public testing::Test {
 protected:
  static std::string compress_wal(const std::string& wal) {
    std::string frame(ZSTD_compressBound(wal.size()), '\0');
    frame.resize(ZSTD_compress(frame.data(), frame.size(), wal.data(), wal.size(), 1));
    return frame;
  }
  /// Returns the XLogData, or the error.
  std::string decompress_body(const std::string& body) {
    const DecompressionResult result = decompress_wal_data(*context_, body, *output_);
    return result.error ? result.error : std::string(output_->data(), result.body_bytes);
  }

  const std::string fields_ = "start___end_____time____";
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(),
                                                                      ZSTD_freeDCtx};
  const std::unique_ptr<std::array<char, kMaxDecompressedBodyBytes>> output_ =
      std::make_unique<std::array<char, kMaxDecompressedBodyBytes>>();
};

TEST_F(CompressedWalTest, KeepsTheHeaderAndRestoresTheWalUpToTheLimit) {
  for (const size_t size : {size_t{1}, size_t{8192}, kMaxCompressedWalBytes}) {
    const std::string wal(size, 'x');
    EXPECT_TRUE(decompress_body("z" + fields_ + compress_wal(wal)) == "w" + fields_ + wal) << size;
  }
}

TEST_F(CompressedWalTest, RefusesWalAboveTheLimit) {
  const std::string frame = compress_wal(std::string(kMaxCompressedWalBytes + 1, 'x'));
  EXPECT_EQ(decompress_body("z" + fields_ + frame), "Destination buffer is too small");
}

TEST_F(CompressedWalTest, RefusesAMissingTruncatedOrForeignFrame) {
  const std::string frame = compress_wal(std::string(8192, 'x'));
  EXPECT_EQ(decompress_body("z"), "The message has no zstd frame");
  EXPECT_EQ(decompress_body("z" + fields_), "The message has no zstd frame");
  EXPECT_EQ(decompress_body("z" + fields_ + frame.substr(0, frame.size() - 1)),
            "Src size is incorrect");
  EXPECT_EQ(decompress_body("z" + fields_ + "this is not a zstd frame"),
            "Unknown frame descriptor");
}

TEST(StoredWalDataTest, AcceptsOnlyTheExactLengthAndASizeWithinTheLimit) {
  const std::string digest(kWalDigestBytes, 'd');
  const auto encode_body = [&](uint32_t size) {
    FieldWriter writer;
    writer.write_bytes("p").write_integer(uint64_t{0x1'80000010}).write_bytes("end_____time____");
    return writer.write_integer(size).write_bytes(digest).take_output();
  };
  const std::string body = encode_body(kMaxCompressedWalBytes);
  const StoredWalData stored = parse_stored_wal_data(body);
  EXPECT_EQ(stored.begin_lsn, 0x1'80000010);
  EXPECT_EQ(stored.size, kMaxCompressedWalBytes);
  EXPECT_EQ(stored.digest, digest);
  for (const std::string& invalid :
       {body + "x", body.substr(1), encode_body(0), encode_body(kMaxCompressedWalBytes + 1)}) {
    EXPECT_EQ(parse_stored_wal_data(invalid).size, 0);
  }
}

}  // namespace
}  // namespace walwitness::postgres

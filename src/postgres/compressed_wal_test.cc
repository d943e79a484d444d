#include "postgres/compressed_wal.h"

#include <gtest/gtest.h>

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
    const auto [size, error] =
        decompressor_->decompress_body(body, *frame_context_, *stream_context_);
    return error ? error : std::string(decompressor_->get_output(), size);
  }

  const std::string fields_ = "start___end_____time____";
  const std::shared_ptr<ZSTD_DCtx> frame_context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  const std::shared_ptr<ZSTD_DCtx> stream_context_{WalDecompressor::create_stream_context(),
                                                   ZSTD_freeDCtx};
  const std::unique_ptr<WalDecompressor> decompressor_ = std::make_unique<WalDecompressor>();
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
  EXPECT_EQ(decompress_body("z"), "The message has no content");
  EXPECT_EQ(decompress_body("z" + fields_), "The message has no content");
  EXPECT_EQ(decompress_body("z" + fields_ + frame.substr(0, frame.size() - 1)),
            "Src size is incorrect");
  EXPECT_EQ(decompress_body("z" + fields_ + "this is not a zstd frame"),
            "Unknown frame descriptor");
}

TEST_F(CompressedWalTest, RestoresTheDocumentedLz4Message) {
  using namespace std::string_literals;
  EXPECT_EQ(decompress_body("l" + fields_ + "\0\0\0\x09\x50\x05\x01xyz"s),
            "w" + fields_ + "x\0y\0\0\0\0\0z"s);
}

TEST_F(CompressedWalTest, RefusesAnInvalidLz4Message) {
  const auto decompress_lz4 = [&](uint32_t wal_bytes, std::string_view block) {
    return decompress_body("l" + fields_ +
                           FieldWriter().write_integer(wal_bytes).write_bytes(block).take_output());
  };
  EXPECT_EQ(decompress_lz4(1, "\x20\x01x"), "w" + fields_ + "x");
  EXPECT_EQ(decompress_lz4(1, ""), "The message has no LZ4 block");
  EXPECT_EQ(decompress_lz4(1, "\x30\x01x"), "The LZ4 block is invalid");
  EXPECT_EQ(decompress_lz4(2, "\x20\x03x"), "The LZ4 block holds less WAL than the message states");
  EXPECT_EQ(decompress_lz4(kMaxCompressedWalBytes + 1, "\x20\x01x"),
            "The WAL exceeds the limit of a message");
}

TEST_F(CompressedWalTest, RefusesAStreamThatEndsOrHasALargeWindow) {
  EXPECT_EQ(decompress_body("s" + fields_ + compress_wal("x")),
            "The connection's zstd frame has ended");
  EXPECT_EQ(
      decompress_body("s" + fields_ + compress_wal(std::string(2 * kMaxCompressedWalBytes, 'x'))),
      "Frame requires too much memory for decoding");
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

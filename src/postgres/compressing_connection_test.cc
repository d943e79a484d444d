#include "postgres/compressing_connection.h"

#include <gtest/gtest.h>

#include <random>

#include "postgres/compressed_wal.h"
#include "postgres/wal_compressor.h"
#include "postgres/wire.h"
#include "tests/environment/world.h"

namespace walwitness::postgres {
namespace {

using namespace std::chrono_literals;

std::string make_wal(size_t size, uint32_t seed, int alphabet_size = 4) {
  std::mt19937 random(seed);
  std::string wal(size, '\0');
  for (char& byte : wal) byte = static_cast<char>(random() % alphabet_size);
  return wal;
}

std::string encode_wal_message(const std::string& wal) {
  return encode_message('d', "wstart___end_____time____" + wal);
}

class CompressingConnectionTest : public testing::Test {
 protected:
  CompressingConnectionTest() {
    listener_ = *loop_.get_network().listen("host:1", [this](std::unique_ptr<Connection> client) {
      client_ = std::move(client);
      client_->set_handlers({.on_data = [this](const Bytes& data) { received_ += data.view(); },
                             .on_closed = [](const Error&) {}});
    });
    server_ = compress_connection(loop_, loop_.get_network().connect("host:1"), sent_bytes_);
    server_->set_handlers({.on_data = [](const Bytes&) {}, .on_closed = [](const Error&) {}});
  }

  /// Returns what the client has received, with each message decompressed.
  std::string receive_messages() {
    world_.run_for(10s);
    const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                       ZSTD_freeDCtx);
    const auto output = std::make_unique<std::array<char, kMaxDecompressedBodyBytes>>();
    std::string messages;
    for (FieldReader reader(received_); reader.is_valid() && !reader.is_complete();) {
      const auto type = static_cast<char>(reader.read_integer<uint8_t>());
      std::string_view body = reader.read_bytes(reader.read_integer<uint32_t>() - 4);
      if (type == 'd' && body.starts_with(kCompressedWalDataType)) {
        body = {output->data(), decompress_wal_data(*context, body, *output).body_bytes};
      }
      messages += encode_message(type, body);
    }
    return messages;
  }

  simulation::World world_;
  EventLoop& loop_ = world_.add_machine("host").start_process().get_loop();
  const SentByteCount sent_bytes_ = std::make_shared<std::atomic<uint64_t>>();
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> server_;
  std::unique_ptr<Connection> client_;
  std::string received_;
};

TEST_F(CompressingConnectionTest, RestoresEveryMessageHoweverTheOutputIsCut) {
  std::mt19937 random(1);
  std::string expected;
  for (uint32_t index = 0; index < 200; ++index) {
    expected += encode_wal_message(make_wal(random() % (index % 2 == 0 ? 8 : 10'000), index));
    expected += encode_message("dcD"[index % 3], std::string(random() % 40, "kw"[index % 3 / 2]));
  }
  for (std::string_view rest = expected; !rest.empty();) {
    const std::string_view part = rest.substr(0, 1 + random() % (random() % 4 == 0 ? 5000 : 9));
    server_->send_copy(part);
    rest.remove_prefix(part.size());
  }
  EXPECT_TRUE(receive_messages() == expected);
  EXPECT_LT(received_.size(), expected.size() / 2);
}

TEST_F(CompressingConnectionTest, SendsIncompressibleWalUnchangedAndCountsBothKinds) {
  const std::string incompressible = encode_wal_message(make_wal(5000, 1, /*alphabet_size=*/256));
  const std::string expected = incompressible + encode_wal_message(make_wal(5000, 2));
  server_->send_copy(expected);
  EXPECT_TRUE(receive_messages() == expected);
  EXPECT_TRUE(received_.starts_with(incompressible));
  EXPECT_EQ(*sent_bytes_, received_.size());
}

TEST_F(CompressingConnectionTest, CompressesEqualWalOnceAndNeverConfusesOtherWal) {
  WalCompressor compressor;
  std::string wal = make_wal(5000, 1);
  const Bytes frame = compressor.compress_wal(loop_, std::array{Bytes(wal)});
  const std::array parts{Bytes(wal.substr(0, 7)), Bytes(wal.substr(7))};
  ASSERT_FALSE(frame.empty());
  EXPECT_EQ(static_cast<const void*>(compressor.compress_wal(loop_, parts).data()), frame.data());
  wal.back() ^= 1;
  EXPECT_NE(compressor.compress_wal(loop_, std::array{Bytes(wal)}).view(), frame.view());
}

TEST_F(CompressingConnectionTest, LimitsTheCompressionInOneIteration) {
  constexpr size_t kSize = WalCompressor::kMaxBytesPerIteration / 4;
  WalCompressor compressor;
  const auto is_compressed = [&](uint32_t seed) {
    return !compressor.compress_wal(loop_, std::array{Bytes(make_wal(kSize, seed))}).empty();
  };
  for (uint32_t seed = 0; seed < 4; ++seed) EXPECT_TRUE(is_compressed(seed));
  EXPECT_FALSE(is_compressed(4));
  EXPECT_TRUE(is_compressed(3));
  world_.run_for(1ms);
  EXPECT_TRUE(is_compressed(4));
}

}  // namespace
}  // namespace walwitness::postgres

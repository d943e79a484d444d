#include "postgres/compressing_connection.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "postgres/compressed_wal.h"
#include "postgres/copy_messages.h"
#include "postgres/wal_compressor.h"
#include "postgres/wal_testing.h"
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
    server_ = compress_connection(compressor_, loop_.get_network().connect("host:1"), sent_bytes_);
    server_->set_handlers({.on_data = [](const Bytes&) {}, .on_closed = [](const Error&) {}});
  }

  /// Returns what the client has received, with each message decompressed.
  std::string receive_messages() {
    world_.run_for(10s);
    const std::shared_ptr<ZSTD_DCtx> frame_context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    const std::shared_ptr<ZSTD_DCtx> stream_context(WalDecompressor::create_stream_context(),
                                                    ZSTD_freeDCtx);
    const auto decompressor = std::make_unique<WalDecompressor>();
    std::string messages;
    for (FieldReader reader(received_); reader.is_valid() && !reader.is_complete();) {
      const auto type = static_cast<char>(reader.read_integer<uint8_t>());
      std::string_view body = reader.read_bytes(reader.read_integer<uint32_t>() - 4);
      if (type == 'd' && is_compressed_wal_data(body)) {
        ++message_counts_[body[0]];
        body = {decompressor->get_output(),
                decompressor->decompress_body(body, *frame_context, *stream_context).size};
      }
      messages += encode_message(type, body);
    }
    return messages;
  }

  simulation::World world_;
  EventLoop& loop_ = world_.add_machine("host").start_process().get_loop();
  const std::shared_ptr<WalCompressor> compressor_ = std::make_shared<WalCompressor>(loop_);
  const SentByteCount sent_bytes_ = std::make_shared<std::atomic<uint64_t>>();
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> server_;
  std::unique_ptr<Connection> client_;
  std::string received_;
  /// By the type of a compressed message.
  std::map<char, int> message_counts_;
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
  ZstdContext stream(nullptr, ZSTD_freeCCtx);
  const auto compress_wal = [&](const std::vector<Bytes>& parts) {
    return compressor_->compress_wal(Lsn{}, parts, stream).content;
  };
  std::string wal = make_wal(5000, 1);
  const Bytes frame = compress_wal({Bytes(wal)});
  ASSERT_FALSE(frame.empty());
  EXPECT_EQ(static_cast<const void*>(
                compress_wal({Bytes(wal.substr(0, 7)), Bytes(wal.substr(7))}).data()),
            frame.data());
  wal.back() ^= 1;
  EXPECT_NE(compress_wal({Bytes(wal)}).view(), frame.view());
}

TEST_F(CompressingConnectionTest, CompressesASmallMessageWithTheEarlierOnesAsHistory) {
  const std::string message = encode_wal_message(make_wal(1000, 1, /*alphabet_size=*/256));
  std::string expected;
  for (int index = 0; index < 100; ++index) expected += message;
  server_->send_copy(expected);
  EXPECT_TRUE(receive_messages() == expected);
  EXPECT_EQ(message_counts_[kZstdStreamWalDataType], 100);
  EXPECT_LT(received_.size(), expected.size() / 10);
}

TEST_F(CompressingConnectionTest, ChangesToLz4DuringABurstAndBackAfterIt) {
  std::string expected;
  const auto send_wal = [&](size_t size, uint32_t seed) {
    const std::string message = encode_wal_message(make_wal(size, seed, /*alphabet_size=*/2));
    server_->send_copy(message);
    expected += message;
  };
  send_wal(1000, 0);
  for (uint32_t seed = 1; seed <= 12; ++seed) send_wal(128 * kKiB + seed, seed);
  send_wal(1001, 13);
  world_.run_for(1s);
  send_wal(1002, 14);
  EXPECT_TRUE(receive_messages() == expected);
  const std::map<char, int> expected_counts = {
      {kZstdStreamWalDataType, 2}, {kZstdWalDataType, 8}, {kLz4WalDataType, 5}};
  EXPECT_EQ(message_counts_, expected_counts);
  EXPECT_LT(received_.size(), expected.size() / 4);
}

TEST_F(CompressingConnectionTest, FiltersSmallRecordsByTheMessagesPositionInsteadOfUsingZstd) {
  WalBuilder builder;
  while (builder.get_log().size() < 50'000) builder.add_record(24);
  // The same WAL at another position has other page boundaries, and so another encoding.
  std::string expected;
  for (const Lsn begin_lsn : {WalBuilder::kBeginLsn, WalBuilder::kBeginLsn + 4096}) {
    expected += encode_message(
        'd', encode_wal_header(begin_lsn, begin_lsn) + std::string(builder.get_log()));
  }
  server_->send_copy(expected);
  EXPECT_TRUE(receive_messages() == expected);
  EXPECT_GE(message_counts_[kLz4WalDataType], 1);
}

}  // namespace
}  // namespace walwitness::postgres

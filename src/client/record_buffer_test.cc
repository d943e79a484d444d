#include "client/record_buffer.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "tests/environment/random.h"

namespace walwitness {
namespace {

using PositionedPayloads = std::vector<std::pair<Lsn, std::string>>;

class RecordBufferTest : public testing::TestWithParam<Compression> {
 protected:
  static constexpr Lsn kStartLsn{1000};

  void append_record(const std::string& payload, bool may_join_block = true) {
    appended_.emplace_back(buffer_.append_record(payload, GetParam(), may_join_block), payload);
  }

  std::string get_log() {
    buffer_.close_block();
    std::string log;
    while (kStartLsn + log.size() < buffer_.get_end_lsn()) {
      log += buffer_.get_queue().get_slice(kStartLsn + log.size(), SIZE_MAX).view();
    }
    return log;
  }

  /// Also checks that a record commits exactly with its block.
  static Result<PositionedPayloads> decode_log(std::string_view log, size_t part_size) {
    RecordDecoder decoder(kStartLsn, /*is_verified=*/true);
    PositionedPayloads payloads;
    for (Lsn end_lsn = kStartLsn; !log.empty();) {
      std::string_view input = log.substr(0, part_size);
      log.remove_prefix(input.size());
      auto record = decoder.decode_next(input);
      for (; record && *record; record = decoder.decode_next(input)) {
        EXPECT_GT((*record)->position, payloads.empty() ? end_lsn : payloads.back().first);
        EXPECT_GT((*record)->position, end_lsn);
        if ((*record)->end_lsn > end_lsn) {
          EXPECT_LE((*record)->position, end_lsn = (*record)->end_lsn);
        }
        payloads.emplace_back((*record)->position, (*record)->payload);
      }
      RETURN_IF_ERROR(record);
    }
    return payloads;
  }

  simulation::Random random_{1};
  RecordBuffer buffer_{kStartLsn};
  PositionedPayloads appended_;
};

TEST_P(RecordBufferTest, DecoderReturnsThePositionsThatAppendReturned) {
  for (int index = 0; index < 40000; ++index) append_record("");
  for (int index = 0; index < 2000; ++index) {
    const size_t size = random_.draw_below(random_.draw_bool(0.005) ? 2 * kMaxBlockBytes : 3000);
    append_record(random_.draw_bool(0.1) ? random_.draw_bytes(size) : std::string(size, 'a'),
                  random_.draw_bool(0.9));
    if (random_.draw_bool(0.2)) buffer_.close_block();
  }
  const std::string log = get_log();
  EXPECT_EQ(get_value(create_native_scanner(kStartLsn)->scan(log)), buffer_.get_end_lsn());
  for (const size_t part_size : {size_t{7}, log.size()}) {
    EXPECT_TRUE(get_value(decode_log(log, part_size)) == appended_);
  }
}

TEST_P(RecordBufferTest, CompressesAcrossRecords) {
  const std::string payload = random_.draw_bytes(1000);
  for (int index = 0; index < 10; ++index) append_record(payload);
  EXPECT_LT(get_log().size(), 1500);
}

TEST_P(RecordBufferTest, RarelyTriesIncompressibleLogAndNoticesAChange) {
  size_t block_count = 0;
  for (int index = 0; index < 20000; ++index) {
    append_record(random_.draw_bytes(1000));
    block_count += buffer_.has_open_block();
    buffer_.close_block();
  }
  EXPECT_LT(block_count, 20);
  for (int index = 0; index < 500'000 && !buffer_.has_open_block(); ++index) {
    append_record(std::string(1000, 'a'));
  }
  EXPECT_TRUE(buffer_.has_open_block());
}

TEST_P(RecordBufferTest, RefusesMalformedBlocks) {
  append_record(std::string(100, 'a'));
  const std::string log = get_log();
  const auto decode_changed_log = [&](size_t content_offset, char value) {
    std::string changed = log;
    changed[sizeof(RecordHeader) + content_offset] = value;
    return get_error_code(decode_log(changed, SIZE_MAX));
  };
  EXPECT_EQ(decode_changed_log(0, 0), ErrorCode::kCorruption) << "no payload";
  EXPECT_EQ(decode_changed_log(1, 1), ErrorCode::kCorruption) << "a table beyond the content";
  EXPECT_EQ(decode_changed_log(3, '\x83'), ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(decode_changed_log(3, '\x80'), ErrorCode::kCorruption) << "stored with another size";
  EXPECT_EQ(decode_changed_log(4, 101), ErrorCode::kCorruption) << "a wrong payload size";
  EXPECT_EQ(decode_changed_log(7, 127), ErrorCode::kCorruption) << "a huge payload size";
}

INSTANTIATE_TEST_SUITE_P(Codecs, RecordBufferTest,
                         testing::Values(Compression::kAuto, Compression::kLz4,
                                         Compression::kZstd));

}  // namespace
}  // namespace walwitness

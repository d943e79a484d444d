#include "replication/record_format.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "base/result_testing.h"
#include "protocol/frame.h"
#include "tests/environment/random.h"

namespace walwitness {
namespace {

constexpr Lsn kBeginLsn{4096};

void append_record(std::string& log, std::string_view payload, Compression compression) {
  const size_t offset = log.size();
  log.resize(offset + get_max_record_size(payload.size()));
  log.resize(offset + encode_log_record(kBeginLsn + offset, payload, compression, &log[offset]));
}

/// Also checks that a scanner finds the same boundaries and errors as the decoder.
Result<std::vector<std::string>> decode_log(std::string_view log, size_t part_size = SIZE_MAX,
                                            Lsn begin_lsn = kBeginLsn) {
  RecordDecoder decoder(begin_lsn);
  const std::unique_ptr<RecordScanner> scanner = create_native_scanner(begin_lsn);
  std::vector<std::string> payloads;
  for (Lsn end_lsn = begin_lsn; !log.empty();) {
    std::string_view input = log.substr(0, part_size);
    log.remove_prefix(input.size());
    const Result<Lsn> scanned_lsn = scanner->scan(input);
    auto record = decoder.decode_next(input);
    for (; record && *record; record = decoder.decode_next(input)) {
      payloads.emplace_back((*record)->payload);
      end_lsn = (*record)->end_lsn;
    }
    EXPECT_EQ(get_error_code(scanned_lsn), get_error_code(record));
    RETURN_IF_ERROR(record);
    EXPECT_EQ(*scanned_lsn, end_lsn);
  }
  return payloads;
}

TEST(RecordFormatTest, RoundTripsPayloadsForEveryPartSize) {
  const std::vector<std::string> payloads = {"",
                                             "a",
                                             std::string(64, 'b'),
                                             simulation::Random(1).draw_bytes(200),
                                             "",
                                             std::string(300, 'c'),
                                             ""};
  for (const Compression compression : {Compression::kNone, Compression::kLz4}) {
    std::string log;
    for (const std::string& payload : payloads) append_record(log, payload, compression);
    for (size_t part_size = 1; part_size <= log.size(); ++part_size) {
      ASSERT_EQ(get_value(decode_log(log, part_size)), payloads) << part_size;
    }
  }
}

TEST(RecordFormatTest, RoundTripsTheLargestAndMostCompressiblePayload) {
  const std::vector<std::string> payloads(1, std::string(kMaxRecordBytes, '\0'));
  std::string log;
  append_record(log, payloads[0], Compression::kLz4);
  EXPECT_LT(log.size(), kMiB);
  EXPECT_TRUE(get_value(decode_log(log, 64 * kKiB)) == payloads);
}

TEST(RecordFormatTest, DeliversNoRecordWithAFlippedBit) {
  std::string log;
  append_record(log, std::string(100, 'a'), Compression::kLz4);
  for (size_t bit_index = 0; bit_index < 8 * log.size(); ++bit_index) {
    std::string damaged = log;
    damaged[bit_index / 8] ^= 1 << bit_index % 8;
    const auto payloads = decode_log(damaged);
    EXPECT_TRUE(!payloads || payloads->empty()) << bit_index;
  }
}

TEST(RecordFormatTest, RejectsMisplacedRecordZerosAndInvalidHeaders) {
  std::string log;
  append_record(log, "debit", Compression::kNone);
  EXPECT_EQ(get_error_code(decode_log(log, SIZE_MAX, kBeginLsn + 8)), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(decode_log(std::string(8, '\0'))), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(decode_log(view_as_bytes(RecordHeader{0, kMaxRecordBytes + 1}))),
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(get_error_code(decode_log(view_as_bytes(RecordHeader{0, 1U << 29}))),
            ErrorCode::kUnsupportedVersion);
}

/// Returns the bytes of the document's `hex` block, whose comments start with `#`.
std::string read_documented_example() {
  std::ifstream document(WALWITNESS_WIRE_FORMAT_DOCUMENT);
  std::string bytes;
  std::string line;
  while (std::getline(document, line) && line != "```hex") continue;
  while (std::getline(document, line) && line != "```") {
    std::istringstream numbers(line);
    for (int byte = 0; numbers >> std::hex >> byte;) bytes += static_cast<char>(byte);
  }
  return bytes;
}

TEST(RecordFormatTest, MatchesTheDocumentedExample) {
  std::string record;
  append_record(record, "debit", Compression::kNone);
  std::string frame;
  encode_frame(frame, Append::kType, 0, Append{Term{3}, kBeginLsn, kBeginLsn, 7}, record.size());
  EXPECT_EQ(frame + record, read_documented_example());
}

}  // namespace
}  // namespace walwitness

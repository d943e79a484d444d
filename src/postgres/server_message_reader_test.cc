#include "postgres/server_message_reader.h"

#include <gmock/gmock.h>

#include "base/result_testing.h"
#include "postgres/wire.h"

namespace walwitness::postgres {
namespace {

using namespace std::string_literals;

/// Describes the items, with "[LSN]" wherever the WAL does not continue the previous part.
std::string read_in_parts(const std::string& input, size_t part_bytes) {
  ServerMessageReader reader;
  std::string description;
  Lsn next_lsn;
  for (size_t offset = 0; offset < input.size(); offset += part_bytes) {
    reader.set_input(Bytes(input.substr(offset, part_bytes)));
    while (const auto item = get_value(reader.take_item())) {
      if (const auto* message = std::get_if<ServerMessage>(&*item)) {
        description += fmt::format("<{}:{}>", message->type, message->body);
        continue;
      }
      const auto& wal = std::get<WalData>(*item);
      if (wal.begin_lsn != next_lsn) description += fmt::format("[{}]", wal.begin_lsn.value);
      description += wal.data.view();
      next_lsn = wal.begin_lsn + wal.data.size();
    }
  }
  return description;
}

std::string encode_wal(uint64_t begin_lsn, const std::string& data) {
  return encode_message('d', encode_wal_header(Lsn{begin_lsn}, {}) + data);
}

TEST(ServerMessageReaderTest, ReturnsTheSameItemsWhereverTheInputIsCut) {
  const std::string long_body(40, 'x');
  const std::string input = encode_wal(10, "abc") + encode_wal(13, "") + encode_wal(13, "de") +
                            encode_message('d', "w") + encode_message('d', long_body) +
                            encode_wal(99, "f") + encode_message('c', "");
  for (size_t part_bytes = 1; part_bytes <= input.size(); ++part_bytes) {
    EXPECT_EQ(read_in_parts(input, part_bytes), "[10]abcde<d:w><d:" + long_body + ">[99]f<c:>");
  }
}

TEST(ServerMessageReaderTest, ReturnsWalInPlaceBeforeItsMessageIsComplete) {
  const Bytes input(encode_message('d', encode_wal_header(Lsn{8}, {}) + "abc", kGiB));
  ServerMessageReader reader;
  reader.set_input(input);
  const auto wal = std::get<WalData>(get_value(reader.take_item()).value());
  EXPECT_EQ(wal.data.view(), "abc");
  EXPECT_EQ(wal.data.data(), input.data() + input.size() - 3);
  EXPECT_EQ(wal.remaining_bytes, kGiB);
}

TEST(ServerMessageReaderTest, RejectsInvalidLengthBeforeTheBodyArrives) {
  for (const std::string& input : {"D\0\0\0\3"s, encode_message('D', "", kMaxServerMessageBytes),
                                   encode_message('d', std::string(25, 'k'), kGiB)}) {
    ServerMessageReader reader;
    reader.set_input(Bytes(input));
    EXPECT_EQ(get_error_code(reader.take_item()), ErrorCode::kProtocolError);
  }
}

}  // namespace
}  // namespace walwitness::postgres

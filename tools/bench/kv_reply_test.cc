#include "tools/bench/kv_reply.h"

#include <gmock/gmock.h>

#include "tools/bench/history_recorder.h"

namespace walwitness::bench {
namespace {

using checker::WriteOutcome;

TEST(KvReplyTest, ConsumesOnlyCompleteReplies) {
  const std::string_view text = "*3\r\n:12\r\n$-1\r\n$4\r\na\r\nb\r\n";
  for (size_t size = 0; size < text.size(); ++size) {
    std::string_view input = text.substr(0, size);
    EXPECT_EQ(parse_kv_reply(input).value(), std::nullopt);
    EXPECT_EQ(input.size(), size);
  }
  std::string_view input = text;
  EXPECT_THAT(parse_kv_reply(input).value()->elements,
              testing::ElementsAre("12", std::nullopt, "a\r\nb"));
  EXPECT_TRUE(input.empty());
}

TEST(KvReplyTest, RejectsMalformedReplies) {
  for (std::string_view input : {"\r\n", "?\r\n", "$x\r\n", "$1\r\nabc\r\n", "*1\r\n*0\r\n"}) {
    EXPECT_EQ(parse_kv_reply(input).error().code, ErrorCode::kProtocolError);
  }
}

TEST(HistoryRecorderTest, ClassifiesWriteReplies) {
  HistoryRecorder recorder("stream-0", "test:");
  const auto classify_reply = [&](std::string_view text) {
    return recorder.record_write_reply(recorder.record_write({}, 0, 0), {}, **parse_kv_reply(text));
  };
  EXPECT_EQ(classify_reply("*3\r\n:7\r\n:2\r\n+OK\r\n"), WriteOutcome::kAcknowledged);
  EXPECT_EQ(recorder.get_writes().back().sequence, 7U);
  EXPECT_EQ(classify_reply("-READONLY no\r\n"), WriteOutcome::kRefused);
  EXPECT_EQ(classify_reply("-LOADING no\r\n"), WriteOutcome::kRefused);
  EXPECT_EQ(classify_reply("-TIMEOUT unknown\r\n"), WriteOutcome::kUnknown);
  EXPECT_EQ(recorder.get_unexpected_reply(), std::nullopt);
  EXPECT_EQ(classify_reply("*3\r\n:8\r\n-ERR overflow\r\n+OK\r\n"), WriteOutcome::kUnknown);
  EXPECT_EQ(recorder.get_unexpected_reply(), "ERR overflow");
}

}  // namespace
}  // namespace walwitness::bench

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "kv/commands.h"
#include "kv/pattern.h"

namespace walwitness::kv {
namespace {

std::string execute_requests(KeyStore& store, std::string_view input, size_t part_size = 1) {
  RequestParser parser;
  Reply reply;
  for (size_t offset = 0; offset < input.size(); offset += part_size) {
    for (std::string_view part = input.substr(offset, part_size); !part.empty();) {
      const Result<std::optional<std::string>> command = parser.parse_next(part);
      if (!command) return std::string(get_error_name(command.error().code));
      if (!command->has_value()) continue;
      const Status status = execute_commands(store, **command, reply);
      if (!status) return status.error().message;
    }
  }
  return std::string(reply.get_text());
}

TEST(RequestParserTest, ParsesRequestsCutAtAnyPosition) {
  const std::string input =
      "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$4\r\na\r\nb\r\n*0\r\n\r\n*2\r\n$3\r\nget\r\n$0\r\n\r\n ping  "
      "x\n";
  for (size_t part_size = 1; part_size <= input.size(); ++part_size) {
    KeyStore store(4);
    EXPECT_EQ(execute_requests(store, input, part_size), "+OK\r\n$4\r\na\r\nb\r\n$1\r\nx\r\n");
  }
}

TEST(RequestParserTest, RejectsMalformedAndOversizedRequests) {
  KeyStore store(4);
  EXPECT_EQ(execute_requests(store, "*x\r\n"), "protocol_error");
  EXPECT_EQ(execute_requests(store, "*1\r\n$-1\r\n"), "protocol_error");
  EXPECT_EQ(execute_requests(store, "*1\r\n$1\r\nab\r\n"), "protocol_error");
  EXPECT_EQ(execute_requests(store, "*1048577\r\n"), "limit_exceeded");
  EXPECT_EQ(execute_requests(store, "*1\r\n$134217728\r\n"), "limit_exceeded");
  EXPECT_EQ(execute_requests(store, std::string(kMaxLineBytes + 1, 'a')), "limit_exceeded");
}

TEST(RequestParserTest, UnquotesInlineArguments) {
  KeyStore store(4);
  const auto echo_argument = [&](const std::string& text) {
    const std::string reply = execute_requests(store, "ECHO " + text + "\r\n");
    const size_t index = reply.find('\n') + 1;
    return reply.starts_with('$') ? reply.substr(index, reply.size() - index - 2) : reply;
  };
  EXPECT_EQ(echo_argument(R"("New York" )"), "New York");
  EXPECT_EQ(echo_argument(R"("")"), "");
  EXPECT_EQ(echo_argument(R"("\x41\x4\n\"\\")"), "Ax4\n\"\\");
  EXPECT_EQ(echo_argument(R"('it\'s \n')"), R"(it's \n)");
  EXPECT_EQ(echo_argument(R"(a\n"b c")"), R"(a\nb c)");
  for (const char* text : {R"("a)", R"("a"b)", R"('a)", R"("a\")", R"("a\)"})
    EXPECT_EQ(echo_argument(text), "protocol_error") << text;
}

TEST(PatternTest, MatchesAsRedisDoes) {
  using namespace std::string_view_literals;
  using Cases = std::initializer_list<std::pair<std::string_view, std::string_view>>;
  for (const auto& [pattern, key] : Cases{{"*", ""},
                                          {"a*b?", "abbbc"},
                                          {"*a*a", "bababa"},
                                          {"[!a]", "!"},
                                          {"[!a]", "a"},
                                          {"[^a]", "b"},
                                          {"[c-a]", "b"},
                                          {"\\*", "*"},
                                          {"[\\]]", "]"},
                                          {"[ab", "b"},
                                          {"a\\", "a\\"},
                                          {"a\0"sv, "a\0"sv}}) {
    EXPECT_TRUE(matches_pattern(pattern, key)) << pattern;
  }
  for (const auto& [pattern, key] : Cases{{"", "a"},
                                          {"?", ""},
                                          {"a*b", "abc"},
                                          {"[!a]", "b"},
                                          {"[^a]", "a"},
                                          {"\\*", "a"},
                                          {"[]", "]"},
                                          {"a\0"sv, "a\1"}}) {
    EXPECT_FALSE(matches_pattern(pattern, key)) << pattern;
  }
  EXPECT_EQ(matches_pattern("[a-\xff]", "0"), std::is_signed_v<char>);
  EXPECT_NE(matches_pattern("[a-\xff]", "z"), std::is_signed_v<char>);
}

TEST(CommandsTest, IncrementsOnlyCanonicalIntegersWithoutOverflow) {
  KeyStore store(4);
  EXPECT_EQ(execute_requests(store, "INCRBY a 9223372036854775807\nINCR a\nDECRBY a 7\n"),
            ":9223372036854775807\r\n-ERR increment or decrement would overflow\r\n"
            ":9223372036854775800\r\n");
  EXPECT_EQ(execute_requests(store, "SET b 07\nINCR b\nGET b\n"),
            "+OK\r\n-ERR value is not an integer or out of range\r\n$2\r\n07\r\n");
}

TEST(CommandsTest, AppliesConditionalAndMultiKeyWrites) {
  KeyStore store(4);
  EXPECT_EQ(execute_requests(store,
                             "MSET a 1 b 2\nSET a 3 NX\nSET c 3 XX\nDEL b c b\nMGET a b\nDBSIZE\n"),
            "+OK\r\n$-1\r\n$-1\r\n:1\r\n*2\r\n$1\r\n1\r\n$-1\r\n:1\r\n");
  EXPECT_EQ(execute_requests(store, "MSET a 1 b\n"),
            "ERR wrong number of arguments for 'mset' command");
}

TEST(CommandsTest, ExecutesOnlyTheWritesOfATransactionWhoseReplyIsDiscarded) {
  KeyStore store(64);
  for (int index = 0; index < 200000; ++index) store.set_value(std::to_string(index), "");
  const auto encode_command = [](std::string_view line) {
    return **RequestParser().parse_next(line);
  };
  // Executing these scans would take hours.
  const std::string scan_command = encode_command("SCAN 0 MATCH *absent* COUNT 200000\n");
  std::string commands;
  for (int index = 0; index < 500000; ++index) commands += scan_command;
  Reply reply = Reply::create_discarded();
  ASSERT_TRUE(execute_commands(store, commands + encode_command("INCR counter\n"), reply));
  EXPECT_EQ(store.find_value("counter"), "1");
}

TEST(ReplyTest, BecomesOneErrorBeyondItsLimit) {
  Reply reply;
  reply.limit_size(13).add_array(2).add_string("abc");
  EXPECT_EQ(reply.get_text(), "*2\r\n$3\r\nabc\r\n");
  reply.add_null().add_integer(1);
  EXPECT_EQ(reply.get_text(),
            "-ERR the request was executed, but its reply exceeds the 13 bytes that "
            "--client-memory leaves for it\r\n");
}

TEST(KeyStoreTest, SnapshotIgnoresLaterWrites) {
  std::mt19937 random(1);
  KeyStore store(16);
  std::map<std::string, std::string> expected;
  for (int index = 0; index < 1000; ++index) {
    const std::string key = std::to_string(index);
    store.set_value(key, expected[key] = std::string(random() % 4000, 'v'));
  }
  const auto snapshot = store.create_snapshot();
  KeyStore restored(7);
  while (const auto chunk = snapshot->read_chunk()) {
    ASSERT_TRUE(restored.restore_chunk(*chunk));
    for (int index = 0; index < 100; ++index) {
      store.set_value(std::to_string(random() % 2000), "later");
      store.remove_key(std::to_string(random() % 2000));
    }
  }
  EXPECT_EQ(restored.get_key_count(), expected.size());
  for (const auto& [key, value] : expected) EXPECT_EQ(restored.find_value(key), value);
}

TEST(KeyStoreTest, ScanReturnsEachStableKeyOnceWhileOthersAreAdded) {
  KeyStore store(64);
  for (int index = 0; index < 500; ++index) store.set_value(fmt::format("stable{}", index), "");
  std::multiset<std::string> scanned;
  size_t cursor = 0;
  do {
    std::vector<std::string_view> keys;
    cursor = store.scan_keys(cursor, 10, keys);
    for (const std::string_view key : keys) scanned.emplace(key);
    for (int index = 0; index < 50; ++index)
      store.set_value(fmt::format("{}.{}", cursor, index), "");
  } while (cursor != 0);
  for (int index = 0; index < 500; ++index)
    EXPECT_EQ(scanned.count(fmt::format("stable{}", index)), 1);
}

}  // namespace
}  // namespace walwitness::kv

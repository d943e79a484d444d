#include "postgres/wire.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "postgres/copy_messages.h"
#include "postgres/replication_command.h"

namespace walwitness::postgres {
namespace {

using namespace std::string_literals;
using Kind = ReplicationCommand::Kind;

TEST(WireTest, SplitsMessagesThatArriveInParts) {
  MessageSplitter splitter;
  std::string bodies;
  for (const char byte : encode_message('Q', "first") + encode_message('X', "")) {
    splitter.add_input({&byte, 1});
    if (const auto message = get_value(splitter.take_message()))
      bodies += message->type + message->body;
  }
  EXPECT_EQ(bodies, "QfirstX");
  EXPECT_FALSE(splitter.has_input());
}

TEST(WireTest, RefusesAnInvalidLengthBeforeTheBodyArrives) {
  for (const uint32_t length : {0U, 3U, 10001U, UINT32_MAX}) {
    MessageSplitter splitter;
    splitter.add_input(FieldWriter().write_integer(length).take_output());
    EXPECT_EQ(get_error_code(splitter.take_startup_packet()), ErrorCode::kProtocolError) << length;
  }
}

TEST(WireTest, StartupPacketNeedsVersionThreeAndTerminators) {
  const StartupPacket packet = get_value(parse_startup_packet("\0\3\0\2user\0ledger\0\0"s));
  EXPECT_EQ(packet.minor_version, 2);
  EXPECT_EQ(packet.parameters.at("user"), "ledger");
  EXPECT_EQ(get_error_code(parse_startup_packet("\0\2\0\0\0"s)), ErrorCode::kUnsupportedVersion);
  for (const std::string& rest : {""s, "user"s, "user\0ledger\0"s, "\0extra"s}) {
    EXPECT_EQ(get_error_code(parse_startup_packet("\0\3\0\0"s + rest)), ErrorCode::kProtocolError);
  }
}

TEST(CopyMessagesTest, MessagesHaveTheirExactSize) {
  const std::string status = encode_status({Lsn{1}, Lsn{2}, Lsn{3}, true});
  EXPECT_EQ(status.size(), 34U);
  EXPECT_EQ(std::get<StandbyStatus>(get_value(parse_receiver_message(status))).flush_lsn, Lsn{2});
  EXPECT_FALSE(parse_receiver_message(status + "x"));
  EXPECT_FALSE(parse_receiver_message(status.substr(0, 33)));
  EXPECT_EQ(encode_keepalive({}).size(), 18U);
  EXPECT_TRUE(parse_keepalive(encode_keepalive({})));
  EXPECT_FALSE(parse_keepalive(encode_wal_header({}, {}).substr(0, 18)));
}

TEST(CopyMessagesTest, FeedbackComparesEpochsAndIgnoresZero) {
  const Feedback wrapped{uint64_t{1} << 32 | 5, 0};
  EXPECT_EQ(std::get<Feedback>(get_value(parse_receiver_message(encode_feedback(wrapped)))),
            wrapped);
  EXPECT_EQ(merge_feedback(wrapped, {4000000000, 7}), (Feedback{4000000000, 7}));
  EXPECT_EQ(merge_feedback({}, wrapped), wrapped);
}

TEST(ReplicationCommandTest, ParsesWhatStockClientsSend) {
  const ReplicationCommand start = get_value(
      parse_replication_command("START_REPLICATION SLOT \"east_1\" PHYSICAL 1/C00000 TIMELINE 2;"));
  EXPECT_EQ(std::tuple(start.kind, start.name, start.start_lsn, start.timeline),
            std::tuple(Kind::kStartReplication, "east_1", Lsn{0x100C00000}, 2U));
  for (const char* options : {"", " RESERVE_WAL", " (RESERVE_WAL)", " ( RESERVE_WAL)"}) {
    const ReplicationCommand create = get_value(
        parse_replication_command("CREATE_REPLICATION_SLOT Name TEMPORARY PHYSICAL"s + options));
    EXPECT_EQ(std::tuple(create.name, create.is_temporary), std::tuple("name", true));
  }
  EXPECT_EQ(get_value(parse_replication_command("DROP_REPLICATION_SLOT s WAIT")).kind,
            Kind::kDropSlot);
}

TEST(ReplicationCommandTest, DistinguishesSyntaxErrorsFromUnsupportedCommands) {
  for (const char* text : {"SHOW", "IDENTIFY_SYSTEM now", "TIMELINE_HISTORY 0", "START_REPLICATION",
                           "START_REPLICATION SLOT \"A\" 0/0", "CREATE_REPLICATION_SLOT s"}) {
    EXPECT_EQ(get_error_code(parse_replication_command(text)), ErrorCode::kInvalidArgument) << text;
  }
  for (const char* text : {"SELECT 1", "identify_system", "BASE_BACKUP (LABEL 'x')",
                           "START_REPLICATION SLOT s LOGICAL 0/0"}) {
    EXPECT_EQ(get_error_code(parse_replication_command(text)), ErrorCode::kUnsupportedVersion);
  }
}

}  // namespace
}  // namespace walwitness::postgres

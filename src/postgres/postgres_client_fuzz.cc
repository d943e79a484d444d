// Covers the parsers of everything that a client sends, of keepalives, and of the users file.

#include "base/check.h"
#include "postgres/copy_messages.h"
#include "postgres/replication_command.h"
#include "postgres/user_table.h"
#include "postgres/wire.h"

using namespace walwitness;
using namespace walwitness::postgres;

namespace {

void parse_body(const std::string& body) {
  static_cast<void>(parse_startup_packet(body));
  static_cast<void>(parse_replication_command(body));
  static_cast<void>(parse_replication_command("START_REPLICATION " + body));
  static_cast<void>(parse_replication_command("CREATE_REPLICATION_SLOT " + body));
  static_cast<void>(parse_receiver_message(body));
  static_cast<void>(parse_keepalive(body));
}

void run_scram(const std::string& input) {
  const std::string key(32, 'k');
  ScramExchange exchange({.salt = "salt", .stored_key = key, .server_key = key}, "server");
  static_cast<void>(ScramExchange(exchange).answer_first(input));
  CHECK(exchange.answer_first("n,,n=,r=client").has_value(), "a valid message was refused");
  CHECK(!exchange.answer_final(input) && !exchange.answer_final("c=biws,r=clientserver," + input),
        "a proof was accepted without the password");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  parse_body(input);
  run_scram(input);
  static_cast<void>(parse_scram_verifier("SCRAM-SHA-256$" + input));
  // Each password costs a key derivation, so the lines are limited to one.
  if (input.starts_with("user "))
    static_cast<void>(parse_users(input.substr(0, input.find('\n')), ""));

  MessageSplitter splitter;
  bool is_startup = true;
  for (size_t offset = 0; offset < size; offset += 7) {
    splitter.add_input(input.substr(offset, 7));
    const auto message = is_startup ? splitter.take_startup_packet() : splitter.take_message();
    if (!message) break;
    if (!*message) continue;
    CHECK((*message)->body.size() < kMaxClientMessageBytes, "a message exceeds the limit");
    parse_body((*message)->body);
    is_startup = false;
  }
  return 0;
}

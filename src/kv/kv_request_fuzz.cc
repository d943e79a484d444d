#include "base/check.h"
#include "kv/commands.h"

/// Feeds the input to the request parser, the record decoder and the snapshot decoder.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness::kv;
  const std::string_view whole(reinterpret_cast<const char*>(data), size);
  KeyStore store(4);
  Reply reply;
  std::ignore = store.restore_chunk(whole);
  std::ignore = execute_commands(store, whole, reply);
  RequestParser parser;
  for (std::string_view input = whole; !input.empty();) {
    const auto command = parser.parse_next(input);
    if (!command || !command->has_value()) break;
    std::string_view logged = **command;
    Arguments arguments;
    CHECK(take_command(logged, arguments) && logged.empty(), "a parsed request does not decode");
    std::ignore = execute_commands(store, **command, reply);
  }
  return 0;
}

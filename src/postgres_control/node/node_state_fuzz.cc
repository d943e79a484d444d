#include "base/check.h"
#include "postgres_control/commands/commands.h"
#include "postgres_control/node/statements.h"

/// The input is a row of the state query, with '|' between its columns.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  using namespace walwitness::postgres;
  const std::string text(reinterpret_cast<const char*>(data), size);
  PqResult result{.rows = {{}}};
  for (size_t start = 0; start <= size;) {
    const size_t end = std::min(text.find('|', start), size);
    result.rows[0].emplace_back(text.substr(start, end - start));
    start = end + 1;
  }
  if (const Result<NodeState> state = parse_state(result)) {
    const DatabaseStatus status = make_database_status({}, "node", *state);
    CHECK(status.start_lsn <= status.flush_position.lsn, "start_lsn={}", status.start_lsn);
  }
  std::ignore = parse_node_specification(text);
  if (text.find('\0') == std::string::npos) {
    const ConnectionParameters parameters = {{"user", text}};
    CHECK(parse_conninfo(format_conninfo(parameters)) == parameters, "text={}", text);
  }
  return 0;
}

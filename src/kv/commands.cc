#include "kv/commands.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <span>

#include "base/check.h"
#include "kv/pattern.h"

namespace walwitness::kv {
namespace {

constexpr std::string_view kIntegerError = "ERR value is not an integer or out of range";

std::span<const std::string_view> get_operands(const Arguments& arguments) {
  return std::span(arguments).subspan(1);
}

void add_value(const KeyStore& store, std::string_view key, Reply& reply) {
  const std::optional<std::string_view> value = store.find_value(key);
  value ? reply.add_string(*value) : reply.add_null();
}

void execute_ping(KeyStore&, const Arguments& arguments, Reply& reply) {
  arguments.size() == 1 ? reply.add_status("PONG") : reply.add_string(arguments[1]);
}

void execute_select(KeyStore&, const Arguments& arguments, Reply& reply) {
  arguments[1] == "0" ? reply.add_status("OK") : reply.add_error("ERR only database 0 exists");
}

void execute_get(KeyStore& store, const Arguments& arguments, Reply& reply) {
  add_value(store, arguments[1], reply);
}

void execute_mget(KeyStore& store, const Arguments& arguments, Reply& reply) {
  reply.add_array(arguments.size() - 1);
  for (const std::string_view key : get_operands(arguments)) add_value(store, key, reply);
}

void execute_exists(KeyStore& store, const Arguments& arguments, Reply& reply) {
  reply.add_integer(std::ranges::count_if(get_operands(arguments), [&](std::string_view key) {
    return store.find_value(key).has_value();
  }));
}

void execute_dbsize(KeyStore& store, const Arguments&, Reply& reply) {
  reply.add_integer(static_cast<int64_t>(store.get_key_count()));
}

void execute_scan(KeyStore& store, const Arguments& arguments, Reply& reply) {
  const int64_t cursor = parse_integer(arguments[1]).value_or(-1);
  int64_t min_key_count = 10;
  std::optional<std::string_view> pattern;
  bool is_valid = cursor >= 0 && arguments.size() % 2 == 0;
  for (size_t index = 2; is_valid && index < arguments.size(); index += 2) {
    if (is_keyword(arguments[index], "match")) {
      pattern = arguments[index + 1];
    } else {
      min_key_count = parse_integer(arguments[index + 1]).value_or(0);
      is_valid = is_keyword(arguments[index], "count") && min_key_count > 0;
    }
  }
  if (!is_valid) {
    reply.add_error("ERR syntax error: expected SCAN cursor [MATCH pattern] [COUNT count]");
    return;
  }
  std::vector<std::string_view> keys;
  const size_t next_cursor = store.scan_keys(cursor, min_key_count, keys);
  std::erase_if(keys,
                [&](std::string_view key) { return pattern && !matches_pattern(*pattern, key); });
  reply.add_array(2).add_string(std::to_string(next_cursor)).add_array(keys.size());
  for (const std::string_view key : keys) reply.add_string(key);
}

void execute_set(KeyStore& store, const Arguments& arguments, Reply& reply) {
  if (arguments.size() > 3) {
    const bool requires_key = is_keyword(arguments[3], "xx");
    if (arguments.size() > 4 || (!requires_key && !is_keyword(arguments[3], "nx"))) {
      reply.add_error("ERR syntax error: expected SET key value [NX|XX]");
      return;
    }
    if (store.find_value(arguments[1]).has_value() != requires_key) {
      reply.add_null();
      return;
    }
  }
  store.set_value(arguments[1], arguments[2]);
  reply.add_status("OK");
}

void execute_mset(KeyStore& store, const Arguments& arguments, Reply& reply) {
  for (size_t index = 1; index < arguments.size(); index += 2) {
    store.set_value(arguments[index], arguments[index + 1]);
  }
  reply.add_status("OK");
}

void execute_del(KeyStore& store, const Arguments& arguments, Reply& reply) {
  reply.add_integer(std::ranges::count_if(
      get_operands(arguments), [&](std::string_view key) { return store.remove_key(key); }));
}

template <bool kIsDecrement>
void execute_increment(KeyStore& store, const Arguments& arguments, Reply& reply) {
  const std::optional<int64_t> amount = arguments.size() > 2 ? parse_integer(arguments[2]) : 1;
  const std::optional<int64_t> old_value =
      parse_integer(store.find_value(arguments[1]).value_or("0"));
  int64_t new_value = 0;
  if (!amount || !old_value) {
    reply.add_error(kIntegerError);
  } else if (kIsDecrement ? __builtin_sub_overflow(*old_value, *amount, &new_value)
                          : __builtin_add_overflow(*old_value, *amount, &new_value)) {
    reply.add_error("ERR increment or decrement would overflow");
  } else {
    store.set_value(arguments[1], std::to_string(new_value));
    reply.add_integer(new_value);
  }
}

/// Client libraries send these on connection. No command shows the values, so none is stored.
void execute_client(KeyStore&, const Arguments& arguments, Reply& reply) {
  if ((arguments.size() == 3 && is_keyword(arguments[1], "setname")) ||
      (arguments.size() == 4 && is_keyword(arguments[1], "setinfo"))) {
    reply.add_status("OK");
  } else {
    reply.add_error("ERR syntax error: expected CLIENT SETNAME name or CLIENT SETINFO name value");
  }
}

constexpr auto kCommands = std::to_array<Command>({
    {"set", Access::kWrite, 3, kMaxArgumentCount, execute_set},
    {"get", Access::kRead, 2, 2, execute_get},
    {"incrby", Access::kWrite, 3, 3, execute_increment<false>},
    {"incr", Access::kWrite, 2, 2, execute_increment<false>},
    {"decrby", Access::kWrite, 3, 3, execute_increment<true>},
    {"decr", Access::kWrite, 2, 2, execute_increment<true>},
    {"mset", Access::kWrite, 3, kMaxArgumentCount, execute_mset},
    {"mget", Access::kRead, 2, kMaxArgumentCount, execute_mget},
    {"del", Access::kWrite, 2, kMaxArgumentCount, execute_del},
    {"exists", Access::kRead, 2, kMaxArgumentCount, execute_exists},
    {"scan", Access::kRead, 2, 6, execute_scan},
    {"dbsize", Access::kRead, 1, 1, execute_dbsize},
    {"ping", Access::kNone, 1, 2, execute_ping},
    {"echo", Access::kNone, 2, 2, execute_ping},
    {"select", Access::kNone, 2, 2, execute_select},
    {"client", Access::kNone, 2, kMaxArgumentCount, execute_client},
});

}  // namespace

bool is_keyword(std::string_view text, std::string_view keyword) {
  return std::ranges::equal(text, keyword, {},
                            [](unsigned char code) { return std::tolower(code); });
}

Result<const Command*> find_command(const Arguments& arguments) {
  const auto command = std::ranges::find_if(kCommands, [&](const Command& candidate) {
    return is_keyword(arguments[0], candidate.name);
  });
  if (command == kCommands.end()) {
    return make_error(ErrorCode::kInvalidArgument, "ERR unknown command '{}'",
                      arguments[0].substr(0, 64));
  }
  const size_t count = arguments.size();
  if (count < command->min_argument_count || count > command->max_argument_count ||
      (command->execute == execute_mset && count % 2 == 0)) {
    return make_error(ErrorCode::kInvalidArgument, "ERR wrong number of arguments for '{}' command",
                      command->name);
  }
  return &*command;
}

Status execute_commands(KeyStore& store, std::string_view commands, Reply& reply) {
  for (Arguments arguments; !commands.empty();) {
    if (!take_command(commands, arguments)) {
      return make_error(ErrorCode::kUnsupportedVersion, "a logged command has an unknown format");
    }
    ASSIGN_OR_RETURN(const Command* command, find_command(arguments));
    // A replica would otherwise repeat the reads of every logged transaction.
    if (command->access != Access::kWrite && reply.is_closed()) continue;
    command->execute(store, arguments, reply);
  }
  return {};
}

}  // namespace walwitness::kv

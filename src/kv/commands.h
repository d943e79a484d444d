#pragma once

#include "kv/key_store.h"
#include "kv/reply.h"
#include "kv/request_parser.h"

namespace walwitness::kv {

/// What a command needs, in ascending order. A transaction needs the highest of its commands.
enum class Access : uint8_t { kNone, kRead, kWrite };

/// A command that is a deterministic function of its arguments and the store. Writes are logged as
/// commands and executed when they commit, so each node computes the same state.
struct Command {
  std::string_view name;
  Access access;
  /// Both counts include the name.
  size_t min_argument_count;
  size_t max_argument_count;
  void (*execute)(KeyStore& store, const Arguments& arguments, Reply& reply);
};

/// Fails with a message for the client if the name or the argument count is wrong.
Result<const Command*> find_command(const Arguments& arguments);

/// Executes a sequence of logged commands and adds one reply each. Fails if one is malformed.
Status execute_commands(KeyStore& store, std::string_view commands, Reply& reply);

/// Compares `text` with a lowercase keyword, ignoring case.
bool is_keyword(std::string_view text, std::string_view keyword);

}  // namespace walwitness::kv

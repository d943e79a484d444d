#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/checker/key_space.h"
#include "walwitness/result.h"

namespace walwitness::bench {

/// A reply in the Redis protocol. Integers keep their digits. Arrays do not nest.
struct KvReply {
  bool is_error = false;
  /// nullopt for a null reply or an array.
  checker::Value text;
  /// An error among the elements makes the whole reply that error.
  std::vector<checker::Value> elements;

  bool is_overloaded() const { return is_error && text->starts_with("OVERLOADED"); }
};

/// Consumes one reply from `input`. Returns nullopt, and consumes nothing, if it is incomplete.
Result<std::optional<KvReply>> parse_kv_reply(std::string_view& input);

void encode_kv_command(const checker::Command& command, std::string& output);

}  // namespace walwitness::bench

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"

/// Log records and snapshots of walkv consist of fields: a u32 size and that many bytes.
namespace walwitness::kv {

/// The first byte of every logged command and of every snapshot chunk.
inline constexpr char kFormatVersion = 1;

inline void append_size(std::string& output, size_t size) {
  output += view_as_bytes(static_cast<uint32_t>(size));
}

inline void append_field(std::string& output, std::string_view field) {
  append_size(output, field.size());
  output += field;
}

/// Both consume from `input`, and return nullopt if it is too short.
inline std::optional<uint32_t> take_size(std::string_view& input) {
  if (input.size() < sizeof(uint32_t)) return std::nullopt;
  const auto size = load_unaligned<uint32_t>(input.data());
  input.remove_prefix(sizeof size);
  return size;
}

inline std::optional<std::string_view> take_field(std::string_view& input) {
  const std::optional<uint32_t> size = take_size(input);
  if (!size || *size > input.size()) return std::nullopt;
  const std::string_view field = input.substr(0, *size);
  input.remove_prefix(*size);
  return field;
}

}  // namespace walwitness::kv

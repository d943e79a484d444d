#pragma once

#include <optional>
#include <string>

#include "postgres/wire.h"

namespace walwitness::simulation {

/// Splits either direction of the PostgreSQL protocol into messages of any size.
class MessageBuffer {
 public:
  void add_input(std::string_view data) {
    input_.erase(0, std::exchange(offset_, 0));
    input_ += data;
  }

  /// A startup packet has no type byte.
  std::optional<postgres::ClientMessage> take_message(bool has_type = true) {
    postgres::FieldReader reader(std::string_view(input_).substr(offset_));
    const auto type = static_cast<char>(has_type ? reader.read_integer<uint8_t>() : 0);
    const uint32_t size = reader.read_integer<uint32_t>();
    const std::string_view body = reader.read_bytes(size - sizeof size);
    if (!reader.is_valid()) return std::nullopt;
    offset_ += has_type + size;
    return postgres::ClientMessage{type, std::string(body)};
  }

 private:
  std::string input_;
  size_t offset_ = 0;
};

}  // namespace walwitness::simulation

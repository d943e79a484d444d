#pragma once

#include <span>
#include <string_view>

/// A compression that costs about as much as a copy, and removes a quarter to a third of
/// PostgreSQL's WAL; see journal/zero-suppression.md. The encoding is a bitmap with one bit per
/// byte, least significant first, and then the bytes whose bit is set. The others are zeros.
namespace walwitness {

constexpr size_t get_bitmap_bytes(size_t plain_bytes) {
  return (plain_bytes + 7) / 8;
}

/// Writes the encoding of `plain` to `target`, and returns its size. `target` must have room for
/// get_bitmap_bytes(plain.size()) + plain.size() bytes.
size_t suppress_zeros(std::string_view plain, char* target);

/// Fills `plain` from the encoding at the start of `encoded`. Returns false if that is too short.
[[nodiscard]] bool restore_zeros(std::string_view encoded, std::span<char> plain);

}  // namespace walwitness

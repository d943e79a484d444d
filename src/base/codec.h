#pragma once

#include <bit>
#include <cstring>
#include <map>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "walwitness/result.h"
#include "walwitness/types.h"

/// The binary encoding of structs that declare WALWITNESS_FIELDS. See docs/wire-format.md.
namespace walwitness {

static_assert(std::endian::native == std::endian::little, "formats are little-endian");

template <typename T>
concept HasFields = requires(T value) { value.tie_fields(); };

/// Returns the object representation of an integer or a struct without padding.
template <typename T>
  requires std::has_unique_object_representations_v<T>
std::string_view view_as_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// Reads a T from possibly unaligned memory.
template <typename T>
  requires std::has_unique_object_representations_v<T>
T load_unaligned(const char* data) {
  T value;
  std::memcpy(&value, data, sizeof value);
  return value;
}

/// Appends values to a string.
class Encoder {
 public:
  explicit Encoder(std::string& output) : output_(output) {}

  template <typename T>
    requires(std::is_integral_v<T> || std::is_enum_v<T>)
  void write(T value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  template <typename Tag>
  void write(TaggedInteger<Tag> integer) {
    write(integer.value);
  }
  void write(Duration duration) { write(duration.count()); }
  void write(const std::string& text) {
    write(static_cast<uint32_t>(text.size()));
    output_ += text;
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename T>
  void write(const std::vector<T>& elements) {
    write(static_cast<uint32_t>(elements.size()));
    for (const T& element : elements) write(element);
  }
  template <typename Key, typename Value>
  void write(const std::map<Key, Value>& entries) {
    write(static_cast<uint32_t>(entries.size()));
    for (const auto& [key, value] : entries) {
      write(key);
      write(value);
    }
  }
  template <HasFields T>
  void write(const T& value) {
    const size_t size_offset = output_.size();
    write(uint32_t{0});
    std::apply([&](const auto&... fields) { (write(fields), ...); }, value.tie_fields());
    const auto size = static_cast<uint32_t>(output_.size() - size_offset - sizeof(uint32_t));
    std::memcpy(output_.data() + size_offset, &size, sizeof size);
  }

 private:
  std::string& output_;
};

/// Reads values from untrusted input. Each method returns false if the input is malformed.
/// Enumerators are not range-checked.
class Decoder {
 public:
  /// Bounds the memory that a short input can make the decoder allocate.
  static constexpr uint32_t kMaxElementCount = 65536;

  explicit Decoder(std::string_view input) : input_(input) {}
  bool is_at_end() const { return input_.empty(); }

  template <typename T>
    requires(std::is_integral_v<T> || std::is_enum_v<T>)
  bool read(T& value) {
    if (input_.size() < sizeof value) return false;
    if (std::is_same_v<T, bool> && static_cast<unsigned char>(input_.front()) > 1) return false;
    std::memcpy(&value, input_.data(), sizeof value);
    input_.remove_prefix(sizeof value);
    return true;
  }
  template <typename Tag>
  bool read(TaggedInteger<Tag>& integer) {
    return read(integer.value);
  }
  bool read(Duration& duration) {
    Duration::rep nanoseconds = 0;
    if (!read(nanoseconds)) return false;
    duration = Duration(nanoseconds);
    return true;
  }
  bool read(std::string& text) {
    std::string_view content;
    if (!read_sized(content)) return false;
    text = content;
    return true;
  }
  template <typename T>
  bool read(std::optional<T>& value) {
    bool has_value = false;
    value.reset();
    return read(has_value) && (!has_value || read(value.emplace()));
  }
  template <typename T>
  bool read(std::vector<T>& elements) {
    elements.clear();
    return read_elements([&] { return read(elements.emplace_back()); });
  }
  template <typename Key, typename Value>
  bool read(std::map<Key, Value>& entries) {
    entries.clear();
    return read_elements([&] {
      Key key{};
      return read(key) && read(entries[key]);
    });
  }
  /// Missing trailing fields keep their defaults, and unknown trailing fields are skipped.
  template <HasFields T>
  bool read(T& value) {
    std::string_view content;
    if (!read_sized(content)) return false;
    Decoder decoder(content);
    return std::apply(
        [&](auto&... fields) { return ((decoder.is_at_end() || decoder.read(fields)) && ...); },
        value.tie_fields());
  }

 private:
  bool read_sized(std::string_view& content) {
    uint32_t size = 0;
    if (!read(size) || size > input_.size()) return false;
    content = input_.substr(0, size);
    input_.remove_prefix(size);
    return true;
  }
  template <typename ReadElement>
  bool read_elements(ReadElement read_element) {
    uint32_t element_count = 0;
    if (!read(element_count) || element_count > kMaxElementCount) return false;
    for (uint32_t index = 0; index < element_count; ++index) {
      if (!read_element()) return false;
    }
    return true;
  }

  std::string_view input_;
};

template <HasFields T>
std::string encode_struct(const T& value) {
  std::string output;
  Encoder(output).write(value);
  return output;
}

template <HasFields T>
Result<T> decode_struct(std::string_view input) {
  T value{};
  Decoder decoder(input);
  if (!decoder.read(value) || !decoder.is_at_end()) {
    return make_error(ErrorCode::kProtocolError, "{} bytes are not a valid encoding of {{{}}}",
                      input.size(), T::kFieldNames);
  }
  return value;
}

}  // namespace walwitness

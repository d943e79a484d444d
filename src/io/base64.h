#pragma once

#include <openssl/evp.h>

#include <optional>
#include <string>
#include <string_view>

namespace walwitness {

inline std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  return text;
}

/// Returns nullopt unless `text` is canonical base64, with padding and without white space.
inline std::optional<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), text.size());
  const int padding_size = text.ends_with("==") ? 2 : text.ends_with('=');
  if (size < padding_size) return std::nullopt;
  bytes.resize(size - padding_size);
  if (encode_base64(bytes) != text) return std::nullopt;
  return bytes;
}

}  // namespace walwitness

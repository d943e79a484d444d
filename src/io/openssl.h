#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

namespace walwitness {

template <auto free_object>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_object(object); }
};
template <typename T, auto free_object>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_object>>;

/// Returns the first error in this thread's OpenSSL error queue, and empties the queue.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace walwitness

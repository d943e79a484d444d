#pragma once

#include <openssl/err.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <system_error>

#include "walwitness/result.h"

namespace walwitness {

template <auto free_object>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_object(object); }
};
template <typename T, auto free_object>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_object>>;

using Bio = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

/// Returns the first error in this thread's OpenSSL error queue, and empties the queue.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

template <typename Pointer>
Result<Pointer> read_pem_file(const std::string& path, auto read_object) {
  ERR_clear_error();
  const Bio file(BIO_new_file(path.c_str(), "r"));
  const auto refuse_password = [](char*, int, int, void*) { return 0; };
  Pointer object(file ? read_object(file.get(), nullptr, refuse_password, nullptr) : nullptr);
  if (object) return object;
  return make_error(ErrorCode::kInvalidArgument, "cannot read {}: {}", path, take_openssl_error());
}

/// Returns an empty string, which is no identity, unless there is exactly one common name.
inline std::string get_common_name(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, index) >= 0) return {};
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
          static_cast<size_t>(ASN1_STRING_length(name))};
}

}  // namespace walwitness

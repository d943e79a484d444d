/// What the witness and walwitness.so agree on. Depends on neither's other headers.
#pragma once

#include <cstdint>
#include <cstring>

namespace walwitness::postgres {

/// Set in the end of log that a witness sends to a standby, once it has confirmed that its term was
/// current after that standby connected. PostgreSQL's positions are multiples of 8, so no other
/// sender sets it.
inline constexpr uint64_t kConfirmedEndFlag = 1;

/// The witness's own `end_lsn` can be odd, because a batch of its journal can end at any byte.
constexpr uint64_t encode_end_lsn(uint64_t end_lsn, bool is_confirmed) {
  return is_confirmed ? end_lsn | kConfirmedEndFlag : end_lsn & ~kConfirmedEndFlag;
}

/// Whether `application_name` is that of a connection which this system opens itself. The module
/// sends such a connection all WAL, confirmed or not.
inline bool is_internal_connection(const char* application_name) {
  constexpr char kPrefix[] = "walwitness_";
  return std::strncmp(application_name, kPrefix, sizeof(kPrefix) - 1) == 0;
}

/// The application_name of a standby that fetches the end of a sealed primary's log, to replace it.
inline constexpr char kHandoverApplicationName[] = "walwitness_handover";
/// A base backup also gets all WAL: commits can be waiting for the standby that it creates.
inline constexpr char kBaseBackupApplicationName[] = "pg_basebackup";

/// `SET <this> = '<witness name>'` tells the module that the witness was unsealed after it received
/// the result of the session's previous such statement. It returns when a client needs that again.
inline constexpr char kTermExchangeSetting[] = "walwitness.term_exchange";
/// With this after the statement, the module enters COPY BOTH mode instead, and the witness returns
/// each message while it is unsealed. The module of 0.1.0 ignores it.
inline constexpr char kCopyExchangeComment[] = "/* COPY BOTH */";
/// Either form of the statement returns after at most this long.
inline constexpr int kMaxTermExchangeMs = 1000;

}  // namespace walwitness::postgres

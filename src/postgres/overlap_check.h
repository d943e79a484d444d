#pragma once

#include <openssl/evp.h>

#include "io/openssl.h"
#include "walwitness/lifetime.h"
#include "witness/adapter.h"

namespace walwitness::postgres {

/// Compares the end of a stream's stored log with what a primary sends for the same range. Equal
/// system identifiers and timeline IDs do not imply equal bytes: a node that was restored from a
/// snapshot keeps both.
class OverlapCheck {
 public:
  /// Reads the stored range. `on_ready` does not run inside the constructor.
  OverlapCheck(AdapterStream& stream, uint64_t segment_bytes, Task on_ready);

  /// The range is empty if nothing is stored, or if the stored log is unreadable.
  Lsn get_begin_lsn() const { return begin_lsn_; }
  Lsn get_end_lsn() const { return end_lsn_; }
  bool is_complete() const { return received_lsn_ == end_lsn_; }

  /// Removes the bytes of the range from the front of `data`, which continues the earlier calls'.
  /// The call that completes the range fails with kHistoryDiverged if any byte differed.
  Status consume_received(Bytes& data);
  void skip_range() { begin_lsn_ = received_lsn_ = end_lsn_; }

 private:
  using Digest = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

  static Digest create_digest();
  static std::string finish_digest(const Digest& digest);
  void read_stored(Lsn lsn);

  AdapterStream& stream_;
  Task on_ready_;
  const Lsn end_lsn_;
  Lsn begin_lsn_;
  Lsn received_lsn_;
  Digest stored_digest_ = create_digest();
  Digest received_digest_ = create_digest();
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres

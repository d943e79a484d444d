#pragma once

#include <openssl/evp.h>

#include "io/openssl.h"
#include "postgres/cluster_metadata.h"
#include "walwitness/lifetime.h"
#include "witness/adapter.h"

namespace walwitness::postgres {

/// Compares the end of a stream's stored log with what a primary sends for the same range. Equal
/// system identifiers and timeline IDs do not imply equal bytes: a node that was restored from a
/// snapshot keeps both. The pages after a segment switch are not compared: a standby replays the
/// switch before it has received them, so its file can keep its earlier content there.
class OverlapCheck {
 public:
  /// Reads the stored range. `on_ready` does not run inside the constructor.
  OverlapCheck(AdapterStream& stream, const ClusterMetadata& metadata, Task on_ready);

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
  /// Adds the next stored bytes to stored_digest_. Returns false at a page of padding.
  bool add_stored(std::string_view data);

  AdapterStream& stream_;
  Task on_ready_;
  const uint32_t page_bytes_;
  const Lsn end_lsn_;
  /// The digests cover the range up to here.
  Lsn compared_lsn_;
  /// The stored bytes from compared_lsn_, until they reach the end of a page.
  std::string page_;
  Lsn begin_lsn_;
  Lsn received_lsn_;
  Digest stored_digest_ = create_digest();
  Digest received_digest_ = create_digest();
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres

#include "postgres/overlap_check.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/logging.h"
#include "postgres/wal_format.h"

namespace walwitness::postgres {
namespace {

constexpr uint64_t kOverlapBytes = 64 * kKiB;
constexpr size_t kReadBytes = 256 * kKiB;

/// The primary's slot retains only the segment of `end_lsn`. A log that ends at a segment boundary
/// usually ends with the zeros of a segment switch, so its whole last segment is compared.
Lsn choose_begin_lsn(Lsn end_lsn, uint64_t segment_bytes) {
  const uint64_t offset = end_lsn.value % segment_bytes;
  return Lsn{end_lsn - Lsn{offset == 0 ? segment_bytes : std::min(offset, kOverlapBytes)}};
}

}  // namespace

OverlapCheck::OverlapCheck(AdapterStream& stream, const ClusterMetadata& metadata, Task on_ready)
    : stream_(stream),
      on_ready_(std::move(on_ready)),
      page_bytes_(metadata.page_bytes),
      end_lsn_(stream.get_flush_lsn()),
      begin_lsn_(
          std::max(stream.get_start_lsn(), choose_begin_lsn(end_lsn_, metadata.segment_bytes))),
      received_lsn_(begin_lsn_) {
  compared_lsn_ = begin_lsn_;
  stream.get_loop().defer(lifetime_.guard([this] { read_stored(begin_lsn_); }));
}

OverlapCheck::Digest OverlapCheck::create_digest() {
  Digest digest(EVP_MD_CTX_new());
  CHECK(digest && EVP_DigestInit_ex(digest.get(), EVP_sha256(), nullptr) == 1,
        "cannot create a SHA-256 digest: {}", take_openssl_error());
  return digest;
}

std::string OverlapCheck::finish_digest(const Digest& digest) {
  std::string value(EVP_MAX_MD_SIZE, '\0');
  CHECK(EVP_DigestFinal_ex(digest.get(), reinterpret_cast<unsigned char*>(value.data()), nullptr),
        "cannot finish a SHA-256 digest: {}", take_openssl_error());
  return value;
}

void OverlapCheck::read_stored(Lsn lsn) {
  if (lsn >= end_lsn_) return std::exchange(on_ready_, {})();
  stream_.read_log(lsn, std::min(kReadBytes, end_lsn_ - lsn),
                   lifetime_.guard([this, lsn](const Result<Bytes>& data) {
                     if (!data) {
                       log_warning(
                           "stream {}: cannot compare the stored log with the primary's: {}",
                           stream_.get_configuration().stream, data.error());
                       skip_range();
                       return read_stored(end_lsn_);
                     }
                     read_stored(add_stored(data->view()) ? lsn + data->size() : end_lsn_);
                   }));
}

bool OverlapCheck::add_stored(std::string_view data) {
  while (!data.empty()) {
    const uint64_t offset = compared_lsn_.value % page_bytes_;
    const uint64_t size = std::min(page_bytes_ - offset, end_lsn_ - compared_lsn_);
    const std::string_view part = data.substr(0, size - page_.size());
    page_ += part;
    data.remove_prefix(part.size());
    if (page_.size() < size) break;
    if (size == page_bytes_ && load_unaligned<PageHeader>(page_.data()).page_lsn != compared_lsn_) {
      return false;
    }
    EVP_DigestUpdate(stored_digest_.get(), page_.data(), size);
    compared_lsn_ += size;
    page_.clear();
  }
  return true;
}

Status OverlapCheck::consume_received(Bytes& data) {
  if (is_complete()) return {};
  const size_t size = std::min(data.size(), end_lsn_ - received_lsn_);
  EVP_DigestUpdate(received_digest_.get(), data.data(),
                   std::min(size, compared_lsn_ - received_lsn_));
  data.remove_prefix(size);
  received_lsn_ += size;
  if (!is_complete() || finish_digest(stored_digest_) == finish_digest(received_digest_)) return {};
  return make_error(ErrorCode::kHistoryDiverged,
                    "the node's WAL in [{}, {}) differs from the stored log; it was restored from "
                    "an older copy, or started as a primary without the newest log",
                    format_lsn(begin_lsn_), format_lsn(end_lsn_));
}

}  // namespace walwitness::postgres

#include "journal/payload_encoder.h"

#include "base/checksum.h"
#include "base/record_delta.h"
#include "base/zero_suppression.h"

namespace walwitness::journal {

std::string_view PayloadEncoder::encode_payload(Entry& entry, std::string_view payload) {
  if (entry.has_log_bytes()) {
    const size_t max_bytes = get_bitmap_bytes(payload.size()) + payload.size() + Entry::kWordBytes;
    buffer_.resize(std::max(buffer_.size(), max_bytes));
    deltas_.resize(buffer_.size());
    const std::string_view deltas = encode_record_deltas(entry.lsn.value, payload, deltas_.data());
    const size_t size = suppress_zeros(deltas, buffer_.data());
    const size_t word_count = (size + Entry::kWordBytes - 1) / Entry::kWordBytes;
    if (word_count * Entry::kWordBytes < payload.size()) {
      std::fill_n(buffer_.data() + size, Entry::kWordBytes, 0);
      entry.compressed_word_count = word_count;
      entry.has_record_deltas = deltas.data() != payload.data();
      payload = {buffer_.data(), entry.get_compressed_bytes()};
    }
  }
  entry.payload_checksum = compute_checksum(payload);
  return payload;
}

}  // namespace walwitness::journal

#pragma once

#include <string>

#include "io/tls_records.h"

namespace walwitness::tls {

inline TrafficSecret make_test_secret() {
  return {.bytes = {1, 2, 3}, .size = TrafficSecret::kAes128Bytes};
}

/// Encrypts any bytes as a record's content, type and padding.
inline std::string encrypt_inner_plaintext(TrafficKey& key, std::string_view inner_plaintext) {
  const size_t size = inner_plaintext.size() + AesGcm::kTagBytes;
  std::string record{23, 3, 3, char(size >> 8), char(size)};
  AesGcm& cipher = key.start_record(record);
  record.resize(kHeaderBytes + size);
  cipher.write_tag(cipher.transform_part(inner_plaintext, record.data() + kHeaderBytes));
  return record;
}

struct ReadOutcome {
  std::string data;
  std::optional<ReadFailure> failure;
};

/// Passes `input` to `reader` in separate allocations of `part_bytes`, until it fails.
inline ReadOutcome read_records(RecordReader& reader, std::string_view input,
                                size_t part_bytes = SIZE_MAX) {
  ReadOutcome outcome;
  ByteQueue ciphertext;
  while (true) {
    const auto size = RecordReader::measure_record(ciphertext);
    if (!size) return {outcome.data, size.error()};
    if (*size) {
      std::string output(**size, '\0');
      const auto data_bytes = reader.read_record(ciphertext, output);
      if (!data_bytes) return {outcome.data, data_bytes.error()};
      outcome.data.append(output, 0, *data_bytes);
    } else if (input.empty()) {
      return outcome;
    } else {
      const std::string_view part = input.substr(0, part_bytes);
      ciphertext.append(Bytes(std::string(part)));
      input.remove_prefix(part.size());
    }
  }
}

}  // namespace walwitness::tls

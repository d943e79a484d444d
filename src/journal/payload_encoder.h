#pragma once

#include "journal/format.h"

namespace walwitness::journal {

/// Converts payloads to their stored form. Not thread-safe.
class PayloadEncoder {
 public:
  /// Returns the bytes to store for `entry`, which are at most those of `payload`, and sets its
  /// checksum and compressed size. The result is valid until the next call.
  std::string_view encode_payload(Entry& entry, std::string_view payload);

 private:
  std::string deltas_;
  std::string buffer_;
};

}  // namespace walwitness::journal

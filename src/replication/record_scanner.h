#pragma once

#include <string_view>

#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness {

/// Finds and verifies the record boundaries in a log that arrives in arbitrary parts, in constant
/// memory. Created at a record boundary.
class RecordScanner {
 public:
  virtual ~RecordScanner() = default;
  /// Consumes the bytes that follow those of the previous call, and returns the end of the last
  /// complete, valid record so far. An error is final.
  virtual Result<Lsn> scan(std::string_view data) = 0;
};

}  // namespace walwitness

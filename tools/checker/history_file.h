#pragma once

#include "tools/checker/stream_history.h"
#include "walwitness/result.h"

namespace walwitness::checker {

/// A history file holds one stream: the magic "WWHISTRY", a u32 version (2), the CRC-32C of the
/// rest, and the members of StreamHistory in order. Integers are little-endian, and each array or
/// string starts with a u64 length.
std::string encode_history(const StreamHistory& history);

/// Fails with kUnsupportedVersion or kCorruption.
Result<StreamHistory> decode_history(std::string_view content);

}  // namespace walwitness::checker

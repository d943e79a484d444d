#pragma once

#include "tools/checker/stream_history.h"
#include "walwitness/result.h"

namespace walwitness::checker {

/// A history file holds one stream. See docs/benchmarking.md for the layout.
std::string encode_history(const StreamHistory& history);

/// Fails with kUnsupportedVersion or kCorruption.
Result<StreamHistory> decode_history(std::string_view content);

}  // namespace walwitness::checker

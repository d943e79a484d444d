#pragma once

#include <string>
#include <string_view>

#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness {

/// Parses a byte count such as "1500", "60MB" or "1.5GiB".
Result<uint64_t> parse_size(std::string_view text);
/// Parses a duration such as "250us", "30ms", "1.5s", "2m" or "1h". Only "0" may omit the unit.
Result<Duration> parse_duration(std::string_view text);

std::string format_size(uint64_t byte_count);
std::string format_duration(Duration duration);

}  // namespace walwitness

#pragma once

#include <string_view>

namespace walwitness {

/// Copies `source` past the caches, for memory that a device reads next. Returns the end of the
/// copy. An ordinary store would first have to fetch each line from the device's last read.
char* copy_streaming(std::string_view source, char* target);

}  // namespace walwitness

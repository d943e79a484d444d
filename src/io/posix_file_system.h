#pragma once

#include "walwitness/file_system.h"

namespace walwitness {

/// Returns the operating system's file system, which has no state.
FileSystem& get_posix_file_system();

}  // namespace walwitness

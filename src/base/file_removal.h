#pragma once

#include "walwitness/file_system.h"

namespace walwitness {

/// Succeeds if `path` is missing. Blocks.
inline Status remove_file_if_present(FileSystem& file_system, const std::string& path) {
  Status status = file_system.remove_file(path);
  if (!status && status.error().code == ErrorCode::kNotFound) return {};
  return status;
}

}  // namespace walwitness

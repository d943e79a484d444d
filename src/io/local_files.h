#pragma once

#include <filesystem>
#include <string>

#include "walwitness/result.h"

/// Blocking access to the files of this machine.
namespace walwitness {

/// Returns kLimitExceeded if the file has more than `max_bytes`.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes = SIZE_MAX);
Status sync_path(const std::filesystem::path& path);
/// Replaces the file atomically and durably. Only its owner can read it.
Status write_file(const std::filesystem::path& path, std::string_view content);

}  // namespace walwitness

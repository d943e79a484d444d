#pragma once

#include <filesystem>
#include <string>

#include "walwitness/result.h"

/// Blocking access to the files of this machine.
namespace walwitness::postgres {

Result<std::string> read_file(const std::filesystem::path& path);
Status sync_path(const std::filesystem::path& path);
/// Replaces the file atomically and durably. Only its owner can read it.
Status write_file(const std::filesystem::path& path, std::string_view content);

}  // namespace walwitness::postgres

#pragma once

#include <fmt/format.h>

#include "walwitness/configuration.h"

namespace walwitness {

/// Formats an LSN for people, as the database does: "0/C04B78" for PostgreSQL, else in decimal.
inline std::string format_position(DatabaseKind database, Lsn lsn) {
  if (database == DatabaseKind::kNative) return std::to_string(lsn.value);
  return fmt::format("{:X}/{:X}", lsn.value >> 32, static_cast<uint32_t>(lsn.value));
}

}  // namespace walwitness

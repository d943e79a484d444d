#pragma once

#include <string_view>

#include "walwitness/configuration.h"

namespace walwitness {

/// What generic code may know about a kind of database. The defaults describe the client library.
struct DatabaseTraits {
  /// As in `status --json`.
  std::string_view name = "native";
  /// Each node is a walwitness process: it registers itself with its release, stores the
  /// configuration, and uses the native protocol.
  bool embeds_client_library = true;
  /// A node is controlled through logins, which can take seconds although the link works.
  bool needs_login = false;
  /// The primary writes log without a term, and its commit_lsn is only a lower bound.
  bool writes_without_term = false;
  /// A replica synchronizes by applying its log, so log that it has only received is still a lag.
  bool synchronizes_by_replay = false;
  /// A setting can make the primary commit without a witness; see protocol/asynchronous_primary.h.
  bool can_be_asynchronous = false;
  /// The database exists before its stream, and has its own system_id.
  bool has_own_system_id = false;
  /// Without Configuration::has_parallel_flush, the primary sends only log that it has flushed.
  bool sends_after_flush = false;
};

/// Requires a kind that validate_configuration accepts.
constexpr DatabaseTraits get_database_traits(DatabaseKind kind) {
  if (kind == DatabaseKind::kNative) return {};
  return {.name = "postgres",
          .embeds_client_library = false,
          .needs_login = true,
          .writes_without_term = true,
          .synchronizes_by_replay = true,
          .can_be_asynchronous = true,
          .has_own_system_id = true,
          .sends_after_flush = true};
}

inline DatabaseTraits get_database_traits(const Configuration& configuration) {
  return get_database_traits(configuration.database);
}

}  // namespace walwitness

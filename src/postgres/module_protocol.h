/// What the witness and walwitness.so agree on. Depends on neither's other headers.
#pragma once

#include <charconv>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace walwitness::postgres {

/// Set in the end of log that a witness sends to a standby, once it has confirmed that its term was
/// current after that standby connected. PostgreSQL's positions are multiples of 8, so no other
/// sender sets it.
inline constexpr uint64_t kConfirmedEndFlag = 1;

/// The witness's own `end_lsn` can be odd, because a batch of its journal can end at any byte.
constexpr uint64_t encode_end_lsn(uint64_t end_lsn, bool is_confirmed) {
  return is_confirmed ? end_lsn | kConfirmedEndFlag : end_lsn & ~kConfirmedEndFlag;
}

/// The owner of two witnesses reports a write position this far above its flush position while no
/// standby is active. The module then starts no commit, which a mirror with old slots would
/// confirm.
inline constexpr uint64_t kNoActiveStandbyOffset = 1;

/// Begins the name of every slot and connection that this system creates on a database node.
inline constexpr std::string_view kNamePrefix = "walwitness_";
inline constexpr std::string_view kRevisionInfix = "revision_";

/// Whether `application_name` is that of a connection which this system opens itself. The module
/// sends such a connection all WAL, confirmed or not.
inline bool is_internal_connection(const char* application_name) {
  return std::strncmp(application_name, kNamePrefix.data(), kNamePrefix.size()) == 0;
}

/// An element of synchronous_standby_names: walwitness_<term>, walwitness_<term>_<revision> for the
/// witness that this revision added, or the marker walwitness_<term>_revision_<revision>.
struct WitnessName {
  /// 0 for any other text.
  uint64_t term = 0;
  uint64_t revision = 0;
  /// No client has this name. It records the revision that the list belongs to.
  bool is_marker = false;
  bool operator==(const WitnessName&) const = default;
};

/// Removes a positive decimal number from the start of `text`. Returns 0 if there is none.
inline uint64_t take_number(std::string_view& text) {
  uint64_t number = 0;
  if (text.empty() || text.front() == '0') return 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number).ptr;
  text.remove_prefix(static_cast<size_t>(end - text.data()));
  return number;
}

inline bool take_prefix(std::string_view& text, std::string_view prefix) {
  if (text.size() < prefix.size() || std::memcmp(text.data(), prefix.data(), prefix.size()) != 0) {
    return false;
  }
  text.remove_prefix(prefix.size());
  return true;
}

inline WitnessName decode_witness_name(std::string_view text) {
  if (!take_prefix(text, kNamePrefix)) return {};
  WitnessName name{.term = take_number(text)};
  if (take_prefix(text, "_")) {
    name.is_marker = take_prefix(text, kRevisionInfix);
    name.revision = take_number(text);
    if (name.revision == 0) return {};
  }
  return name.term != 0 && text.empty() ? name : WitnessName{};
}

/// The application_name of a standby that fetches the end of a sealed primary's log, to replace it.
inline constexpr char kHandoverApplicationName[] = "walwitness_handover";
/// On from before such a fetch until a controller has compared the standby's log with the
/// witness's. The module refuses reads meanwhile.
inline constexpr char kUnverifiedLogSetting[] = "walwitness_standby.unverified_log";
/// The role of the witnesses, which `attach` sets on each node.
inline constexpr char kWitnessRoleSetting[] = "walwitness_node.witness_role";
/// A base backup also gets all WAL: commits can be waiting for the standby that it creates.
inline constexpr char kBaseBackupApplicationName[] = "pg_basebackup";

/// A base backup whose end no witness confirms creates a file with this prefix in the data
/// directory. Removing it states that the registry showed no promotion after the file was seen.
/// Base backups and pg_rewind skip files with the prefix pgsql_tmp.
inline constexpr char kBackupRequestPrefix[] = "pgsql_tmp.walwitness_backup_";

/// `SET <this> = '<witness name>'` makes the module enter COPY BOTH mode and send its counter of
/// requests. The witness returns each message while it is unsealed.
inline constexpr char kTermExchangeSetting[] = "walwitness.term_exchange";
/// Must follow that statement. A witness of release 0.1.0 omits it, and expects another protocol.
inline constexpr char kCopyExchangeComment[] = "/* COPY BOTH */";
/// The statement returns after at most this long.
inline constexpr int kMaxTermExchangeMs = 1000;

/// A witness asks for WAL before its flush with this start-up option, set to kParallelFlushActive.
/// Before each CopyBothResponse, the module reports a parameter of the same name: that value, or
/// why it sends only flushed WAL. The end of the log in each XLogData is the flush position.
inline constexpr char kParallelFlushSetting[] = "walwitness_sender.parallel_flush";
inline constexpr char kParallelFlushActive[] = "on";
/// Before each CopyBothResponse to a witness, the module also reports this parameter: the
/// postmaster's start time in microseconds since 1970.
inline constexpr char kIncarnationParameter[] = "walwitness_sender.incarnation";
/// How far the module sends beyond the flush position.
inline constexpr uint64_t kMaxUnflushedBytes = 1 << 20;

/// After `SET <this> = '<WAL file> <end offset> <size>'`, SHOW returns those bytes in hexadecimal.
inline constexpr char kWalRangeSetting[] = "walwitness.wal_range";
inline constexpr int kMaxWalRangeBytes = 1 << 20;

}  // namespace walwitness::postgres

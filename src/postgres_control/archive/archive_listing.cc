#include "postgres_control/archive/archive_listing.h"

#include <fmt/format.h>

#include <regex>
#include <sstream>

#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {
namespace {

// Files are listed after their status, so one that a checkpoint removes never seems unarchived.
constexpr std::string_view kListingQuery = R"(
SELECT last_archived_time > coalesce(last_failed_time, '-infinity'),
  last_failed_wal,
  (SELECT min(pid) FROM pg_stat_activity WHERE backend_type = 'archiver'),
  (SELECT string_agg(name, '/') FROM pg_ls_dir('pg_wal/archive_status') AS name),
  (SELECT string_agg(name, '/') FROM pg_ls_dir('pg_wal') AS name),
  coalesce(nullif(current_setting('walwitness.restore_command', true), ''),
    current_setting('restore_command')),
  current_setting('archive_command')
FROM pg_stat_archiver)";

std::set<std::string> split_names(const std::string& text) {
  std::set<std::string> names;
  std::istringstream input(text);
  for (std::string name; std::getline(input, name, '/');) names.insert(name);
  return names;
}

}  // namespace

std::string_view get_archive_listing_query() {
  return kListingQuery;
}

ArchiveListing parse_archive_listing(const PqResult& result) {
  ArchiveListing listing{.wal_files = split_names(result.get_text(0, 4)),
                         .status_files = split_names(result.get_text(0, 3)),
                         .failed_file = result.get_text(0, 1),
                         .has_succeeded = result.get_text(0, 0) == "t",
                         .restore_command = result.get_text(0, 5)};
  if (const Result<uint64_t> pid = parse_unsigned("pid", result.get_text(0, 2))) {
    listing.archiver_pid = *pid;
  }
  if (listing.restore_command.empty()) {
    listing.restore_command = derive_restore_command(result.get_text(0, 6));
  }
  return listing;
}

std::string derive_restore_command(const std::string& archive_command) {
  // The path has no shell syntax but optional double quotes, so the result runs nothing else.
  static const std::regex kPattern(
      R"re((?:test|\[) +! +-[ef] +("/[\w/.+@:, -]*%f[\w.]*"|/[\w/.+@:,-]*%f[\w.]*) )re"
      R"re(.*(?:\b(?:cp|mv|rsync|install) [^;&|]* |> *)\1 *$)re");
  std::smatch match;
  if (!std::regex_search(archive_command, match, kPattern)) return "";
  // With these options, gzip passes an uncompressed file through.
  return fmt::format("gzip -cdf < {} > %p", match.str(1));
}

}  // namespace walwitness::postgres

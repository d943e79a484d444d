#include "postgres_control/readiness/tablespace_marker.h"

#include "base/check.h"
#include "io/local_files.h"
#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

// An empty directory is the operator's decision to continue without the tables.
constexpr std::string_view kMarkerScript = R"sh(
read -r version <PG_VERSION
for directory in pg_tblspc/*/PG_"$version"_*; do
  [ -d "$directory" ] || continue
  oid=${directory#*/}
  record=pg_replslot/walwitness.tablespace_${oid%/*}
  marker=$(cat "$record" 2>/dev/null)
  [ -n "$marker" ] && [ -d "$directory/$marker" ] && continue
  files=$(ls "$directory")
  [ "$marker" = invalid ] && [ -n "$files" ] && continue
  if [ "$is_primary" != t ] && [ -n "$marker" ] && [ -n "$files" ]; then
    marker=invalid
  else
    marker=pgsql_tmp.walwitness_$(date +%s%N)
    mkdir "$directory/$marker" && sync "$directory" || exit
  fi
  printf %s "$marker" >"$record.$$" && sync "$record.$$" && mv "$record.$$" "$record" &&
    sync pg_replslot || exit
done)sh";

}  // namespace

std::string make_tablespace_marker_statement(const Configuration& configuration) {
  return fmt::format(
      "COPY (SELECT NOT pg_is_in_recovery() AND "
      "(extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint = {}) TO PROGRAM {}",
      configuration.primary.incarnation.value,
      quote_literal(fmt::format("read -r is_primary{}", kMarkerScript)));
}

Status update_tablespace_markers(const DataDirectory& directory, const TablespaceLayout& layout) {
  const std::filesystem::path& path = directory.get_path();
  if (!directory.has_file("pg_tblspc")) return {};
  ASSIGN_OR_RETURN(
      const ProcessResult result,
      run_monitored_process(
          {"env", "-C", path, "is_primary=f", "/bin/sh", "-c", std::string(kMarkerScript)}, {}));
  if (result.exit_status != 0) {
    return make_error(ErrorCode::kIoError, "cannot mark the tablespaces of {}: {}", path.string(),
                      result.standard_error);
  }
  for (const auto& [oid, location] : layout.locations) {
    const std::string name = "walwitness.tablespace_" + oid;
    if (read_file(path / "pg_replslot" / name).value_or("") != "invalid") continue;
    return make_error(ErrorCode::kCorruption,
                      "the server has replayed log without the volume of pg_tblspc/{}", oid);
  }
  return {};
}

}  // namespace walwitness::postgres

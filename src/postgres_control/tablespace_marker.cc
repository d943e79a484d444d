#include "postgres_control/tablespace_marker.h"

#include "base/check.h"
#include "io/local_files.h"
#include "postgres_control/server_program.h"

namespace walwitness::postgres {
namespace {

// An empty directory is the operator's decision to continue without the tables.
constexpr std::string_view kMarkerScript = R"sh(
[ -e standby.signal ] || exit 0
read -r version <PG_VERSION
for directory in pg_tblspc/*/PG_"$version"_*; do
  [ -d "$directory" ] || continue
  oid=${directory#*/}
  record=pg_replslot/walwitness.tablespace_${oid%/*}
  marker=$(cat "$record" 2>/dev/null)
  [ -n "$marker" ] && [ -d "$directory/$marker" ] && continue
  if [ -n "$marker" ] && [ -n "$(ls "$directory")" ]; then
    marker=invalid
  else
    marker=pgsql_tmp.walwitness_$(date +%s%N)
    mkdir "$directory/$marker" && sync "$directory" || exit
  fi
  printf %s "$marker" >"$record.$$" && sync "$record.$$" && mv "$record.$$" "$record" &&
    sync pg_replslot || exit
done)sh";

}  // namespace

std::string_view get_tablespace_marker_script() {
  return kMarkerScript;
}

std::string make_remove_tablespace_records_statement() {
  return make_program_statement("rm -f pg_replslot/walwitness.tablespace_*", {});
}

Status update_tablespace_markers(const DataDirectory& directory) {
  const std::filesystem::path& path = directory.get_path();
  if (!directory.has_file("pg_tblspc")) return {};
  ASSIGN_OR_RETURN(
      const ProcessResult result,
      run_monitored_process({"env", "-C", path, "/bin/sh", "-c", std::string(kMarkerScript)}, {}));
  if (result.exit_status != 0) {
    return make_error(ErrorCode::kIoError, "cannot mark the tablespaces of {}: {}", path.string(),
                      result.standard_error);
  }
  for (const auto& link : std::filesystem::directory_iterator(path / "pg_tblspc")) {
    const std::string name = "walwitness.tablespace_" + link.path().filename().string();
    if (read_file(path / "pg_replslot" / name).value_or("") != "invalid") continue;
    return make_error(ErrorCode::kCorruption,
                      "the server has replayed log without the volume of {}", link.path().string());
  }
  return {};
}

}  // namespace walwitness::postgres

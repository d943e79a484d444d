#include "postgres_control/commands/preload_lists.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

// The pattern has the syntax of SplitDirectoriesString in PostgreSQL's varlena.c.
constexpr std::string_view kListFormat = R"sql(
WITH files AS MATERIALIZED (SELECT * FROM pg_file_settings WHERE lower(name) = {0}),
  lists(kind, list) AS (VALUES ('loaded', current_setting({0})),
    ('configured', (SELECT setting FROM files ORDER BY seqno DESC LIMIT 1)),
    ('inherited', (SELECT setting FROM files WHERE sourcefile !~ '/postgresql[.]auto[.]conf$'
      ORDER BY seqno DESC LIMIT 1)))
SELECT kind, coalesce(replace(entry[1], '""', '"'), entry[2]), entry_index
FROM lists, regexp_matches(list,
    '"((?:[^"]|"")*)"|([^",[:space:]](?:[^,]*[^,[:space:]])?)', 'g')
  WITH ORDINALITY AS entries(entry, entry_index)
UNION ALL SELECT source, '', 0 FROM pg_settings WHERE name = {0} AND source = 'command line'
ORDER BY 3)sql";

/// pg_file_settings reports a value that needs a restart as an error, also before a reload.
constexpr std::string_view kOtherChangeQuery = R"(
SELECT string_agg(name, ', ') FROM (
    SELECT coalesce(lower(name), sourcefile) FROM pg_file_settings WHERE error IS NOT NULL
    UNION SELECT name FROM pg_settings WHERE pending_restart
    EXCEPT SELECT name FROM pg_settings WHERE source = 'command line') AS changes(name)
WHERE name <> 'shared_preload_libraries')";

/// A running server keeps what it has read from these files, but a start fails without them. LOAD
/// does not look for a loaded library whose entry is its exact path.
constexpr std::string_view kStartProblemFormat = R"(
SELECT format('%s has an error in line %s', current_setting('hba_file'), line_number)
  FROM pg_hba_file_rules WHERE error IS NOT NULL
UNION ALL SELECT format('%s is missing', setting) FROM pg_settings
  WHERE name IN ('ssl_cert_file', 'ssl_key_file', 'ssl_ca_file', 'ssl_crl_file') AND setting <> ''
    AND current_setting('ssl')::bool AND (pg_stat_file(setting, true)).size IS NULL
UNION ALL SELECT format('%s is missing', path) FROM unnest(ARRAY[{}]) AS path
  WHERE path ~ '/' AND path !~ '^[$]' AND (pg_stat_file(path, true)).size IS NULL
    AND (pg_stat_file(path || '.so', true)).size IS NULL)";

bool is_module(const std::string& library) {
  const std::filesystem::path name = std::filesystem::path(library).filename();
  return name == "walwitness" || name == "walwitness.so";
}

std::string format_literals(Libraries libraries) {
  for (std::string& library : libraries) library = quote_literal(library);
  return fmt::format("{}", fmt::join(libraries, ", "));
}

/// ALTER SYSTEM would take one literal for one library, and an empty one for a library too.
std::string make_list_statement(std::string_view setting, Libraries libraries) {
  return fmt::format("ALTER SYSTEM SET {} = {}", setting, format_literals(std::move(libraries)));
}

}  // namespace

Result<PreloadList> read_preload_list(ClusterClient& client, const Configuration& configuration,
                                      const Member& node, std::string_view setting) {
  ASSIGN_OR_RETURN(
      const PqResult result,
      client.run_query(configuration, node, fmt::format(kListFormat, quote_literal(setting))));
  PreloadList list{setting};
  for (const PqResult::Row& row : result.rows) {
    const std::string& kind = *row.at(0);
    const std::string& library = *row.at(1);
    list.is_on_command_line |= kind == "command line";
    if (library.empty()) continue;
    if (kind == "loaded") list.loaded.push_back(library);
    if (kind == "configured") list.configured.push_back(library);
    if (kind == "inherited") list.inherited.push_back(library);
  }
  return list;
}

std::string find_module(const Libraries& libraries) {
  const auto entry = std::ranges::find_if(libraries, is_module);
  return entry == libraries.end() ? "" : *entry;
}

Statements plan_module_addition(const PreloadList& list, const std::string& module) {
  if (list.is_on_command_line || !find_module(list.configured).empty() ||
      std::ranges::count(list.configured, module) > 0) {
    return {};
  }
  Libraries libraries = list.configured;
  libraries.push_back(module);
  return {make_list_statement(list.setting, std::move(libraries))};
}

Statements plan_module_removal(const PreloadList& list) {
  Libraries libraries = list.configured;
  if (libraries == list.inherited || std::erase_if(libraries, is_module) == 0) return {};
  if (libraries.empty() || libraries == list.inherited) return {make_reset_statement(list.setting)};
  return {make_list_statement(list.setting, std::move(libraries))};
}

Status check_preload_restart(ClusterClient& client, const Configuration& configuration,
                             const Member& node) {
  ASSIGN_OR_RETURN(const PreloadList list,
                   read_preload_list(client, configuration, node, kSharedPreloadSetting));
  if (list.is_on_command_line || !find_module(list.loaded).empty() ||
      find_module(list.configured).empty()) {
    return make_error(ErrorCode::kNotFound, "a restart would not add the module to {}",
                      list.setting);
  }
  Libraries other_libraries = list.configured;
  std::erase_if(other_libraries, is_module);
  ASSIGN_OR_RETURN(const PqResult result,
                   client.run_query(configuration, node, std::string(kOtherChangeQuery)));
  const std::string changes =
      other_libraries == list.loaded ? result.get_text(0, 0) : std::string(list.setting);
  if (!changes.empty()) {
    return make_error(ErrorCode::kConflict, "a restart would apply other changes of {}", changes);
  }
  ASSIGN_OR_RETURN(
      const PqResult problems,
      client.run_query(configuration, node,
                       fmt::format(kStartProblemFormat, format_literals(list.configured))));
  if (!problems.rows.empty()) {
    return make_error(ErrorCode::kConflict, "the server would not start, because {}",
                      problems.get_text(0, 0));
  }
  // For a library that is loaded, this only looks for its file.
  for (const std::string& library : list.configured) {
    RETURN_IF_ERROR(client.run_query(configuration, node, "LOAD " + quote_literal(library)));
  }
  return {};
}

}  // namespace walwitness::postgres

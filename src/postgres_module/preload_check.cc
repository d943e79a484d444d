#include "postgres_module/preload_check.h"

#include "postgres_module/server_headers.h"

extern "C" {
#include <utils/varlena.h>
}

namespace walwitness::postgres_module {
namespace {

List* split_libraries(const char* text) {
  List* libraries = NIL;
  return SplitDirectoriesString(pstrdup(text), ',', &libraries) ? libraries : NIL;
}

/// "$libdir/name.so" and "name" are the same library.
char* get_library_name(const List* libraries, int index) {
  const auto* path = static_cast<const char*>(list_nth(libraries, index));
  const char* separator = last_dir_separator(path);
  const char* name = separator ? separator + 1 : path;
  const size_t size = strlen(name);
  return pnstrdup(name, size > 3 && strcmp(name + size - 3, ".so") == 0 ? size - 3 : size);
}

bool contains_library(const List* libraries, const char* name) {
  for (int index = 0; index < list_length(libraries); ++index) {
    if (strcmp(get_library_name(libraries, index), name) == 0) return true;
  }
  return false;
}

}  // namespace

void report_ignored_libraries() {
  if (!process_shared_preload_libraries_in_progress || IsUnderPostmaster) return;
  ConfigVariable* first = nullptr;
  ConfigVariable* last = nullptr;
  ParseConfigFile(ConfigFileName, /*strict=*/false, nullptr, 0, 0, DEBUG2, &first, &last);
  const ConfigVariable* setting = nullptr;
  for (const ConfigVariable* entry = first; entry; entry = entry->next) {
    if (entry->name && pg_strcasecmp(entry->name, "shared_preload_libraries") == 0) setting = entry;
  }
  const List* loaded = split_libraries(shared_preload_libraries_string);
  const List* listed = setting ? split_libraries(setting->value) : NIL;
  for (int index = 0; index < list_length(listed); ++index) {
    const char* name = get_library_name(listed, index);
    if (contains_library(loaded, name)) continue;
    ereport(WARNING,
            errmsg("library \"%s\" is not preloaded, although shared_preload_libraries in \"%s\" "
                   "line %d names it",
                   name, setting->filename, setting->sourceline),
            errdetail("postgresql.auto.conf or the command line overrides that list with \"%s\". "
                      "\"walwitness postgres attach\" writes it to postgresql.auto.conf.",
                      shared_preload_libraries_string),
            errhint("Add the library with ALTER SYSTEM on each node, keep the walwitness module in "
                    "the list, and restart."));
  }
  FreeConfigVariables(first);
}

}  // namespace walwitness::postgres_module

#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Whether the postmaster has begun a shutdown, which it records before it signals any process.
/// Raises no error.
inline bool is_server_stopping() {
  FILE* file = fopen("postmaster.pid", "re");
  if (file == nullptr) return false;
  char line[MAXPGPATH] = "";
  for (int number = 1; number <= LOCK_FILE_LINE_PM_STATUS; ++number) {
    if (fgets(line, sizeof(line), file) == nullptr) break;
  }
  fclose(file);
  return strncmp(line, PM_STATUS_STOPPING, strlen(PM_STATUS_STOPPING)) == 0;
}

}  // namespace walwitness::postgres_module

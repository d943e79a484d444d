#include "postgres_control/archive_barrier.h"

#include <fmt/format.h>

#include <regex>

namespace walwitness::postgres {

std::string get_archive_barrier_name(TimelineId timeline) {
  return fmt::format("{:08X}00000000.ready", timeline);
}

bool is_archive_barrier_name(const std::string& name) {
  static const std::regex kPattern(R"([0-9A-F]{8}00000000\.ready)");
  return std::regex_match(name, kPattern);
}

std::string make_create_barrier_statement(TimelineId timeline) {
  return fmt::format(
      "COPY (SELECT 'mkdir -p {0}; touch {0}' WHERE current_setting('archive_mode') = 'on') TO "
      "PROGRAM 'sh -e'",
      "pg_wal/archive_status/" + get_archive_barrier_name(timeline));
}

std::string make_remove_barriers_statement() {
  return "COPY (SELECT pid FROM pg_stat_activity WHERE backend_type = 'archiver') TO PROGRAM "
         "'rm -df pg_wal/archive_status/????????00000000.ready && xargs -r kill -USR1'";
}

}  // namespace walwitness::postgres

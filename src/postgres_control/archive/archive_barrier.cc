#include "postgres_control/archive/archive_barrier.h"

#include <fmt/format.h>

#include <regex>

#include "base/logging.h"
#include "postgres/archive_barrier_lease.h"

namespace walwitness::postgres {
namespace {

std::string get_link_name(const std::string& barrier_name) {
  return barrier_name.substr(0, barrier_name.find('.'));
}

}  // namespace

std::string get_archive_barrier_name(TimelineId timeline) {
  return fmt::format("{:08X}00000000.ready", timeline);
}

bool is_archive_barrier_name(const std::string& name) {
  static const std::regex kPattern(R"([0-9A-F]{8}00000000\.ready)");
  return std::regex_match(name, kPattern);
}

std::string make_create_barrier_statement(TimelineId timeline) {
  const std::string name = get_archive_barrier_name(timeline);
  return fmt::format(
      "COPY (SELECT 'ln -sfn walwitness_barrier pg_wal/{0}; mkdir -p {1}; touch {1}' WHERE "
      "current_setting('archive_mode') = 'on') TO PROGRAM 'sh -e'",
      get_link_name(name), "pg_wal/archive_status/" + name);
}

std::string make_remove_barrier_command(const std::string& name) {
  return fmt::format("rm -df {} ../{}", name, get_link_name(name));
}

std::string make_remove_barriers_statement() {
  return "COPY (SELECT pid FROM pg_stat_activity WHERE backend_type = 'archiver') TO PROGRAM "
         "'rm -df pg_wal/archive_status/????????00000000.ready pg_wal/????????00000000 && "
         "xargs -r kill -USR1'";
}

void remove_expired_barriers(const std::filesystem::path& wal_directory) {
  namespace filesystem = std::filesystem;
  const auto expiry_time =
      filesystem::file_time_type::clock::now() - std::chrono::seconds(kBarrierLeaseSeconds);
  std::error_code error;
  for (const auto& entry :
       filesystem::directory_iterator(wal_directory / "archive_status", error)) {
    const std::string name = entry.path().filename();
    // A controller or the module can remove it meanwhile.
    if (!entry.is_directory(error) || !is_archive_barrier_name(name) ||
        entry.last_write_time(error) > expiry_time || !filesystem::remove(entry, error)) {
      continue;
    }
    filesystem::remove(wal_directory / get_link_name(name), error);
    log_warning(
        "removed archive barrier {}, because no controller has renewed it; the archive can "
        "lack WAL of earlier timelines",
        entry.path().string());
  }
}

}  // namespace walwitness::postgres

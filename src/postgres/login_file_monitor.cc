#include "postgres/login_file_monitor.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cstdlib>

namespace walwitness::postgres {
namespace {

constexpr Duration kReadInterval = std::chrono::seconds(1);

std::string get_variable(const char* name, const std::string& default_value) {
  const char* value = ::secure_getenv(name);
  return value == nullptr ? default_value : value;
}

std::vector<std::string> list_paths(const std::string& password_file) {
  const std::string home = get_variable("HOME", "");
  return {password_file.empty() ? get_variable("PGPASSFILE", home + "/.pgpass") : password_file,
          get_variable("PGSSLROOTCERT", home + "/.postgresql/root.crt"),
          get_variable("PGSSLCRL", home + "/.postgresql/root.crl"),
          get_variable("PGSSLCERT", home + "/.postgresql/postgresql.crt"),
          get_variable("PGSSLKEY", home + "/.postgresql/postgresql.key")};
}

uint64_t compute_fingerprint(const std::vector<std::string>& paths) {
  std::string text;
  for (const std::string& path : paths) {
    struct stat status{};
    std::ignore = ::stat(path.c_str(), &status);
    text += fmt::format("{} {} {} ", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  }
  return std::hash<std::string>{}(text);
}

}  // namespace

LoginFileMonitor::LoginFileMonitor(EventLoop& loop, const std::string& password_file)
    : loop_(loop),
      paths_(list_paths(password_file)),
      fingerprint_(compute_fingerprint(paths_)),
      timer_(loop.create_timer([this] { read_files(); })) {
  timer_->start(kReadInterval);
}

void LoginFileMonitor::read_files() {
  const auto fingerprint = std::make_shared<uint64_t>();
  loop_.run_blocking([fingerprint, paths = paths_] { *fingerprint = compute_fingerprint(paths); },
                     lifetime_.guard([this, fingerprint] {
                       fingerprint_ = *fingerprint;
                       timer_->start(kReadInterval);
                     }));
}

}  // namespace walwitness::postgres

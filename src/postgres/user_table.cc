#include "postgres/user_table.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "base/check.h"
#include "base/logging.h"
#include "io/local_files.h"
#include "walwitness/configuration.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kReloadInterval = std::chrono::seconds(1);
constexpr size_t kSaltBytes = 16;
constexpr uint64_t kMaxFileBytes = 4 * kMiB;

std::string derive_salt(std::string_view salt_key, std::string_view user) {
  return compute_hmac(salt_key, user).substr(0, kSaltBytes);
}

Result<ScramVerifier> parse_secret(std::string_view secret, std::string salt) {
  if (secret.starts_with(kScramMechanism)) return parse_scram_verifier(secret);
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (!secret.empty() && std::ranges::all_of(secret, is_printable)) {
    return derive_scram_verifier(secret, std::move(salt));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected USER STREAM SECRET, where SECRET is a SCRAM verifier or a password "
                    "of printable ASCII characters");
}

Status add_user(UserMap& users, const std::string& line, std::string_view salt_key) {
  std::istringstream fields(line.substr(0, line.find_last_not_of(" \t\r") + 1));
  std::string name;
  std::string secret;
  User user;
  if (!(fields >> name) || name.starts_with('#')) return {};
  std::getline(fields >> user.stream >> std::ws, secret);
  ASSIGN_OR_RETURN(user.verifier, parse_secret(secret, derive_salt(salt_key, name)));
  if (!validate_name("stream", user.stream)) {
    return make_error(ErrorCode::kInvalidArgument, "the second field is not a stream name");
  }
  if (users.emplace(name, std::move(user)).second) return {};
  return make_error(ErrorCode::kInvalidArgument, "an earlier line has the same user");
}

Result<std::string> read_private_file(const std::string& path) {
  using std::filesystem::perms;
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "{}", error.message());
  if (!is_regular_file(status)) {
    return make_error(ErrorCode::kInvalidArgument, "it is not a regular file");
  }
  if ((status.permissions() & (perms::others_all | perms::group_write)) != perms::none) {
    return make_error(ErrorCode::kPermissionDenied, "its mode must be 0640 or stricter");
  }
  return read_file(path, kMaxFileBytes);
}

}  // namespace

Result<UserMap> parse_users(std::string_view content, std::string_view salt_key) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  UserMap users;
  std::istringstream lines{std::string(content)};
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    if (const Status status = add_user(users, line, salt_key); !status) {
      return make_error(status.error().code, "line {}: {}", line_number, status.error().message);
    }
  }
  return users;
}

UserTable::UserTable(EventLoop& loop, std::string path)
    : loop_(loop),
      path_(std::move(path)),
      salt_key_(generate_secret(2 * kSaltBytes)),
      reload_timer_(loop.create_timer([this] { start_reload(); })) {
  reload_timer_->start(kReloadInterval);
}

Result<std::unique_ptr<UserTable>> UserTable::load(EventLoop& loop, const std::string& path) {
  std::unique_ptr<UserTable> table(new UserTable(loop, path));
  ASSIGN_OR_RETURN(table->snapshot_, read_snapshot(path, table->salt_key_, nullptr));
  return table;
}

Result<UserTable::SnapshotPointer> UserTable::read_snapshot(const std::string& path,
                                                            std::string_view salt_key,
                                                            SnapshotPointer previous) {
  const auto describe = [&](const Error& error) {
    return make_error(error.code, "PostgreSQL users file '{}': {}", path, error.message);
  };
  Result<std::string> content = read_private_file(path);
  if (!content) return describe(content.error());
  if (previous && previous->content == *content) return previous;
  Result<UserMap> users = parse_users(*content, salt_key);
  if (!users) return describe(users.error());
  return std::make_shared<const Snapshot>(Snapshot{std::move(*content), std::move(*users)});
}

User UserTable::get_user(const std::string& name) const {
  const auto user = snapshot_->users.find(name);
  if (user != snapshot_->users.end()) return user->second;
  return {.verifier = {.salt = derive_salt(salt_key_, name)}};
}

void UserTable::start_reload() {
  const auto result = std::make_shared<Result<SnapshotPointer>>();
  loop_.run_blocking([result, path = path_, salt_key = salt_key_,
                      previous = snapshot_] { *result = read_snapshot(path, salt_key, previous); },
                     lifetime_.guard([this, result] { finish_reload(*result); }));
}

void UserTable::finish_reload(const Result<SnapshotPointer>& snapshot) {
  reload_timer_->start(kReloadInterval);
  const std::string error = snapshot ? "" : snapshot.error().message;
  if (std::exchange(last_error_, error) != error && !snapshot) {
    log_warning("{}; the previous users stay in effect", error);
  }
  if (!snapshot || *snapshot == snapshot_) return;
  snapshot_ = *snapshot;
  ++fingerprint_;
  log_info("loaded {} PostgreSQL users from '{}'", snapshot_->users.size(), path_);
}

}  // namespace walwitness::postgres

#pragma once

#include <map>
#include <memory>
#include <string>

#include "postgres/scram.h"
#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

namespace walwitness::postgres {

struct User {
  /// The only stream that this user can open. Empty for an unknown user.
  std::string stream;
  ScramVerifier verifier;
};

using UserMap = std::map<std::string, User>;

/// Parses lines of "USER STREAM SECRET", where SECRET is a SCRAM verifier or an ASCII password.
/// Salts for passwords are derived from `salt_key`. Error messages quote no part of `content`.
Result<UserMap> parse_users(std::string_view content, std::string_view salt_key);

/// The users that may stream from a witness. Follows changes to their file.
class UserTable {
 public:
  /// Blocks.
  static Result<std::unique_ptr<UserTable>> load(EventLoop& loop, const std::string& path);

  /// An unknown user gets a stable salt and no keys, so that a client cannot tell that it is
  /// unknown.
  User get_user(const std::string& name) const;
  /// Changes with the users in effect, and reveals nothing about their secrets.
  uint64_t get_fingerprint() const { return fingerprint_; }

 private:
  struct Snapshot {
    std::string content;
    UserMap users;
  };
  using SnapshotPointer = std::shared_ptr<const Snapshot>;

  UserTable(EventLoop& loop, std::string path);
  /// Returns `previous` if the file's content is unchanged.
  static Result<SnapshotPointer> read_snapshot(const std::string& path, std::string_view salt_key,
                                               SnapshotPointer previous);
  void start_reload();
  void finish_reload(const Result<SnapshotPointer>& snapshot);

  EventLoop& loop_;
  const std::string path_;
  const std::string salt_key_;
  SnapshotPointer snapshot_;
  uint64_t fingerprint_ = loop_.generate_random();
  std::string last_error_;
  std::unique_ptr<Timer> reload_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres

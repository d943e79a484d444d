#pragma once

#include <string>

#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

namespace walwitness::postgres {

/// Notices changes of the files that libpq reads for each login of this process: the password
/// file, the certificates, the key and the revocation list.
class LoginFileMonitor {
 public:
  /// An empty `password_file` selects libpq's default.
  LoginFileMonitor(EventLoop& loop, const std::string& password_file);

  /// Changes within about a second of a file's content, owner or mode.
  uint64_t get_fingerprint() const { return fingerprint_; }

 private:
  void read_files();

  EventLoop& loop_;
  const std::vector<std::string> paths_;
  uint64_t fingerprint_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres

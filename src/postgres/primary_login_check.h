#pragma once

#include "postgres/pq_connection.h"
#include "walwitness/configuration.h"

namespace walwitness::postgres {

/// Logs in to a database node as a witness would if the node were its primary: for replication, and
/// for SQL. Destruction cancels the check.
class PrimaryLoginCheck {
 public:
  /// `on_done` may destroy the check.
  PrimaryLoginCheck(EventLoop& loop, const Configuration& configuration, const Member& node,
                    const std::string& password_file, Callback<void> on_done);

 private:
  void finish_login(std::string_view purpose, const Result<PqResult>& result);

  const std::string user_;
  PqConnection replication_connection_;
  PqConnection sql_connection_;
  Callback<void> on_done_;
  int running_count_ = 2;
};

}  // namespace walwitness::postgres

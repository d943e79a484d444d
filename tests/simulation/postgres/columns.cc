// The columns of the queries with which the driver and the witness read a server's state.

#include <fmt/ranges.h>

#include "base/check.h"
#include "postgres/module_protocol.h"
#include "tests/simulation/postgres/recovery.h"
#include "tests/simulation/postgres/session.h"
#include "tests/simulation/postgres/sql_text.h"

namespace walwitness::simulation {
namespace {

using postgres::format_lsn;
using postgres::kUnverifiedLogSetting;
using Value = std::optional<std::string>;
using Column = std::function<Value(Server& server, const std::string& expression)>;

Value format_bool(bool value) {
  return value ? "t" : "f";
}

Value format_timeline(TimelineId timeline) {
  return fmt::format("{:08X}", timeline);
}

Column make_constant(const Value& value) {
  return [value](Server&, const std::string&) { return value; };
}

template <typename Function>
Column make_column(Function function) {
  return [function](Server& server, const std::string&) -> Value { return function(server); };
}

TimelineId find_own_timeline(const Server& server) {
  if (!server.recovery) return server.position.timeline;
  const WalDirectory& wal = server.files.wal;
  TimelineId timeline = std::max(1U, server.recovery->get_receiver_timeline());
  for (const auto& [key, content] : wal.segments) {
    if (wal.history_files.contains(key.second)) timeline = std::max(timeline, key.second);
  }
  return timeline;
}

Value read_own_history(const Server& server) {
  const auto& files = server.files.wal.history_files;
  const auto file = files.find(find_own_timeline(server));
  return file == files.end() ? Value() : file->second;
}

Value get_newest_timeline(const Server& server) {
  const auto& files = server.files.wal.history_files;
  return files.empty() ? Value() : format_timeline(files.rbegin()->first);
}

Value read_newest_history(const Server& server) {
  const auto& files = server.files.wal.history_files;
  return files.empty() ? Value() : files.rbegin()->second;
}

Value get_oldest_segment(const Server& server) {
  const Lsn lsn = server.files.wal.segments.begin()->first.first;
  return postgres::get_segment_file_name(1, lsn, kWalSegmentBytes).substr(8);
}

Value list_slots(const Server& server) {
  std::string text;
  for (const auto& [name, lsn] : server.files.slots) text += name + " " + format_lsn(lsn) + " ";
  return text;
}

Value list_reply_times(const Server& server) {
  std::string text;
  for (const Session& session : server.sessions) {
    if (!session.is_synchronous()) continue;
    text += fmt::format("{}{}", text.empty() ? "" : " ",
                        session.get_reply_time().time_since_epoch() / std::chrono::microseconds(1));
  }
  return text;
}

Value get_wait_event(const Server& server) {
  return server.recovery ? server.recovery->get_wait_event() : "";
}

Value count_witness_senders(Server& server, const std::string& expression) {
  const std::string name = list_literals(expression).front();
  return std::to_string(std::ranges::count_if(server.sessions, [&](const Session& session) {
    return session.is_streaming() && session.get_application_name() == name;
  }));
}

Value has_term_slot(Server& server, const std::string& expression) {
  return format_bool(!server.recovery && server.files.slots.contains(list_literals(expression)[0]));
}

Value get_setting(Server& server, const std::string& expression) {
  return server.settings[list_literals(expression).front()];
}

/// The first entry whose text occurs in an expression evaluates it.
const std::vector<std::pair<std::string_view, Column>> kColumns = {
    {"pg_tblspc", make_constant("")},
    {"walwitness_backup_", make_constant("")},
    {"missing_tablespaces", make_constant("")},
    {"lower(application_name) =", count_witness_senders},
    {"NOT pg_is_in_recovery()", has_term_slot},
    {"pg_last_wal_receive_lsn()", make_column([](Server& server) {
       return format_lsn(server.recovery ? server.recovery->get_receive_lsn() : Lsn{});
     })},
    {"_lsn()", make_column([](Server& server) { return format_lsn(server.position.lsn); })},
    {"timeline_id",
     make_column([](Server& server) { return std::to_string(server.files.checkpoint.timeline); })},
    {"|| own ||", make_column(read_own_history)},
    {"SELECT own",
     make_column([](Server& server) { return format_timeline(find_own_timeline(server)); })},
    {"8) FROM newest", make_column(get_newest_timeline)},
    {"FROM newest", make_column(read_newest_history)},
    {"FROM steps", make_column(get_oldest_segment)},
    {"system_identifier", make_constant(std::to_string(kPostgresSystemId.value))},
    {"pg_postmaster_start_time",
     make_column([](Server& server) { return std::to_string(server.incarnation.value); })},
    {kUnverifiedLogSetting, make_column([](Server& server) {
       return format_bool(server.settings[kUnverifiedLogSetting] == "on" ||
                          server.files.settings[kUnverifiedLogSetting] == "on");
     })},
    {"failover_slots", make_constant("")},
    {"file_values", make_column([](Server& server) {
       return server.files.settings["synchronous_standby_names"];
     })},
    {"restart_lsn", make_column(list_slots)},
    {"reply_time", make_column(list_reply_times)},
    {"wait_event_type FROM", make_constant("IPC")},
    {"wait_event FROM", make_column(get_wait_event)},
    {"'RecoveryConflict'", make_column([](Server& server) {
       return format_bool(get_wait_event(server)->starts_with("RecoveryConflict"));
     })},
    {"'archive_mode'",
     make_column([](Server& server) { return format_bool(server.behavior.has_archive); })},
    {"has_own_receiver", make_column([](Server& server) {
       return format_bool(server.recovery && server.recovery->has_own_receiver());
     })},
    {"'max_replication_slots'", make_constant("10")},
    {"'max_wal_senders'", make_constant("10")},
    {"recovery_min_apply_delay", make_constant("f")},
    {"postmaster_activity", make_constant("")},
    {"postmaster.pid", make_constant("f")},
    {"'detached'", make_constant("f")},
    {"pg_conf_load_time", make_constant("f")},
    {"pg_db_role_setting", make_constant("0")},
    {"'walwitness.enforce'", make_constant("on")},
    {"'walwitness.version'", make_constant("t")},
    {"AS consumer", make_constant(std::nullopt)},
    {"IS NOT NULL", make_constant("t")},
    {"is_standby", make_column([](Server& server) { return format_bool(!!server.recovery); })},
    {"current_setting(", get_setting},
    {"pg_is_in_recovery()",
     make_column([](Server& server) { return format_bool(!!server.recovery); })},
};

}  // namespace

Value evaluate_column(Server& server, const std::string& expression) {
  const auto column = std::ranges::find_if(
      kColumns, [&](const auto& entry) { return contains_text(expression, entry.first); });
  CHECK(column != kColumns.end(), "the model of PostgreSQL lacks the column {}", expression);
  return column->second(server, expression);
}

}  // namespace walwitness::simulation

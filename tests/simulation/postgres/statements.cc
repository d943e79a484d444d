// The parts of Session that run the SQL of the driver and the witness, which they recognize by
// text.

#include <regex>
#include <sstream>

#include "io/base64.h"
#include "tests/simulation/postgres/recovery.h"
#include "tests/simulation/postgres/session.h"
#include "tests/simulation/postgres/sql_text.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;
using postgres::format_lsn;
using postgres::parse_lsn;

/// These find no problem and change nothing that the model has.
constexpr std::string_view kEmptyStatements[] = {"WITH file_settings",
                                                 "ALTER SYSTEM RESET application_name",
                                                 "readiness_check",
                                                 "mkdir -p pg_wal/archive_status/",
                                                 "rm -df pg_wal/archive_status/",
                                                 "AS slot",
                                                 "FROM pg_stat_archiver",
                                                 "SET LOCAL",
                                                 "SELECT set_config(",
                                                 "PERFORM set_config(",
                                                 "FROM pg_replication_slots, pg_settings",
                                                 "wal_status = 'lost'",
                                                 "synchronized_standby_slots",
                                                 "'sync_replication_slots'",
                                                 "AND NOT active AND restart_lsn"};

}  // namespace

void Session::run_statement() {
  if (statements_.front().starts_with("PREPARE ") || statements_.front() == "DEALLOCATE ALL") {
    const size_t offset = statements_.front().find(" AS");
    prepared_statement_ = offset == std::string::npos ? "" : statements_.front().substr(offset + 3);
    return finish_statement();
  }
  const std::string statement =
      statements_.front().starts_with("EXECUTE ") ? prepared_statement_ : statements_.front();
  if (statement.empty())
    return server_.report.add_violation("unknown_command", "nothing is prepared");
  const auto has = [&](std::string_view part) { return contains_text(statement, part); };
  Recovery* recovery = server_.recovery.get();
  if (statement.starts_with("SHOW ")) {
    return finish_statement(Rows{{server_.settings.at(statement.substr(5))}});
  }
  if (const auto command = postgres::parse_replication_command(statement)) {
    return run_replication_command(*command);
  }
  if (has("FROM pg_catalog.pg_settings")) {
    Rows rows;
    for (const auto& [name, value] : server_.settings) rows.push_back({name, value});
    return finish_statement(rows);
  }
  if (std::ranges::any_of(kEmptyStatements, has)) return finish_statement(Rows{});
  if (statement.starts_with("DO $$")) return take_lock();
  if (has("SET ")) return apply_set_statement(statement);
  if (has("_physical_replication_slot(")) return create_slot(statement);
  if (has("pg_drop_replication_slot(")) return drop_slot(statement);
  if (has("pg_replication_slot_advance(")) return advance_slot(statement);
  if (has("pg_create_restore_point(")) return write_end_record();
  if (has("TO PROGRAM")) return run_program(statement);
  if (has("pg_read_binary_file(") && has("pg_wal/")) return read_wal_sample(statement);

  Rows rows;
  if (has("pg_advisory_unlock_all()")) {
    if (server_.lock_owner == this) server_.lock_owner = nullptr;
  } else if (has("pg_reload_conf()")) {
    server_.reload_settings();
  } else if (has("pg_promote(")) {
    if (recovery) recovery->request_promotion();
  } else if (has("pg_wal_replay_resume()")) {
    server_.behavior.is_replay_paused = false;
  } else if (has("locktype = 'virtualxid'")) {
    server_.behavior.is_replay_blocked = false;
  } else if (has("conninfo ~ 'walwitness_handover'")) {
    rows = {{recovery && recovery->has_handover_receiver() ? "t" : "f", "f", "f"}};
  } else if (has("'catchup'")) {
    const bool has_sender = std::ranges::any_of(server_.sessions, [](const Session& session) {
      return session.is_streaming() && session.get_application_name() == "walwitness_handover";
    });
    rows = {{has_sender ? "t" : "f"}};
  } else if (has("error IS NOT NULL")) {
    rows = {{"its postmaster does not reload"}};
  } else if (has("DESC LIMIT 100")) {
    for (const auto& [timeline, content] : server_.files.wal.history_files) {
      rows.push_back({fmt::format("{:08X}", timeline), content});
    }
  } else if (has("SELECT restart_lsn, least(")) {
    rows = {{format_lsn(server_.files.slots.at(list_literals(statement).front())),
             format_lsn(server_.position.lsn)}};
  } else {
    rows.emplace_back();
    for (const std::string& expression : list_columns(statement)) {
      rows.front().push_back(evaluate_column(server_, expression));
    }
  }
  finish_statement(rows);
}

void Session::take_lock() {
  if (server_.lock_owner && server_.lock_owner != this) return schedule_statement(3ms);
  server_.lock_owner = this;
  finish_statement();
}

void Session::apply_set_statement(const std::string& statement) {
  const std::vector<std::string> words = split_sql(statement, " ");
  if (statement.starts_with("ALTER SYSTEM SET ")) {
    server_.report.add_trace("{}: {}", server_.get_name(), statement);
    server_.files.settings[words[3]] = list_literals(statement).front();
  } else if (statement == "ALTER SYSTEM RESET recovery_end_command") {
    server_.files.settings[words[3]].clear();
  } else if (words[1] == "idle_session_timeout") {
    has_idle_timeout_ = words[3] != "0";
  } else {
    // The term exchange, which returns after a second because no client reads.
    return server_.run_after(1s, lifetime_.guard([this] { finish_statement(); }));
  }
  finish_statement();
}

void Session::create_slot(const std::string& statement) {
  auto& slots = server_.files.slots;
  const std::vector<std::string> names = list_literals(statement);
  const bool is_copy = contains_text(statement, "pg_copy_");
  const std::string& name = names[is_copy];
  // The witness's form requires a second slot, and the absence of the first.
  if (contains_text(statement, "NOT EXISTS") &&
      (slots.contains(name) || !slots.contains(names[1]))) {
    return finish_statement();
  }
  if (is_copy && !slots.contains(names[0])) return fail_statement("42704", "no slot to copy");
  const Lsn reserved_lsn = statement.ends_with(", false)") ? Lsn{} : server_.files.checkpoint.lsn;
  const Lsn lsn = is_copy ? slots.at(names[0]) : reserved_lsn;
  if (!slots.try_emplace(name, lsn).second) return fail_statement("42710", "the slot exists");
  server_.report.add_trace("{} creates slot {} at {}", server_.get_name(), name, format_lsn(lsn));
  finish_statement();
}

void Session::drop_slot(const std::string& statement) {
  const std::string name = list_literals(list_literals(statement).front()).front();
  server_.report.add_trace("{} drops slot {}", server_.get_name(), name);
  if (Session* owner = server_.find_slot_owner(name)) owner->close();
  server_.files.slots.erase(name);
  finish_statement();
}

/// The literals are the limit, the standbys' position, the commit position, zero and the slot.
void Session::advance_slot(const std::string& statement) {
  const std::vector<std::string> values = list_literals(statement);
  const auto slot = server_.files.slots.find(values.back());
  const Lsn checkpoint_lsn = server_.files.checkpoint.lsn;
  if (slot != server_.files.slots.end() && checkpoint_lsn < parse_lsn(values.at(2)).value()) {
    slot->second = std::max(slot->second, std::min(checkpoint_lsn, parse_lsn(values[1]).value()));
  }
  finish_statement();
}

void Session::write_end_record() {
  if (server_.recovery) return fail_statement("55000", "recovery is in progress");
  const auto end_lsn = std::make_shared<Lsn>();
  server_.insert_record({.size = 98},
                        [&server = server_, end_lsn] { *end_lsn = server.position.lsn; });
  // The local commit that flushes it.
  server_.insert_record({.size = 34}, lifetime_.guard([this, end_lsn] {
    finish_statement(Rows{{format_lsn(*end_lsn)}});
  }));
}

void Session::run_program(const std::string& statement) {
  if (contains_text(statement, "touch standby.signal")) {
    server_.report.add_count("total: demotions");
    server_.files.is_standby = true;
    return finish_statement();
  }
  // No shutdown is clean, so a demoted node can have log that its successor lacks.
  if (contains_text(statement, "kill -")) {
    server_.report.add_count("total: nodes stopped by a controller");
    return server_.process.crash();
  }
  static const std::regex kHistoryCommand(R"(test -e \.\./(\w{8})\.history \|\| \{ echo (\S+) .*)");
  std::istringstream script(list_literals(statement).front());
  for (std::string command; std::getline(script, command);) {
    if (command.starts_with(": > walwitness_position_")) continue;
    std::smatch match;
    if (!std::regex_match(command, match, kHistoryCommand)) {
      return server_.report.add_violation("unknown_command", "{}", command);
    }
    server_.files.wal.history_files.try_emplace(std::stoul(match[1], nullptr, 16),
                                                decode_base64(match.str(2)).value());
  }
  finish_statement();
}

/// Runs make_sample_end_query, make_sample_hash_query and make_comparison_query.
void Session::read_wal_sample(const std::string& statement) {
  const std::vector<std::string> values = list_literals(statement);
  const bool is_comparison = values.front().starts_with("pg_wal/");
  const std::string name = values[is_comparison ? 0 : 1].substr(7);
  const auto timeline = static_cast<TimelineId>(std::stoul(name.substr(0, 8), nullptr, 16));
  const Lsn segment_lsn{std::stoul(name.substr(8), nullptr, 16) * kWalSegmentBytes};
  const WalDirectory& wal = server_.files.wal;
  if (!is_comparison) {
    const Lsn end_lsn = parse_lsn(values.front()).value();
    const size_t offset = wal.read_bytes(timeline, segment_lsn, end_lsn - segment_lsn)
                              .value_or("")
                              .find_last_not_of('\0');
    return finish_statement(
        Rows{{format_lsn(offset == std::string::npos ? end_lsn : segment_lsn + (offset + 1))}});
  }
  const size_t separator = statement.find(',');
  const size_t offset = std::stoul(statement.substr(separator + 1));
  const size_t size = std::stoul(statement.substr(statement.find(',', separator + 1) + 1));
  // An empty sample can start at the end of the file, which is an LSN of the next segment.
  const auto bytes = wal.read_bytes(timeline, segment_lsn, offset + size);
  if (!bytes) return finish_statement(Rows{{std::nullopt}});
  std::string text;
  for (const char byte : bytes->substr(offset))
    text += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  if (contains_text(statement, "sha256(")) return finish_statement(Rows{{text}});
  finish_statement(Rows{{text == values[1] ? "t" : "f"}});
}

}  // namespace walwitness::simulation

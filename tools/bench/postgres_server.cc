#include "tools/bench/postgres_server.h"

#include "base/check.h"
#include "postgres/naming.h"
#include "postgres/primary_settings.h"
#include "postgres/replication_command.h"
#include "tools/bench/wal_generator.h"

namespace walwitness::bench {
namespace {

using postgres::encode_message;
using postgres::FieldWriter;

/// The limit of a walsender.
constexpr uint64_t kMaxMessageBytes = 128 * kKiB;
/// A walsender blocks on a full socket.
constexpr size_t kMaxQueuedBytes = 512 * kKiB;

std::string encode_greeting() {
  std::string output = encode_message('R', FieldWriter().write_integer(uint32_t{0}).take_output());
  for (const auto& [name, value] : std::map<std::string_view, std::string_view>{
           {"server_version", "15.13"}, {"in_hot_standby", "off"}}) {
    output +=
        encode_message('S', FieldWriter().write_string(name).write_string(value).take_output());
  }
  return output + postgres::encode_ready_for_query();
}

std::string get_setting_value(const std::string& name) {
  if (name == "wal_segment_size") return fmt::format("{}MB", WalGenerator::kSegmentBytes / kMiB);
  if (name == "wal_block_size") return std::to_string(WalGenerator::kPageBytes);
  return name == "data_directory_mode" ? "0700" : "";
}

}  // namespace

Result<std::unique_ptr<PostgresServer>> PostgresServer::create(
    EventLoop& loop, EventLoop& login_loop, SystemId system_id,
    const std::shared_ptr<TlsContext>& tls, Handlers handlers) {
  auto server = std::make_unique<PostgresServer>(system_id, std::move(handlers));
  const auto on_client =
      server->lifetime_.guard([&self = *server](std::unique_ptr<Connection> connection) {
        self.start_session(std::move(connection));
      });
  server->listener_.emplace(std::array{&login_loop}, 1, [&](EventLoop&, size_t) {
    return std::make_unique<PostgresListener>(login_loop, tls, loop, on_client);
  });
  ASSIGN_OR_RETURN(server->address_,
                   server->listener_->call(0, std::mem_fn(&PostgresListener::start_listening)));
  return server;
}

void PostgresServer::start_session(std::unique_ptr<Connection> connection) {
  Session& session = sessions_.emplace_back(Session{std::move(connection)});
  session.connection->send_copy(encode_greeting());
  const auto on_data = [this, &session](const Bytes& data) {
    session.input.add_input(data.view());
    if (!process_input(session)) close_session(session);
  };
  session.connection->set_handlers(
      {.on_data = on_data,
       .on_sent = [this, &session] { send_session_wal(session); },
       .on_closed = [this, &session](const Error&) { close_session(session); }});
}

void PostgresServer::close_session(Session& session) {
  sessions_.remove_if([&](const Session& candidate) { return &candidate == &session; });
}

Status PostgresServer::process_input(Session& session) {
  while (true) {
    ASSIGN_OR_RETURN(const auto message, session.input.take_message());
    if (!message) return {};
    RETURN_IF_ERROR(handle_message(session, *message));
  }
}

Status PostgresServer::handle_message(Session& session, const postgres::ClientMessage& message) {
  if (message.type == 'Q') {
    run_query(session, postgres::FieldReader(message.body).read_string());
  } else if (message.type == 'S') {
    // Of the log host's queries, only the one for the settings uses the extended protocol.
    session.connection->send_copy(
        encode_message('1', "") + encode_message('2', "") + encode_settings_row() +
        postgres::encode_command_complete("SELECT 1") + postgres::encode_ready_for_query());
  } else if (message.type == 'd' && session.slot_lsn != nullptr) {
    ASSIGN_OR_RETURN(const auto reply, postgres::parse_receiver_message(message.body));
    const auto* status = std::get_if<postgres::StandbyStatus>(&reply);
    if (status == nullptr) return {};
    *session.slot_lsn = std::max(*session.slot_lsn, status->flush_lsn);
    handlers_.on_status(status->flush_lsn);
    if (!status->is_reply_requested) return {};
    session.connection->send_copy(
        encode_message('d', postgres::encode_keepalive({handlers_.get_flush_lsn()})));
  }
  return {};
}

void PostgresServer::run_query(Session& session, std::string_view text) {
  using Kind = postgres::ReplicationCommand::Kind;
  // SQL does not parse. Only two queries need a row.
  const postgres::ReplicationCommand command =
      postgres::parse_replication_command(text).value_or(postgres::ReplicationCommand{});
  if (command.kind == Kind::kStartReplication)
    return start_replication(session, command.name, command.start_lsn);
  std::string row;
  if (command.kind == Kind::kShow) {
    row = postgres::encode_row({{command.name, get_setting_value(command.name)}});
  } else if (command.kind == Kind::kIdentifySystem) {
    row = postgres::encode_row({{"systemid", std::to_string(system_id_.value)},
                                {"timeline", "1"},
                                {"xlogpos", postgres::format_lsn(handlers_.get_flush_lsn())},
                                {"dbname", std::nullopt}});
  } else if (text.ends_with(postgres::kIncarnationExpression)) {
    row = postgres::encode_row({{"incarnation", std::to_string(kIncarnation.value)}});
  } else if (text.find("walwitness.postmaster_activity") != std::string_view::npos) {
    // The module's answer for a healthy server. Without it, the log host logs in every 2 s.
    row = postgres::encode_row({{"current_setting", "0 idle"}});
  }
  session.connection->send_copy(row + postgres::encode_command_complete("SELECT") +
                                postgres::encode_ready_for_query());
}

void PostgresServer::start_replication(Session& session, const std::string& slot_name,
                                       Lsn start_lsn) {
  const LogQueue* wal = handlers_.wal;
  if (wal == nullptr || start_lsn < wal->get_start_lsn() || start_lsn > wal->get_end_lsn()) {
    const postgres::SqlError error{
        postgres::sqlstate::kUndefinedFile,
        fmt::format("the WAL at {} is not stored", postgres::format_lsn(start_lsn))};
    return session.connection->send_copy(postgres::encode_error(error, /*is_fatal=*/false) +
                                         postgres::encode_ready_for_query());
  }
  session.connection->send_copy(encode_message('W', std::string(3, '\0')));
  session.slot_lsn = &slot_lsns_.try_emplace(slot_name, start_lsn).first->second;
  // The former session of the slot may not have noticed its end yet.
  for (Session& other : sessions_) {
    if (&other != &session && other.slot_lsn == session.slot_lsn) other.slot_lsn = nullptr;
  }
  session.sent_lsn = start_lsn;
  send_session_wal(session);
}

/// Has the columns of postgres::get_settings_query, for a primary without the module.
std::string PostgresServer::encode_settings_row() const {
  return postgres::encode_row({{"server_version_num", "150013"},
                               {"synchronous_standby_names", postgres::get_witness_name(kTerm)},
                               {"synchronous_commit", "on"},
                               {"fsync", "on"},
                               {"full_page_writes", "on"},
                               {"module_enforce", std::nullopt},
                               {"witness_connection_count", "1"},
                               {"commit_override_count", "0"},
                               {"is_session_outdated", "f"},
                               {"has_term_slot", "t"},
                               {"incarnation", std::to_string(kIncarnation.value)},
                               {"flush_lsn", postgres::format_lsn(handlers_.get_flush_lsn())}});
}

Lsn PostgresServer::get_oldest_slot_lsn() const {
  Lsn oldest_lsn = kMaxLsn;
  for (const auto& [name, lsn] : slot_lsns_) oldest_lsn = std::min(oldest_lsn, lsn);
  return oldest_lsn;
}

void PostgresServer::send_wal() {
  for (Session& session : sessions_) send_session_wal(session);
}

/// As in PostgreSQL, a message ends at the end of the WAL or at a page boundary.
void PostgresServer::send_session_wal(Session& session) {
  if (session.slot_lsn == nullptr) return;
  const LogQueue& wal = *handlers_.wal;
  Connection& connection = *session.connection;
  while (session.sent_lsn < wal.get_end_lsn() && connection.get_queued_bytes() < kMaxQueuedBytes) {
    const Lsn begin_lsn = session.sent_lsn;
    const Lsn limit_lsn{(begin_lsn.value + kMaxMessageBytes) & -uint64_t{WalGenerator::kPageBytes}};
    session.sent_lsn = std::min(limit_lsn, wal.get_end_lsn());
    connection.send_copy(encode_message('d',
                                        postgres::encode_wal_header(begin_lsn, wal.get_end_lsn()),
                                        session.sent_lsn - begin_lsn));
    wal.collect_slices(begin_lsn, session.sent_lsn, parts_);
    for (Bytes& part : parts_) connection.send(std::move(part));
    parts_.clear();
  }
}

}  // namespace walwitness::bench

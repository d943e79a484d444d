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
       .on_closed = [this, &session](const Error&) { close_session(session); }});
}

void PostgresServer::close_session(Session& session) {
  if (streaming_session_ == &session) streaming_session_ = nullptr;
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
  } else if (message.type == 'd' && &session == streaming_session_) {
    ASSIGN_OR_RETURN(const auto reply, postgres::parse_receiver_message(message.body));
    const auto* status = std::get_if<postgres::StandbyStatus>(&reply);
    if (status == nullptr) return {};
    handlers_.on_status(status->flush_lsn);
    if (!status->is_reply_requested) return {};
    session.connection->send_copy(
        encode_message('d', postgres::encode_keepalive({handlers_.get_flush_lsn()})));
  }
  return {};
}

void PostgresServer::run_query(Session& session, std::string_view text) {
  using Kind = postgres::ReplicationCommand::Kind;
  // SQL does not parse. Only the query for the incarnation needs a row.
  const postgres::ReplicationCommand command =
      postgres::parse_replication_command(text).value_or(postgres::ReplicationCommand{});
  if (command.kind == Kind::kStartReplication) return start_replication(session, command.start_lsn);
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
  }
  session.connection->send_copy(row + postgres::encode_command_complete("SELECT") +
                                postgres::encode_ready_for_query());
}

void PostgresServer::start_replication(Session& session, Lsn start_lsn) {
  if (!handlers_.on_start || !handlers_.on_start(start_lsn)) {
    const postgres::SqlError error{
        postgres::sqlstate::kUndefinedFile,
        fmt::format("the WAL at {} is not stored", postgres::format_lsn(start_lsn))};
    return session.connection->send_copy(postgres::encode_error(error, /*is_fatal=*/false) +
                                         postgres::encode_ready_for_query());
  }
  session.connection->send_copy(encode_message('W', std::string(3, '\0')));
  streaming_session_ = &session;
  handlers_.on_streaming();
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

void PostgresServer::send_wal(Lsn begin_lsn, std::vector<Bytes> parts) {
  if (streaming_session_ == nullptr) return;
  size_t byte_count = 0;
  for (const Bytes& part : parts) byte_count += part.size();
  Connection& connection = *streaming_session_->connection;
  connection.send_copy(encode_message(
      'd', postgres::encode_wal_header(begin_lsn, handlers_.get_flush_lsn()), byte_count));
  for (Bytes& part : parts) connection.send(std::move(part));
}

}  // namespace walwitness::bench

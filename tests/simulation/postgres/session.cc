#include "tests/simulation/postgres/session.h"

#include "postgres/module_protocol.h"
#include "tests/simulation/postgres/sql_text.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;
using postgres::encode_message;

constexpr Duration kIdleTimeout = 2s;

}  // namespace

Session::Session(Server& server, std::unique_ptr<Connection> connection)
    : server_(server),
      connection_(std::move(connection)),
      synchronous_names_(server.settings["synchronous_standby_names"]),
      statement_timer_(server.loop.create_timer([this] { run_statement(); })),
      timeout_timer_(server.loop.create_timer([this] { close(); })) {
  connection_->set_handlers({.on_data =
                                 [this](const Bytes& data) {
                                   input_.add_input(data.view());
                                   process_input();
                                 },
                             .on_sent = [this] { send_wal(); },
                             .on_closed =
                                 [this](const Error&) {
                                   // A backend notices only when it next reads.
                                   if (statements_.empty() || is_streaming()) return close();
                                   timeout_timer_->start(1s);
                                 }});
}

void Session::process_input() {
  while (!is_closed() && (statements_.empty() || is_streaming())) {
    const std::optional<postgres::ClientMessage> message = input_.take_message(has_started_);
    if (!message) return;
    if (!std::exchange(has_started_, true)) {
      handle_startup_packet(message->body);
    } else if (message->type == 'Q') {
      timeout_timer_->cancel();
      const std::string_view text = postgres::FieldReader(message->body).read_string();
      std::ranges::move(split_sql(text, ";"), std::back_inserter(statements_));
      schedule_statement();
    } else if (is_streaming() && message->type != 'X') {
      message->type == 'd' ? handle_copy_data(message->body) : finish_replication();
    }
  }
}

void Session::handle_startup_packet(std::string_view body) {
  postgres::StartupPacket packet = postgres::parse_startup_packet(body).value();
  application_name_ = packet.parameters["application_name"];
  has_parallel_flush_ =
      contains_text(packet.parameters["options"], postgres::kParallelFlushSetting);
  sender_timeout_ = contains_text(packet.parameters["options"], "wal_sender_timeout=5s") ? 5s : 60s;
  has_reported_recovery_ = server_.recovery != nullptr;
  report_parameter("server_version", kServerVersion);
  report_parameter("in_hot_standby", has_reported_recovery_ ? "on" : "off");
  connection_->send_copy(postgres::encode_ready_for_query());
}

void Session::report_parameter(std::string_view name, std::string_view value) {
  connection_->send_copy(encode_message(
      'S', postgres::FieldWriter().write_string(name).write_string(value).take_output()));
}

void Session::schedule_statement(Duration delay) {
  statement_timer_->start(
      std::max(delay + server_.draw_duration(server_.behavior.statement_latency),
               resume_time_ - server_.loop.get_time()));
}

void Session::finish_statement(const std::optional<Rows>& rows) {
  if (is_closed()) return;
  if (rows) {
    connection_->send_copy(postgres::encode_row_description({}));
    for (const auto& row : *rows) connection_->send_copy(postgres::encode_data_row(row));
  }
  statements_.pop_front();
  if (!statements_.empty()) return schedule_statement();
  if (!server_.recovery && std::exchange(has_reported_recovery_, false)) {
    report_parameter("in_hot_standby", "off");
  }
  connection_->send_copy(postgres::encode_ready_for_query());
  if (has_idle_timeout_ && !timeout_timer_->is_started()) timeout_timer_->start(kIdleTimeout);
  process_input();
}

void Session::fail_statement(std::string_view sqlstate, const std::string& message) {
  server_.report.add_count("postgres error: " + get_message_template(message));
  connection_->send_copy(postgres::encode_error({sqlstate, message}, /*is_fatal=*/false));
  send_timeline_ = 0;
  slot_.clear();
  statements_.resize(1);
  finish_statement();
}

void Session::schedule_reload() {
  server_.run_after(server_.draw_duration(server_.behavior.reload_latency), lifetime_.guard([this] {
    synchronous_names_ = server_.files.settings["synchronous_standby_names"];
  }));
}

void Session::close() {
  if (server_.lock_owner == this) server_.lock_owner = nullptr;
  send_timeline_ = 0;
  slot_.clear();
  statement_timer_->cancel();
  timeout_timer_->cancel();
  lifetime_.reset();
  connection_.reset();
}

}  // namespace walwitness::simulation

#include "tests/simulation/postgres/server.h"

#include "postgres/witness_list.h"
#include "tests/simulation/postgres/recovery.h"
#include "tests/simulation/postgres/session.h"

namespace walwitness::simulation {

Server::Server(Process& server_process, Report& seed_report, RowOracle& row_oracle,
               ServerFiles& server_files, ServerBehavior& server_behavior)
    : process(server_process),
      loop(process.get_loop()),
      report(seed_report),
      oracle(row_oracle),
      files(server_files),
      behavior(server_behavior),
      incarnation(loop.get_time().time_since_epoch() / std::chrono::microseconds(1) + 1 +
                  loop.generate_random() % 2),
      settings(files.settings),
      position(files.checkpoint),
      flush_timer_(loop.create_timer([this] { flush_records(); })) {
  if (files.is_standby) {
    files.sent_records.clear();
    recovery = std::make_unique<Recovery>(*this);
  } else {
    const ClusterMetadata history = files.wal.get_history(position.timeline);
    while (const std::optional<WalRecord> record = files.wal.read_record(history, position)) {
      if (record->kind == WalRecord::Kind::kRow) position.last_row = record->value;
    }
    write_sent_records();
  }
  auto on_accept = [this](std::unique_ptr<Connection> connection) {
    sessions.remove_if(std::mem_fn(&Session::is_closed));
    sessions.emplace_back(*this, std::move(connection));
  };
  listener_ =
      loop.get_plain_network().listen(get_name() + std::string(kPostgresPort), on_accept).value();
}

Server::~Server() = default;

Duration Server::draw_duration(DurationRange range) const {
  return process.get_world().get_random().draw_duration(range);
}

Duration Server::draw_disk_delay(DurationRange latency) const {
  return std::max(draw_duration(latency), behavior.disk_resume_time - loop.get_time());
}

void Server::run_after(Duration delay, Task task) {
  const auto timer = timers_.emplace(timers_.end());
  *timer = loop.create_timer([this, timer, task = std::move(task)] {
    task();
    timers_.erase(timer);
  });
  (*timer)->start(delay);
}

void Server::insert_record(WalRecord record, Task on_flushed) {
  if (unflushed_records_.empty()) {
    insert_position_ = position;
    std::erase_if(buffers.segments, [&](const auto& file) {
      return file.first.first < get_segment_lsn(position.lsn);
    });
  }
  buffers.write_record(insert_position_, record);
  unflushed_records_.emplace_back(record, std::move(on_flushed));
  if (!flush_timer_->is_started()) flush_timer_->start(draw_disk_delay(behavior.flush_latency));
}

void Server::write_record(const WalRecord& record) {
  files.wal.write_record(position, record);
  if (record.kind != WalRecord::Kind::kRow) return;
  position.last_row = record.value;
  oracle.record_flush(record.value);
}

void Server::back_up_buffers() {
  files.sent_records.clear();
  for (const auto& [record, on_flushed] : unflushed_records_) files.sent_records.push_back(record);
}

void Server::write_sent_records() {
  report.add_count("total: records written back", files.sent_records.size());
  for (const WalRecord& record : std::exchange(files.sent_records, {})) write_record(record);
  last_inserted_row_ = position.last_row;
}

void Server::crash_backend() {
  for (Session& session : sessions) session.close();
  flush_timer_->cancel();
  unflushed_records_.clear();
  // The server recreates its shared memory, so no lost record shows in the padding of a later one.
  buffers = {};
  waiting_commits_.clear();
  confirmation_ = {};
  write_sent_records();
  // The checkpoint at the end of recovery.
  write_record({.size = 114});
}

void Server::flush_records() {
  files.sent_records.clear();
  for (const auto& [record, on_flushed] : std::exchange(unflushed_records_, {})) {
    write_record(record);
    on_flushed();
  }
  release_commits(confirmation_.first, confirmation_.second);
  wake_senders();
}

void Server::commit_row(size_t record_bytes) {
  const uint64_t row = last_inserted_row_ = oracle.create_row(
      last_inserted_row_, postgres::parse_witness_list(settings["synchronous_standby_names"]).term);
  insert_record({WalRecord::Kind::kRow, row, record_bytes},
                [this, row] { waiting_commits_.emplace_back(position.lsn, row); });
  for (Session& session : sessions) {
    if (session.sends_early()) session.send_wal();
  }
}

void Server::release_commits(Lsn flush_lsn, Term term) {
  confirmation_ = std::max(confirmation_, {flush_lsn, term});
  while (!waiting_commits_.empty() && waiting_commits_.front().first <= flush_lsn) {
    oracle.check_acknowledgement(get_name(), waiting_commits_.front().second, term);
    waiting_commits_.pop_front();
  }
}

void Server::create_checkpoint() {
  // A promotion has stored its timeline, which a restart point keeps in minRecoveryPointTLI.
  if (position.timeline < files.checkpoint.timeline) return;
  files.checkpoint = position;
  Lsn needed_lsn = position.previous_record_lsn;
  for (const auto& [name, restart_lsn] : files.slots) {
    if (restart_lsn != Lsn{}) needed_lsn = std::min(needed_lsn, restart_lsn);
  }
  std::erase_if(files.wal.segments,
                [&](const auto& file) { return file.first.first < get_segment_lsn(needed_lsn); });
}

void Server::reload_settings() {
  if (behavior.ignores_reloads) return;
  run_after(draw_duration(behavior.reload_latency), [this] { settings = files.settings; });
  run_after(draw_duration(behavior.reload_latency), [this] {
    if (recovery) recovery->reload_settings();
  });
  for (Session& session : sessions) session.schedule_reload();
}

void Server::wake_senders() {
  for (Session& session : sessions) session.send_wal();
}

Session* Server::find_slot_owner(const std::string& slot) {
  const auto session = std::ranges::find(sessions, slot, &Session::get_slot);
  return session == sessions.end() ? nullptr : &*session;
}

void Server::finish_recovery() {
  recovery.reset();
  last_inserted_row_ = position.last_row;
  wake_senders();
}

}  // namespace walwitness::simulation

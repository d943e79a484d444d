#include "tests/simulation/postgres/server.h"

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
    recovery = std::make_unique<Recovery>(*this);
  } else {
    const ClusterMetadata history = files.wal.get_history(position.timeline);
    while (const std::optional<WalRecord> record = files.wal.read_record(history, position)) {
      if (record->kind == WalRecord::Kind::kRow) position.last_row = record->value;
    }
    last_inserted_row_ = position.last_row;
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
  unflushed_records_.emplace_back(record, std::move(on_flushed));
  if (!flush_timer_->is_started()) flush_timer_->start(draw_disk_delay(behavior.flush_latency));
}

void Server::flush_records() {
  for (const auto& [record, on_flushed] : std::exchange(unflushed_records_, {})) {
    files.wal.write_record(position, record);
    if (record.kind == WalRecord::Kind::kRow) position.last_row = record.value;
    on_flushed();
  }
  wake_senders();
}

void Server::commit_row(size_t record_bytes) {
  const uint64_t row = last_inserted_row_ = oracle.create_row(last_inserted_row_);
  insert_record({WalRecord::Kind::kRow, row, record_bytes},
                [this, row] { waiting_commits_.emplace_back(position.lsn, row); });
}

void Server::release_commits(Lsn flush_lsn, Term term) {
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

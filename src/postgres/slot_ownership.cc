#include "postgres/slot_ownership.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "postgres/error_cause.h"
#include "postgres/node_identity.h"
#include "witness/retention/slot_table.h"

namespace walwitness::postgres {
namespace {

/// Applies while no session reports new log, and after a failure. Otherwise each tick asks.
constexpr Duration kIdleQueryInterval = std::chrono::milliseconds(500);
/// Each query after a failure is a login. While failures continue, the interval grows to this.
constexpr Duration kMaxRetryInterval = std::chrono::seconds(2);

}  // namespace

std::vector<StandbySession*> SlotOwnership::list_sessions(const std::string& replica) const {
  std::vector<StandbySession*> sessions;
  for (StandbySession& session : sessions_) {
    if (session.is_claiming_slot(replica)) sessions.push_back(&session);
  }
  return sessions;
}

void SlotOwnership::handle_tick(TimePoint now) {
  const std::vector<Member>& replicas = cluster_.get_stream().get_configuration().replicas;
  std::erase_if(queries_, [&](const auto& entry) {
    const Member* replica = find_member(replicas, entry.first);
    const std::vector<StandbySession*> sessions = list_sessions(entry.first);
    if (replica && replica->address == entry.second.address && !sessions.empty()) return false;
    for (StandbySession* session : sessions) session->set_slot_limit(std::nullopt);
    return true;
  });
  unverified_bytes_ = 0;
  for (const Member& replica : replicas) check_replica_position(replica, now);
}

void SlotOwnership::check_replica_position(const Member& replica, TimePoint now) {
  const std::vector<StandbySession*> sessions = list_sessions(replica.name);
  if (sessions.empty()) return;
  const auto [entry, is_new] = queries_.try_emplace(replica.name);
  NodeQuery& query = entry->second;
  const Slot* slot = find_slot(cluster_.get_stream().get_durable_slots(), replica.name);
  bool has_unchecked_position = false;
  for (StandbySession* session : sessions) {
    if (query.is_starting && slot && slot->state != SlotState::kBroken) {
      unverified_bytes_ =
          std::max(unverified_bytes_, session->get_checked_lsn().value_or(Lsn{}) - slot->flush_lsn);
    }
    if (now - query.answer_time >= kSessionTimeout) session->set_slot_limit(std::nullopt);
    has_unchecked_position |= session->has_unchecked_position();
  }
  if (query.connection && !query.connection->is_idle()) {
    if (now - query.request_time < kSessionTimeout) return;
    return handle_answer(replica.name, make_error(ErrorCode::kTimeout, "no answer within {}",
                                                  format_duration(kSessionTimeout)));
  }
  const bool is_due = now - query.request_time >=
                      std::clamp(query.retry_interval, kIdleQueryInterval, kMaxRetryInterval);
  if (!is_new && !is_due && !(has_unchecked_position && query.connection)) return;

  AdapterStream& stream = cluster_.get_stream();
  if (!query.connection) {
    PqOptions options = make_node_options(stream.get_configuration(), replica, password_file_,
                                          ConnectionPurpose::kReadLog);
    // A half-open connection would otherwise occupy one of the node's WAL senders for hours.
    options.parameters["options"] += " -c idle_session_timeout=10s";
    query.address = replica.address;
    query.connection = std::make_unique<PqConnection>(stream.get_loop(), std::move(options));
  }
  query.request_time = now;
  for (StandbySession* session : sessions) session->begin_position_check();
  query.connection->execute("IDENTIFY_SYSTEM",
                            [this, name = replica.name](const Result<PqResult>& result) {
                              handle_answer(name, parse_flush_lsn(result));
                            });
}

/// A standby answers with the end of what it has flushed on the timeline that it replays.
Result<Lsn> SlotOwnership::parse_flush_lsn(const Result<PqResult>& result) const {
  RETURN_IF_ERROR(result);
  const Result<ClusterMetadata>& metadata = cluster_.get_metadata();
  RETURN_IF_ERROR(metadata);
  ASSIGN_OR_RETURN(const uint64_t system_id, parse_unsigned("systemid", result->get_text(0, 0)));
  ASSIGN_OR_RETURN(const TimelineId timeline, parse_timeline_id(result->get_text(0, 1)));
  ASSIGN_OR_RETURN(const Lsn flush_lsn, parse_lsn(result->get_text(0, 2)));
  const std::optional<TimelineRange> range = find_timeline(*metadata, timeline);
  if (system_id != metadata->system_id.value || !range) {
    return make_error(ErrorCode::kHistoryDiverged,
                      "system_id={} with timeline {} is not in the stream's history", system_id,
                      timeline);
  }
  return std::min(flush_lsn, range->end_lsn);
}

void SlotOwnership::handle_answer(const std::string& replica, const Result<Lsn>& flush_lsn) {
  NodeQuery& query = queries_.at(replica);
  query.is_starting = !flush_lsn && query.connection->get_sqlstate() == kCannotConnectNowState;
  if (!flush_lsn) {
    if (std::exchange(query.last_failure, flush_lsn.error().message) != flush_lsn.error().message) {
      log_warning("stream {}: slot {} does not advance until the node at {} reports its log: {}",
                  cluster_.get_name(), replica, query.address, query.last_failure);
    }
    query.retry_interval += kIdleQueryInterval / 4;
    return query.connection.reset();
  }
  query.retry_interval = {};
  query.last_failure.clear();
  query.answer_time = cluster_.get_stream().get_loop().get_time();
  const std::vector<StandbySession*> sessions = list_sessions(replica);
  const auto rank_session = [](const StandbySession* session) {
    return std::pair(session->get_checked_lsn(), session->owns_slot());
  };
  StandbySession* owner = nullptr;
  for (StandbySession* session : sessions) {
    if (session->get_checked_lsn().value_or(kMaxLsn) > *flush_lsn) continue;
    if (!owner || rank_session(session) > rank_session(owner)) owner = session;
  }
  for (StandbySession* session : sessions) {
    if (session != owner) session->set_slot_limit(std::nullopt);
  }
  if (owner) owner->set_slot_limit(*flush_lsn);
}

}  // namespace walwitness::postgres

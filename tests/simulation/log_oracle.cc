#include "tests/simulation/log_oracle.h"

#include <algorithm>

#include "base/check.h"
#include "operator/record_recovery.h"

namespace walwitness::simulation {
namespace {

/// Share of the replies after which both disks are recovered in a copy.
constexpr double kDurabilityCheckProbability = 0.01;

bool has_active_slot(const std::vector<Slot>& slots) {
  return std::ranges::count(slots, SlotState::kActive, &Slot::state) > 0;
}

}  // namespace

LogOracle::LogOracle(Cluster& cluster, EditHandler on_edit)
    : cluster_(cluster), report_(cluster.get_report()), on_edit_(std::move(on_edit)) {
  cluster.get_world().get_registry_server().on_change =
      std::bind_front(&LogOracle::observe_registry_change, this);
}

void LogOracle::observe_registry_change(const RegistryEntry& entry) {
  report_.add_trace("registry: {} = {}", entry.key, entry.value);
  if (!entry.key.starts_with(kStreamKeyPrefix)) return;
  const Result<StreamRecord> record = decode_record<StreamRecord>(entry.value);
  if (!record) return report_.add_violation("invalid_record", "{}", record.error());
  // A name's earlier streams have tombstones, and the next one is added after the tombstone.
  const auto found = std::ranges::find_if(cluster_.get_streams(), [&](const Stream& candidate) {
    // A failed creation leaves a tombstone too, and is then repeated.
    return kStreamKeyPrefix + candidate.name == entry.key &&
           !(candidate.record.is_deleted && candidate.is_retired);
  });
  if (found == cluster_.get_streams().end()) {
    if (record->is_deleted) return;
    return report_.add_violation("deleted_stream_revived", "{} = {}", entry.key, entry.value);
  }
  Stream& stream = *found;
  const StreamRecord& previous = stream.record;
  if (record->is_deleted) {
    stream.record.is_deleted = true;
    return;
  }
  if (record->claim_id != 0) stream.consumed_terms.insert(record->claimed_term);
  observe_edit(stream, *record);
  if (stream.is_rolled_back) {
    // The stream keeps its newest configuration, so that the next activation is compared with it.
    stream.is_rolled_back = record->claimed_term < Term{previous.claimed_term.value +
                                                        RecordRecovery::kSkippedTermCount / 2};
    const bool is_outdated = record->active.term <= previous.active.term &&
                             (record->claimed_term < previous.claimed_term ||
                              !is_newer(record->active, previous.active));
    if (stream.is_rolled_back && is_outdated) return;
  } else if (record->claimed_term < previous.claimed_term ||
             is_newer(previous.active, record->active)) {
    report_.add_violation("registry_rollback", "{} went from term={} to {}, claimed_term={} to {}",
                          stream.name, previous.active.term, record->active.term,
                          previous.claimed_term, record->claimed_term);
  }
  if (record->claimed_term > previous.claimed_term && record->pending) {
    states_[&stream].claim_time = cluster_.get_world().get_time();
    report_.add_count("claim: " + record->pending->cause);
    report_.add_count("claim: supersedes a pending claim", previous.pending.has_value());
  }
  if (record->active.term > previous.active.term) observe_activation(stream, *record);
  if (record->active.witness.name != previous.active.witness.name) states_[&stream].slots.clear();
  stream.record = *record;
}

void LogOracle::observe_activation(Stream& stream, const StreamRecord& record) {
  const Configuration& configuration = record.active;
  StreamState& state = states_[&stream];
  const Lsn end_lsn = configuration.history.back().start_lsn;
  if (end_lsn < std::max(state.commit_lsn, state.visible_lsn)) {
    report_.add_violation("lost_commit", "term={} of {} starts at lsn={}, below commit_lsn={}",
                          configuration.term, stream.name, end_lsn,
                          std::max(state.commit_lsn, state.visible_lsn));
  }
  if (stream.is_active()) {
    state.terms.at(stream.record.active.term).end_lsn = end_lsn;
    check_term_end(stream, stream.record.active.term);
  }
  Node* primary = cluster_.find_node(configuration.primary.name);
  TermState& term_state = state.terms[configuration.term] = {state.claim_time};
  term_state.witnesses.apply_record(cluster_, record, state.claim_time);
  term_state.witnesses
      .find_membership(*cluster_.find_node(configuration.witness.name),
                       configuration.witness.added_revision)
      ->acknowledged_lsn = end_lsn;
  state.commit_lsn = end_lsn;
  state.slots.clear();
  state.log.resize(end_lsn.value);
  state.is_byte_known.resize(end_lsn.value);
  check_durability(stream, *primary, end_lsn);
  const auto node_index = std::ranges::find(stream.nodes, primary) - stream.nodes.begin();
  stream.history.promotions.push_back(
      {configuration.term, static_cast<uint64_t>(node_index), cluster_.get_world().get_time()});
  report_.add_count("total: activations");
}

void LogOracle::observe_edit(Stream& stream, const StreamRecord& record) {
  const Configuration& configuration = record.active;
  const auto term = states_[&stream].terms.find(configuration.term);
  if (term == states_[&stream].terms.end()) return;
  TermWitnesses& witnesses = term->second.witnesses;
  for (const auto& [step, membership] : witnesses.apply_record(
           cluster_, record, cluster_.get_world().get_time(), stream.is_rolled_back)) {
    if (configuration.term != stream.record.active.term) continue;
    report_.add_count(fmt::format("total: witnesses {}", step));
    if (membership->is_dropped) check_drop(stream, witnesses, *membership);
    on_edit_(stream, *membership->host);
  }
}

/// From now on, the dropped witness's acknowledgements count only as far as another one has the
/// log.
void LogOracle::check_drop(const Stream& stream, TermWitnesses& witnesses,
                           const Membership& dropped) {
  const std::optional<DurableLog> remaining = recover_witness_logs(stream, witnesses);
  witnesses.keep_acknowledgement(
      std::min(dropped.acknowledged_lsn, remaining ? remaining->end_lsn : kMaxLsn));
  if (!remaining) return;
  const Lsn commit_lsn = std::max(states_[&stream].commit_lsn, states_[&stream].visible_lsn);
  if (remaining->end_lsn < commit_lsn) {
    return report_.add_violation(
        "dropped_only_copy", "{} has commit_lsn={}, but without {} its witnesses have flush_lsn={}",
        stream.name, commit_lsn, dropped.host->get_name(), remaining->end_lsn);
  }
  // A replica that could replace the primary before the drop must still be able to.
  Lsn replica_lsn;
  for (const Node* node : stream.nodes) {
    if (node->damage_time >= get_claim_time(stream)) return;
    if (node->get_name() == stream.record.active.primary.name) continue;
    replica_lsn = std::max(replica_lsn, recover_log(stream, *node).end_lsn);
  }
  const Lsn gap_lsn = remaining->find_reachable_end(replica_lsn);
  if (gap_lsn >= commit_lsn || !stream.require_replica || !has_active_slot(states_[&stream].slots))
    return;
  DurableLog previous = *remaining;
  previous.merge(recover_log(stream, *dropped.host));
  if (previous.find_reachable_end(replica_lsn) < commit_lsn) return;
  report_.add_violation("dropped_only_copy",
                        "{} has commit_lsn={}, but without {} no replica gets beyond lsn={}",
                        stream.name, commit_lsn, dropped.host->get_name(), gap_lsn);
}

/// The next term must include all that a listed witness acknowledged, before or after the
/// activation.
void LogOracle::check_term_end(const Stream& stream, Term term) {
  const TermState& state = states_[&stream].terms.at(term);
  for (const Membership& witness : state.witnesses.get_memberships()) {
    if (witness.is_dropped || witness.acknowledged_lsn <= state.end_lsn || witness.is_damaged()) {
      continue;
    }
    report_.add_violation("unfenced_acknowledgement",
                          "{} acknowledged flush_lsn={} in term={} of {}, which ends at lsn={}",
                          witness.host->get_name(), witness.acknowledged_lsn, term, stream.name,
                          state.end_lsn);
  }
}

void LogOracle::check_durability(const Stream& stream, Node& primary, Lsn end_lsn) {
  if (end_lsn == Lsn{}) return;
  const TermState& term_state = states_[&stream].terms.rbegin()->second;
  const auto check_end = [&](std::string_view nodes, Lsn durable_lsn) {
    report_.add_count("total: durability checks");
    if (durable_lsn >= end_lsn) return;
    report_.add_violation("commit_not_durable",
                          "{} has commit_lsn={}, but a power loss on {} would leave flush_lsn={}",
                          stream.name, end_lsn, nodes, durable_lsn);
  };
  if (primary.damage_time < term_state.claim_time) {
    check_end(primary.get_name(), recover_log(stream, primary).end_lsn);
  }
  if (const std::optional<DurableLog> log = recover_witness_logs(stream, term_state.witnesses)) {
    check_end("its witnesses", log->end_lsn);
  }
}

DurableLog LogOracle::recover_log(const Stream& stream, const Node& node) const {
  return recover_durable_log(cluster_.get_scenario(), node, stream.name);
}

std::optional<DurableLog> LogOracle::recover_witness_logs(const Stream& stream,
                                                          const TermWitnesses& witnesses) const {
  DurableLog log;
  for (const Membership* witness : witnesses.list_current()) {
    if (witness->is_damaged()) return std::nullopt;
    log.merge(recover_log(stream, *witness->host));
  }
  return log;
}

const Node* LogOracle::find_lagging_witness(const Stream& stream, Lsn end_lsn) const {
  for (const Membership* witness :
       states_.at(&stream).terms.rbegin()->second.witnesses.list_current()) {
    if (witness->acknowledged_lsn < end_lsn) return witness->host;
  }
  return nullptr;
}

void LogOracle::observe_append(Stream& stream, Term term, Lsn begin_lsn, std::string_view data) {
  if (term == stream.record.active.term) compare_log(stream, begin_lsn, data);
}

void LogOracle::observe_acknowledgement(Stream& stream, const WriterSession& session,
                                        Lsn flush_lsn) {
  const auto found = states_[&stream].terms.find(session.term);
  if (found == states_[&stream].terms.end()) {
    return report_.add_violation("inactive_term", "term={} of {} is served, but was never active",
                                 session.term, stream.name);
  }
  Membership* witness =
      found->second.witnesses.find_membership(*session.host, session.added_revision);
  if (witness == nullptr || !witness->was_counted) {
    return report_.add_violation(
        "uncounted_witness", "{} with added_revision={} acknowledges term={} of {} uncounted",
        session.host->get_name(), session.added_revision, session.term, stream.name);
  }
  stream.served_term = std::max(stream.served_term, session.term);
  stream.acknowledgement_times[session.host->get_name()] = cluster_.get_world().get_time();
  witness->acknowledged_lsn = std::max(witness->acknowledged_lsn, flush_lsn);
  check_term_end(stream, session.term);
}

void LogOracle::observe_writer_start(const Stream& stream, const WriterSession& session,
                                     Lsn write_lsn) {
  const Membership* witness = states_[&stream].terms[session.term].witnesses.find_membership(
      *session.host, session.added_revision);
  if (witness == nullptr || write_lsn >= witness->acknowledged_lsn) return;
  report_.add_violation("forgotten_acknowledgement",
                        "term={} of {} continues at lsn={}, below acknowledged_lsn={} of {}",
                        session.term, stream.name, write_lsn, witness->acknowledged_lsn,
                        session.host->get_name());
}

void LogOracle::observe_commit(Stream& stream, Term term, Lsn commit_lsn) {
  StreamState& state = states_[&stream];
  const TermState& term_state = state.terms[term];
  const Lsn acknowledged_lsn = term_state.witnesses.get_acknowledged_lsn();
  if (commit_lsn > std::min(acknowledged_lsn, term_state.end_lsn)) {
    report_.add_violation("commit_without_witness",
                          "term={} of {} has commit_lsn={}, acknowledged_lsn={} and end_lsn={}",
                          term, stream.name, commit_lsn, acknowledged_lsn, term_state.end_lsn);
  }
  state.commit_lsn = std::max(state.commit_lsn, commit_lsn);
}

void LogOracle::observe_reader_start(const Stream& stream, Term term, const Node& host) {
  if (std::ranges::any_of(
          states_[&stream].terms[term].witnesses.get_memberships(),
          [&](const Membership& witness) { return witness.host == &host && witness.was_owner; })) {
    return;
  }
  report_.add_violation("mirror_feeds_replica", "{} serves a reader of {}, but never owned term={}",
                        host.get_name(), stream.name, term);
}

void LogOracle::observe_forwarding(Stream& stream, Lsn begin_lsn, std::string_view data) {
  const Lsn commit_lsn = states_[&stream].commit_lsn;
  if (data.empty()) return;
  if (begin_lsn + data.size() > commit_lsn) {
    return report_.add_violation("forwarded_uncommitted",
                                 "{} was forwarded through lsn={}, above commit_lsn={}",
                                 stream.name, begin_lsn + data.size(), commit_lsn);
  }
  compare_log(stream, begin_lsn, data);
}

void LogOracle::compare_log(Stream& stream, Lsn begin_lsn, std::string_view data) {
  StreamState& state = states_[&stream];
  const size_t begin = begin_lsn.value;
  state.log.resize(std::max(state.log.size(), begin + data.size()));
  state.is_byte_known.resize(state.log.size());
  if (state.log.compare(begin, data.size(), data) != 0) {
    const auto known = state.is_byte_known.begin() + static_cast<ptrdiff_t>(begin);
    for (size_t index = 0; index < data.size(); ++index) {
      if (!known[index] || state.log[begin + index] == data[index]) continue;
      return report_.add_violation("diverged_log", "{} was sent with two values at lsn={}",
                                   stream.name, begin + index);
    }
    state.log.replace(begin, data.size(), data);
  }
  std::fill_n(state.is_byte_known.begin() + static_cast<ptrdiff_t>(begin), data.size(), true);
}

void LogOracle::observe_slots(Stream& stream, Term term, const std::vector<Slot>& slots) {
  StreamState& state = states_[&stream];
  if (term != stream.record.active.term) return;
  const std::vector<Slot> previous_slots = std::exchange(state.slots, slots);
  const bool has_damage = std::ranges::any_of(
      cluster_.get_nodes(), [](const Node& node) { return node.damage_time == TimePoint::max(); });
  const bool is_unprotected = stream.require_replica && !has_active_slot(slots) && !has_damage;
  for (const Slot& previous : previous_slots) {
    const auto slot = std::ranges::find(slots, previous.replica, &Slot::replica);
    const bool is_removed = slot == slots.end();
    if (!is_removed && slot->state == previous.state) continue;
    report_.add_count(fmt::format("slot: {} to {}", get_slot_state_name(previous.state),
                                  is_removed ? "removed" : get_slot_state_name(slot->state)));
    if (is_unprotected && previous.state == SlotState::kActive &&
        (is_removed || slot->state == SlotState::kBroken)) {
      report_.add_violation(is_removed ? "last_replica_removed" : "last_replica_broken",
                            "the slot of {} was the last active one of {}", previous.replica,
                            stream.name);
    }
  }
}

/// A witness with another incarnation may have forgotten a seal, so it must not serve.
void LogOracle::observe_stream_status(const Node& host, const StreamStatus& status) {
  for (const Stream* stream : cluster_.list_live_streams()) {
    if (stream->name != status.stream || status.role != WitnessRole::kServing) continue;
    const auto term = states_[stream].terms.find(status.term);
    const auto is_reporter = [&](const Membership& witness) {
      return witness.host == &host && witness.incarnation == status.incarnation;
    };
    if (term == states_[stream].terms.end() ||
        std::ranges::any_of(term->second.witnesses.get_memberships(), is_reporter)) {
      continue;
    }
    report_.add_violation("stale_witness_serves", "term={} of {} is served by incarnation={}",
                          status.term, status.stream, status.incarnation);
  }
}

void LogOracle::observe_client_reply(Node& node) {
  if (node.get_database() == nullptr) return;
  const Stream& stream = *node.stream;
  StreamState& state = states_[&stream];
  const DatabaseNodeStatus status = node.get_database()->get_status();
  if (status.role == NodeRole::kLoading || status.applied_lsn <= state.visible_lsn) return;
  state.visible_lsn = status.applied_lsn;
  const Lsn acknowledged_lsn = state.terms.rbegin()->second.witnesses.get_acknowledged_lsn();
  if (status.applied_lsn > acknowledged_lsn) {
    report_.add_violation("commit_without_witness",
                          "{} has applied_lsn={}, above acknowledged_lsn={}", node.get_name(),
                          status.applied_lsn, acknowledged_lsn);
  }
  const bool is_sampled = cluster_.get_world().get_random().draw_bool(kDurabilityCheckProbability);
  if (!is_sampled || stream.record.pending || stream.record.is_deleted) return;
  check_durability(stream, *cluster_.find_node(stream.record.active.primary.name),
                   status.applied_lsn);
}

}  // namespace walwitness::simulation

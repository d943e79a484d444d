#include "controller/leadership/continuity_monitor.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr Duration kRecordPollInterval = std::chrono::milliseconds(100);
/// A running process whose ID is dropped is added again.
constexpr size_t kMaxProcessIdCount = 32;
/// A log host accepts 256 requests per connection.
constexpr size_t kMaxProbeCount = 64;

}  // namespace

ContinuityMonitor::ContinuityMonitor(const ControlContext& context, ClusterState& cluster,
                                     const bool& is_leader)
    : context_(context),
      cluster_(cluster),
      is_leader_(is_leader),
      check_timer_(context.loop.create_timer([this] { list_processes(); })) {
  check_timer_->start(kRecordPollInterval);
}

void ContinuityMonitor::list_processes() {
  // The leader creates the record.
  if (cluster_.get_cluster_entry().revision == 0) return check_timer_->start(kRecordPollInterval);
  context_.registry.list_process_ids(
      {}, lifetime_.guard(std::bind_front(&ContinuityMonitor::check_continuity, this)));
}

void ContinuityMonitor::schedule_check() {
  check_timer_->start(kCheckInterval);
}

void ContinuityMonitor::check_continuity(const std::vector<uint64_t>& process_ids) {
  entry_ = cluster_.get_cluster_entry();
  record_ = cluster_.get_cluster_record();
  is_continuous_ = is_store_continuous(record_, process_ids);
  cluster_.set_store_restarted(!is_continuous_);
  if (process_ids.empty()) return schedule_check();
  has_enough_votes_ = true;
  if (is_continuous_ || !is_store_continuous({.process_ids = running_ids_}, process_ids)) {
    confirmed_streams_.clear();
  }
  running_ids_ = process_ids;
  std::vector<uint64_t>& ids = record_.process_ids;
  for (const uint64_t id : process_ids) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  ids.erase(ids.begin(), ids.end() - std::min(ids.size(), kMaxProcessIdCount));
  if (is_continuous_ && (!is_leader_ || record_.unconfirmed_streams.empty())) return write_record();
  list_marks();
}

void ContinuityMonitor::list_marks() {
  listings_.clear();
  const auto count_answer = [this] {
    if (--outstanding_count_ > 0) return;
    // The records are read last, so only a rollback can leave one below a mark.
    context_.registry.read(kStreamKeyPrefix, Registry::Match::kPrefix,
                           lifetime_.guard([this](const auto& entries) {
                             entries ? compare_marks(*entries) : schedule_check();
                           }));
  };
  outstanding_count_ = 1;
  for (const Voter& voter : cluster_.list_voters()) {
    if (voter.is_draining && cluster_.is_unusable(voter.name)) continue;
    ++outstanding_count_;
    auto on_listed = [=, this](Result<ListMarksResponse> listing) {
      if (listing) listings_[voter.name] = std::move(*listing);
      count_answer();
    };
    context_.nodes.list_marks({voter.name, voter.address}, context_.options.probe_timeout,
                              lifetime_.guard(on_listed));
  }
  count_answer();
}

/// A log host reports a rollback by itself, so this only withholds the confirmation.
void ContinuityMonitor::compare_marks(const std::vector<RegistryEntry>& entries) {
  // A malformed record or one of a later release permits no claim, and has no mark.
  std::map<std::string, std::optional<RegistryMark>> current_marks;
  for (const RegistryEntry& entry : entries) {
    auto& mark = current_marks[entry.key.substr(kStreamKeyPrefix.size())];
    if (const auto stream = decode_stream_entry(entry)) mark = make_stream_mark(stream->record);
  }
  const auto shows_rollback = [&](const RegistryMark& known) {
    const auto current = current_marks.find(known.subject);
    return current == current_marks.end() ||
           (current->second && supersedes(known, *current->second));
  };
  std::set<std::string> hosts;
  std::set<std::string> intact_hosts;
  for (const auto& [host, listing] : listings_) {
    if (std::ranges::any_of(listing.marks, shows_rollback)) return schedule_check();
    hosts.insert(host);
    if (listing.voters) intact_hosts.insert(host);
  }
  const std::vector<Voter> former_voters = list_former_voters();
  const auto is_missing = [&](const Voter& voter) {
    return !voter.is_draining && !intact_hosts.contains(voter.name);
  };
  has_former_majority_ = count_votes(former_voters, intact_hosts) == VoteShare::kMajority;
  std::vector<std::string>& streams = record_.unconfirmed_streams;
  if (!hosts.empty() && std::ranges::none_of(former_voters, is_missing)) {
    streams.clear();
  } else if (!is_continuous_) {
    has_enough_votes_ = holds_majority(cluster_.list_voters(), hosts);
    streams.clear();
    for (const auto& [name, mark] : current_marks) {
      if (mark && mark->term != Term{} && !confirmed_streams_.contains(name))
        streams.push_back(name);
    }
  }
  probe_streams();
}

std::vector<Voter> ContinuityMonitor::list_former_voters() const {
  std::set<std::string> names;
  for (const auto& [host, listing] : listings_) {
    if (listing.voters) names.insert(listing.voters->begin(), listing.voters->end());
  }
  std::vector<Voter> voters = cluster_.list_voters();
  for (Voter& voter : voters) {
    if (names.erase(voter.name) > 0) voter.is_draining = false;
  }
  // The zone of an unregistered host is unknown, so it gets a whole vote.
  for (const std::string& name : names) voters.push_back({.name = name, .zone = "/" + name});
  return voters;
}

void ContinuityMonitor::probe_streams() {
  if (is_leader_) unprobed_streams_ = record_.unconfirmed_streams;
  start_probes();
}

void ContinuityMonitor::start_probes() {
  while (!unprobed_streams_.empty() && probes_.size() < kMaxProbeCount) {
    const std::string name = std::move(unprobed_streams_.back());
    unprobed_streams_.pop_back();
    const StoredStream* stream = cluster_.find_stream(name);
    if (!stream) std::erase(record_.unconfirmed_streams, name);
    if (!stream || !context_.nodes.has_driver(stream->record.active.database)) continue;
    Configuration active = stream->record.active;
    cluster_.refresh_addresses(active);
    probes_[name] = std::make_unique<StatusCollector>(
        context_, cluster_, active, std::set<std::string>{},
        std::bind_front(&ContinuityMonitor::confirm_probed_record, this, stream->record));
  }
  if (probes_.empty()) write_record();
}

void ContinuityMonitor::confirm_probed_record(const StreamRecord& record) {
  const std::string& name = record.active.stream;
  const StatusCollector& probe = *probes_.at(name);
  if (check_later_terms_visible(record.active, probe.get_snapshot(), has_former_majority_) &&
      check_record_current(record, probe.get_snapshot())) {
    std::erase(record_.unconfirmed_streams, name);
    confirmed_streams_.insert(name);
  } else if (!probe.is_complete()) {
    return;
  }
  probes_.erase(name);
  start_probes();
}

void ContinuityMonitor::write_record() {
  if (!has_enough_votes_ || record_ == decode_cluster_entry(entry_) ||
      !cluster_.check_no_rollback()) {
    return schedule_check();
  }
  context_.registry.write(
      {.key = kClusterKey, .value = encode_record(record_), .expected_value = entry_.value},
      lifetime_.guard([this](const Result<int64_t>& revision) {
        if (revision) cluster_.set_store_restarted(false);
        if (!revision) log_debug("cannot write {}: {}", kClusterKey, revision.error());
        schedule_check();
      }));
}

}  // namespace walwitness

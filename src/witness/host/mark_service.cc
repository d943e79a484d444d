#include "witness/host/mark_service.h"

#include "base/check.h"

namespace walwitness {
namespace {

constexpr std::string_view kShutdownSubjectPrefix = "shutdown/";
/// Followed by a log host's name. The mark's claimed_term is odd while that host has a vote. Every
/// release omits this prefix from its listing of streams.
constexpr std::string_view kVoterSubjectPrefix = "shutdown/voter/";
constexpr Duration kVoterRetryDelay = std::chrono::milliseconds(500);

bool has_vote(const RegistryMark& mark) {
  return mark.claimed_term.value % 2 == 1;
}

Status authorize_check(const Identity& identity, const RegistryMark& mark, bool should_store) {
  std::string_view name = mark.subject;
  if (name.starts_with(kShutdownSubjectPrefix)) name.remove_prefix(kShutdownSubjectPrefix.size());
  RETURN_IF_ERROR(validate_name("subject", name));
  const bool is_own_subject = mark.subject == get_shutdown_subject(identity.name);
  if (identity.role == Identity::Role::kWitness && (!should_store || is_own_subject)) {
    return {};
  }
  return authorize_control(identity);
}

}  // namespace

std::string get_shutdown_subject(const std::string& host) {
  return std::string(kShutdownSubjectPrefix) + host;
}

MarkService::MarkService(EventLoop& loop, Registry* registry, MarkStore& store, std::string host)
    : loop_(loop),
      registry_(registry),
      store_(store),
      host_(std::move(host)),
      clients_(loop),
      voter_timer_(loop.create_timer([this] { store_voters(); })) {
  if (!registry) return;
  for (const std::string& prefix : {kNodeKeyPrefix, kDrainKeyPrefix, kClusterKey}) {
    unlisted_prefixes_.insert(prefix);
    watches_.push_back(registry->watch(prefix, Registry::Match::kPrefix,
                                       std::bind_front(&MarkService::apply_entries, this, prefix)));
  }
}

void MarkService::apply_entries(const std::string& prefix,
                                const std::vector<RegistryEntry>& entries) {
  unlisted_prefixes_.erase(prefix);
  for (const RegistryEntry& entry : entries) {
    if (prefix == kClusterKey) {
      if (entry.key == kClusterKey) cluster_record_ = decode_cluster_entry(entry);
      continue;
    }
    const std::string name = entry.key.substr(prefix.size());
    if (prefix == kDrainKeyPrefix) {
      draining_hosts_.erase(name);
      if (entry.revision != 0) draining_hosts_.insert(name);
      continue;
    }
    hosts_.erase(name);
    if (entry.revision == 0) continue;
    const Result<NodeRecord> node = decode_record<NodeRecord>(entry.value);
    if (node && node->kind == NodeKind::kWitness) hosts_[name] = *node;
  }
  voter_timer_->start({});
}

void MarkService::start_storing_voters(const ClusterBinding& binding) {
  binding_ = &binding;
  voter_timer_->start({});
}

std::vector<RegistryMark> MarkService::list_voter_changes() const {
  std::map<std::string, bool> votes;
  for (const auto& [subject, mark] : store_.get_marks()) {
    if (subject.starts_with(kVoterSubjectPrefix)) votes[subject] = false;
  }
  for (const auto& [name, node] : hosts_) {
    votes[std::string(kVoterSubjectPrefix) + name] = !draining_hosts_.contains(name);
  }
  std::vector<RegistryMark> changes;
  for (const auto& [subject, is_voter] : votes) {
    const auto stored = store_.get_marks().find(subject);
    RegistryMark mark = stored == store_.get_marks().end() ? RegistryMark{subject} : stored->second;
    if (has_vote(mark) == is_voter) continue;
    ++mark.claimed_term.value;
    changes.push_back(std::move(mark));
  }
  return changes;
}

/// Neither a restored list of voters nor a host that has learned its marks from restored records
/// may pass for evidence against a restore.
void MarkService::store_voters() {
  if (!binding_ || !unlisted_prefixes_.empty()) return;
  std::vector<RegistryMark> changes = list_voter_changes();
  if (changes.empty() || !cluster_record_.unconfirmed_streams.empty()) return;
  if (binding_->get_cluster_id() != cluster_record_.cluster_id) {
    return voter_timer_->start(kVoterRetryDelay);
  }
  auto on_listed = [this, record = cluster_record_,
                    changes = std::move(changes)](const std::vector<uint64_t>& process_ids) {
    if (!is_store_continuous(record, process_ids)) return voter_timer_->start(kVoterRetryDelay);
    for (const RegistryMark& mark : changes) store_.raise_mark(mark);
    voter_timer_->start({});
  };
  if (cluster_record_.process_ids.empty()) return on_listed({});
  registry_->list_process_ids(cluster_record_.process_ids, lifetime_.guard(std::move(on_listed)));
}

void MarkService::add_request_handlers(RpcServer& server) {
  server.add_request_handler<CheckMark>(std::bind_front(&MarkService::check_mark, this));
  server.add_request_handler<ListMarks>([this](const Identity& identity, const ListMarks& request,
                                               const Callback<ListMarksResponse>& reply) {
    const Status status = authorize_control(identity);
    status ? reply(list_marks(request)) : reply(make_error(status.error()));
  });
  server.add_request_handler<VerifyRecord>([this](const Identity& identity,
                                                  const VerifyRecord& request,
                                                  const Callback<EmptyResponse>& reply) {
    const Callback<void> reply_status = [reply](const Status& status) {
      status ? reply(EmptyResponse{}) : reply(make_error(status.error()));
    };
    Status status = validate_name("stream", request.mark.subject);
    if (status) status = authorize_read(identity, request.mark.subject);
    const std::string reason =
        registry_ ? describe_restore(cluster_record_, registry_->get_store_id()) : "";
    if (status && !reason.empty()) {
      status = make_error(ErrorCode::kConflict, "{}", describe_rollback(reason));
    }
    status ? poll_hosts({request.mark}, request.required_host, reply_status) : reply_status(status);
  });
}

void MarkService::check_mark(const Identity& identity, const CheckMark& request,
                             const Callback<CheckMarkResponse>& reply) {
  if (request.further_marks.size() > CheckMark::kMaxFurtherMarkCount) {
    return reply(make_error(ErrorCode::kLimitExceeded, "further_mark_count={} exceeds {}",
                            request.further_marks.size(), CheckMark::kMaxFurtherMarkCount));
  }
  std::vector<RegistryMark> marks = request.further_marks;
  marks.push_back(request.mark);
  CheckMarkResponse response{.host = host_, .further_mark_count = request.further_marks.size()};
  for (const RegistryMark& mark : marks) {
    if (const Status status = authorize_check(identity, mark, request.should_store); !status) {
      return reply(make_error(status.error()));
    }
    if (!response.conflict) response.conflict = store_.find_conflict(mark);
  }
  if (response.conflict || !request.should_store) return reply(response);
  for (const RegistryMark& mark : marks) store_.raise_mark(mark);
  const auto progress = std::make_shared<std::pair<size_t, Status>>(marks.size(), Status{});
  const auto on_durable = [this, reply, response, progress](const Status& status) {
    auto& [outstanding_count, result] = *progress;
    if (result) result = status;
    if (--outstanding_count > 0) return;
    if (result) return reply(response);
    // Space can be missing for only some of the marks, which the sender then stores one by one.
    const bool is_partial =
        result.error().code == ErrorCode::kNoSpace && response.further_mark_count > 0;
    is_partial ? reply(CheckMarkResponse{.host = host_}) : reply(make_error(result.error()));
  };
  for (const RegistryMark& mark : marks) store_.wait_until_durable(on_durable, mark.subject);
}

ListMarksResponse MarkService::list_marks(const ListMarks& request) const {
  ListMarksResponse response;
  for (const auto& [subject, mark] : store_.get_marks()) {
    if (subject.starts_with(kVoterSubjectPrefix)) {
      if (!response.voters) response.voters.emplace();
      if (has_vote(mark)) response.voters->push_back(subject.substr(kVoterSubjectPrefix.size()));
    }
    if (subject <= request.after_stream || subject.starts_with(kShutdownSubjectPrefix)) continue;
    if (response.marks.size() < ListMarks::kMaxMarkCount) response.marks.push_back(mark);
  }
  return response;
}

void MarkService::poll_hosts(CheckMark request, std::string required_host, Callback<void> on_done) {
  if (!unlisted_prefixes_.empty()) {
    return on_done(make_error(ErrorCode::kUnavailable, "the log host has not yet read {}",
                              *unlisted_prefixes_.begin()));
  }
  std::vector<Voter> voters;
  voters.reserve(hosts_.size());
  for (const auto& [name, node] : hosts_) {
    voters.push_back({name, node.address, node.zone, draining_hosts_.contains(name)});
  }
  const auto poll = polls_.emplace(polls_.end());
  poll->emplace(
      loop_, clients_, std::move(voters), std::move(request),
      [this, poll, on_done = std::move(on_done)](const Status& status) {
        polls_.erase(poll);
        on_done(status);
      },
      std::move(required_host));
}

}  // namespace walwitness

#include "controller/continuity_monitor.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kReviewInterval = std::chrono::seconds(1);
constexpr Duration kRecordPollInterval = std::chrono::milliseconds(100);
/// A running process whose ID is dropped is added again.
constexpr size_t kMaxProcessIdCount = 32;

}  // namespace

ContinuityMonitor::ContinuityMonitor(const ControlContext& context, ClusterState& cluster)
    : context_(context),
      cluster_(cluster),
      review_timer_(context.loop.create_timer([this] { list_processes(); })) {
  review_timer_->start(kRecordPollInterval);
}

void ContinuityMonitor::list_processes() {
  // The leader creates the record.
  if (cluster_.get_cluster_entry().revision == 0) return review_timer_->start(kRecordPollInterval);
  context_.registry.list_process_ids(
      {}, lifetime_.guard(std::bind_front(&ContinuityMonitor::review_processes, this)));
}

void ContinuityMonitor::schedule_review() {
  review_timer_->start(kReviewInterval);
}

void ContinuityMonitor::review_processes(std::vector<uint64_t> process_ids) {
  const ClusterRecord& record = cluster_.get_cluster_record();
  const bool is_continuous = is_store_continuous(record, process_ids);
  cluster_.set_store_restarted(!is_continuous);
  new_ids_ = std::move(process_ids);
  std::erase_if(new_ids_, [&](uint64_t id) { return std::ranges::count(record.process_ids, id); });
  if (new_ids_.empty()) return schedule_review();
  is_continuous ? write_process_ids() : list_marks();
}

void ContinuityMonitor::list_marks() {
  marks_.clear();
  const auto count_answer = [this] {
    if (--outstanding_count_ > 0) return;
    // The records are read last, so only a rollback can leave one below a mark.
    context_.registry.read(kStreamKeyPrefix, Registry::Match::kPrefix,
                           lifetime_.guard([this](const auto& entries) {
                             entries ? compare_marks(*entries) : schedule_review();
                           }));
  };
  outstanding_count_ = 1;
  for (const Voter& voter : cluster_.list_voters()) {
    if (voter.is_draining) continue;
    ++outstanding_count_;
    auto on_listed = [=, this](Result<std::vector<RegistryMark>> marks) {
      if (marks) marks_[voter.name] = std::move(*marks);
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
  for (const auto& [host, marks] : marks_) {
    if (std::ranges::any_of(marks, shows_rollback)) return schedule_review();
    hosts.insert(host);
  }
  holds_majority(cluster_.list_voters(), hosts) ? write_process_ids() : schedule_review();
}

void ContinuityMonitor::write_process_ids() {
  if (!cluster_.check_no_rollback()) return schedule_review();
  ClusterRecord record = cluster_.get_cluster_record();
  std::vector<uint64_t>& ids = record.process_ids;
  for (const uint64_t id : new_ids_) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  ids.erase(ids.begin(), ids.end() - std::min(ids.size(), kMaxProcessIdCount));
  const RegistryEntry& entry = cluster_.get_cluster_entry();
  context_.registry.write({.key = kClusterKey,
                           .value = encode_record(record),
                           .expected_revision = entry.revision,
                           .expected_value = entry.value},
                          lifetime_.guard([this](const Result<int64_t>& revision) {
                            if (revision) cluster_.set_store_restarted(false);
                            if (!revision)
                              log_debug("cannot write {}: {}", kClusterKey, revision.error());
                            schedule_review();
                          }));
}

}  // namespace walwitness

#include "tools/bench/verification.h"

namespace walwitness::bench {
namespace {

using checker::WriteOutcome;

constexpr size_t kMaxMessageCount = 20;

}  // namespace

void Verification::add_history(const checker::StreamHistory& history) {
  for (const checker::WriteOperation& write : history.writes) ++write_counts_[write.outcome];
  read_count_ += history.reads.size();
  outage_count_ += history.outages.size();
  final_state_count_ += history.final_states.size();
  const checker::CheckResult result = checker::check_history(history);
  for (const auto& [kind, count] : result.violation_counts) violation_counts_[kind] += count;
  for (const checker::Violation& violation : result.examples) {
    if (messages_.size() == kMaxMessageCount) break;
    messages_.push_back(
        fmt::format("{}: {}", get_violation_name(violation.kind), violation.message));
  }
}

uint64_t Verification::get_violation_count() const {
  uint64_t total = 0;
  for (const auto& [kind, count] : violation_counts_) total += count;
  return total;
}

void Verification::add_figures(Json& report) const {
  auto write_counts = write_counts_;
  report["acknowledged_writes"] = write_counts[WriteOutcome::kAcknowledged];
  report["unknown_writes"] = write_counts[WriteOutcome::kUnknown];
  report["refused_writes"] = write_counts[WriteOutcome::kRefused];
  report["verified_reads"] = read_count_;
  report["verified_final_states"] = final_state_count_;
  report["verified_outages"] = outage_count_;
  report["violations"] = Json::array();
  for (const auto& [kind, count] : violation_counts_) {
    report["violations"].push_back({{"kind", get_violation_name(kind)}, {"count", count}});
  }
}

void record_replica_lags(const checker::StreamHistory& history, const Schedule& schedule,
                         Histogram& lags_ns) {
  // Element i is the earliest acknowledgement of a sequence above i.
  std::vector<TimePoint> next_times(history.writes.size() + 1, TimePoint::max());
  for (const checker::WriteOperation& write : history.writes) {
    if (write.outcome == WriteOutcome::kAcknowledged && write.sequence - 1 < next_times.size()) {
      next_times[write.sequence - 1] = write.reply_time;
    }
  }
  for (size_t index = next_times.size() - 1; index > 0; --index) {
    next_times[index - 1] = std::min(next_times[index - 1], next_times[index]);
  }
  for (const checker::ReadOperation& read : history.reads) {
    if (read.mode != checker::ReadMode::kReplica || !schedule.is_measured(read.send_time) ||
        read.sequence >= next_times.size()) {
      continue;
    }
    lags_ns.record(
        (read.reply_time - std::min(read.reply_time, next_times[read.sequence])).count());
  }
}

}  // namespace walwitness::bench

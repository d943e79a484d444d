#include "tools/bench/fault_log.h"

#include "base/check.h"

namespace walwitness::bench {
namespace {

using checker::Promotion;
using checker::StreamHistory;
using checker::WriteOperation;
using checker::WriteOutcome;

constexpr int kVersion = 1;
constexpr size_t kMaxFaultCount = 10000;
constexpr double kMaxUnixSeconds = 4e9;

Result<LoggedFault> parse_fault(const Json& entry, const std::string& location) {
  const double begin_s = entry.at("begin_unix_s");
  const double end_s = entry.at("end_unix_s");
  if (begin_s < 0 || end_s < begin_s || end_s > kMaxUnixSeconds) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: expected 0 <= begin_unix_s={} <= end_unix_s={} <= {}", location, begin_s,
                      end_s, kMaxUnixSeconds);
  }
  const auto convert_to_time = [](double seconds) {
    return TimePoint(std::chrono::round<Duration>(std::chrono::duration<double>(seconds)));
  };
  return LoggedFault{.action = entry.at("action"),
                     .nodes = entry.at("nodes"),
                     .begin_time = convert_to_time(begin_s),
                     .end_time = convert_to_time(end_s),
                     .is_outage = entry.at("is_outage")};
}

Interval convert_to_history_clock(const StreamHistory& history, const Interval& interval) {
  return {history.unix_epoch + interval.begin_time.time_since_epoch(),
          history.unix_epoch + interval.end_time.time_since_epoch()};
}

bool has_faulted_member(const StreamHistory& history, const Promotion& promotion,
                        const LoggedFault& fault) {
  const auto is_faulted = [&](uint64_t node_index) {
    return node_index < history.node_names.size() &&
           fault.nodes.contains(history.node_names[node_index]);
  };
  return is_faulted(promotion.node_index) || is_faulted(promotion.witness_index);
}

bool is_affected(const StreamHistory& history, const LoggedFault& fault, TimePoint begin_time) {
  const auto next =
      std::ranges::upper_bound(history.promotions, begin_time, {}, &Promotion::completion_time);
  return next != history.promotions.begin() && has_faulted_member(history, *std::prev(next), fault);
}

/// Returns the total length of the outages that it added.
Duration add_outages(StreamHistory& history, const LoggedFault& fault) {
  const Interval interval = convert_to_history_clock(history, {fault.begin_time, fault.end_time});
  Duration total{};
  for (const Promotion& promotion : history.promotions) {
    const checker::WitnessOutage outage{std::max(interval.begin_time, promotion.completion_time),
                                        std::min(interval.end_time, promotion.confirmation_time)};
    if (outage.begin_time >= outage.end_time || !has_faulted_member(history, promotion, fault)) {
      continue;
    }
    history.outages.push_back(outage);
    total += outage.end_time - outage.begin_time;
  }
  return total;
}

std::vector<TimePoint> list_commit_times(const StreamHistory& history) {
  std::vector<TimePoint> times;
  for (const WriteOperation& write : history.writes) {
    if (write.outcome == WriteOutcome::kAcknowledged) times.push_back(write.reply_time);
  }
  std::ranges::sort(times);
  return times;
}

/// Returns the longest time between consecutive `commit_times` that overlaps `interval`.
Duration find_longest_gap(const std::vector<TimePoint>& commit_times, const Interval& interval) {
  auto next = std::ranges::lower_bound(commit_times, interval.begin_time);
  TimePoint previous_time = next == commit_times.begin() ? interval.begin_time : *std::prev(next);
  Duration longest{};
  for (; previous_time < interval.end_time; previous_time = *next++) {
    if (next == commit_times.end()) return Duration::max();
    longest = std::max(longest, *next - previous_time);
  }
  return longest;
}

std::optional<Duration> find_claim_to_commit(const StreamHistory& history,
                                             const std::vector<TimePoint>& commit_times,
                                             const Interval& interval) {
  for (const Promotion& promotion : history.promotions) {
    if (!interval.contains(promotion.claim_time)) continue;
    const auto commit = std::ranges::lower_bound(commit_times, promotion.completion_time);
    return commit == commit_times.end() ? Duration::max() : *commit - promotion.claim_time;
  }
  return std::nullopt;
}

void add_latencies(const StreamHistory& history, const Interval& interval, FaultEffect& effect) {
  for (auto write = std::ranges::lower_bound(history.writes, interval.begin_time, {},
                                             &WriteOperation::send_time);
       write != history.writes.end() && interval.contains(write->send_time); ++write) {
    if (write->outcome == WriteOutcome::kRefused) continue;
    effect.add_unaffected_commit(write->outcome == WriteOutcome::kAcknowledged
                                     ? write->reply_time - write->send_time
                                     : Duration::max());
  }
}

}  // namespace

Result<std::vector<LoggedFault>> parse_fault_log(std::string_view text,
                                                 const std::string& source_name) {
  std::vector<LoggedFault> faults;
  std::string location = source_name;
  try {
    const Json document = Json::parse(text);
    if (const int version = document.at("version"); version != kVersion) {
      return make_error(ErrorCode::kUnsupportedVersion, "{}: version={}, expected {}", location,
                        version, kVersion);
    }
    const auto& entries = document.at("faults").get_ref<const Json::array_t&>();
    if (entries.size() > kMaxFaultCount) {
      return make_error(ErrorCode::kLimitExceeded, "{}: {} faults exceed the limit of {}", location,
                        entries.size(), kMaxFaultCount);
    }
    for (const Json& entry : entries) {
      location = fmt::format("{}: faults[{}]", source_name, faults.size());
      ASSIGN_OR_RETURN(LoggedFault fault, parse_fault(entry, location));
      faults.push_back(std::move(fault));
    }
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", location, error.what());
  }
  return faults;
}

FaultLogAnalysis::FaultLogAnalysis(std::vector<LoggedFault> faults)
    : faults_(std::move(faults)), totals_(faults_.size()) {}

void FaultLogAnalysis::add_history(StreamHistory& history) {
  if (faults_.empty()) return;
  const std::vector<TimePoint> commit_times = list_commit_times(history);
  for (size_t index = 0; index < faults_.size(); ++index) {
    const LoggedFault& fault = faults_[index];
    Totals& totals = totals_[index];
    if (fault.is_outage) totals.checked_outage += add_outages(history, fault);
    const Interval interval =
        convert_to_history_clock(history, get_effect_interval(fault, faults_));
    if (is_affected(history, fault, interval.begin_time)) {
      totals.effect.add_affected_stream(history.stream, find_longest_gap(commit_times, interval),
                                        find_claim_to_commit(history, commit_times, interval));
    } else {
      add_latencies(history, interval, totals.effect);
    }
  }
}

Json FaultLogAnalysis::build_report() const {
  Json rows = Json::array();
  for (size_t index = 0; index < faults_.size(); ++index) {
    const LoggedFault& fault = faults_[index];
    const TimePoint origin = faults_.front().begin_time;
    Json row = {
        {"start_s", round_figure(convert_to_seconds(fault.begin_time - origin))},
        {"end_s", round_figure(convert_to_seconds(fault.end_time - origin))},
        {"action", fault.action},
        {"checked_outage_s", round_figure(convert_to_seconds(totals_[index].checked_outage))}};
    totals_[index].effect.add_figures(row);
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace walwitness::bench

#include "tools/bench/rate_search.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace walwitness::bench {
namespace {

constexpr double kResolution = 1.05;
/// The search covers start_rate / kRange to start_rate * kRange.
constexpr double kRange = 64;

struct RateSearch {
  /// Returns true if most trials at `rate` pass.
  Result<bool> test_rate(double rate) {
    std::vector<Json> passed_reports;
    for (uint64_t failure_count = 0; 2 * passed_reports.size() <= options.trial_count;) {
      if (2 * failure_count >= options.trial_count) return false;
      ASSIGN_OR_RETURN(last_report, run_trial(rate));
      const bool has_passed =
          last_report["valid"] == true && last_report["failed_commits"] == 0 &&
          last_report["worst_stream_p99_us"] <= convert_to_microseconds(options.target_p99);
      Json& row = trials.emplace_back(Json{{"rate", rate}, {"passed", has_passed}});
      for (const char* name :
           {"commits_per_s", "p50_us", "worst_stream_p99_us", "worst_window_p99_us",
            "failed_commits", "replica_lag_p99_us", "cpu_steal_percent"}) {
        row[name] = last_report[name];
      }
      if (last_report["verification_errors"] > 0) {
        return make_error(ErrorCode::kCorruption, "verification failed at rate={}: {}", rate,
                          last_report["errors"].dump());
      }
      if (has_passed) {
        passed_reports.push_back(last_report);
      } else {
        ++failure_count;
      }
    }
    best_report = std::ranges::max(passed_reports, {}, [](const Json& report) {
      return report["worst_stream_p99_us"].get<double>();
    });
    return true;
  }

  const SearchOptions& options;
  const Trial& run_trial;
  Json trials;
  Json last_report;
  Json best_report;
};

}  // namespace

Result<Json> search_rate(const SearchOptions& options, double start_rate, const Trial& run_trial) {
  if (!options.is_enabled) return run_trial(start_rate);
  if (start_rate < kRange) {
    return make_error(ErrorCode::kInvalidArgument, "--search needs a --rate of at least {}",
                      kRange);
  }
  RateSearch search{options, run_trial};
  double passed_rate = 0;
  double failed_rate = INFINITY;
  for (double rate = start_rate; failed_rate > passed_rate * kResolution &&
                                 rate >= start_rate / kRange && rate <= start_rate * kRange;) {
    ASSIGN_OR_RETURN(const bool has_passed, search.test_rate(rate));
    (has_passed ? passed_rate : failed_rate) = rate;
    if (passed_rate == 0 || std::isinf(failed_rate)) {
      rate = has_passed ? rate * 2 : rate / 2;
    } else {
      rate = std::round(std::sqrt(passed_rate * failed_rate));
      if (rate <= passed_rate || rate >= failed_rate) break;
    }
  }
  Json report = passed_rate > 0 ? search.best_report : search.last_report;
  report["headline_commits_per_s"] = passed_rate;
  report["trials"] = search.trials;
  if (passed_rate == 0) {
    report["valid"] = false;
    report["errors"].push_back(fmt::format("no rate down to {} met the target", failed_rate));
  }
  return report;
}

}  // namespace walwitness::bench

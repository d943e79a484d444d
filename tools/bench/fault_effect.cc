#include "tools/bench/fault_effect.h"

namespace walwitness::bench {
namespace {

Json convert_optional(const std::optional<Duration>& duration) {
  return duration ? convert_to_microseconds(*duration) : Json();
}

}  // namespace

void FaultEffect::add_affected_stream(const std::string& stream, Duration longest_gap,
                                      std::optional<Duration> claim_to_commit) {
  longest_gap_ = std::max(longest_gap_, std::optional(longest_gap));
  longest_claim_to_commit_ = std::max(longest_claim_to_commit_, claim_to_commit);
  streams_.push_back({{"name", stream},
                      {"longest_commit_gap_us", convert_to_microseconds(longest_gap)},
                      {"claim_to_commit_us", convert_optional(claim_to_commit)}});
}

void FaultEffect::add_figures(Json& row) const {
  const bool has_unaffected = unaffected_.latencies_ns.get_count() + unaffected_.failed_count > 0;
  row["affected_streams"] = streams_.size();
  row["longest_commit_gap_us"] = convert_optional(longest_gap_);
  row["claim_to_commit_us"] = convert_optional(longest_claim_to_commit_);
  row["unaffected_p99_us"] =
      has_unaffected ? convert_to_microseconds(unaffected_.get_latency(0.99)) : Json();
  row["streams"] = streams_;
}

}  // namespace walwitness::bench

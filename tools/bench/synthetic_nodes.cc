#include "tools/bench/synthetic_nodes.h"

#include "base/check.h"

namespace walwitness::bench {
namespace {

constexpr size_t kMaxErrorCount = 10;

}  // namespace

void SyntheticNodes::start_load(
    const Measurement& measurement,
    const std::function<std::optional<OfflinePlan>(size_t)>& get_plan) const {
  for (size_t index = 0; index < replicas->get_count(); ++index) {
    replicas->post(index, [&measurement, plan = get_plan(index)](SyntheticReplica& replica) {
      replica.start_run(measurement.get_schedule(), plan);
    });
  }
  // No record may be sent before every replica has its schedule.
  replicas->visit([](SyntheticReplica&) {});
  for (size_t index = 0; index < primaries->get_count(); ++index) {
    primaries->post(index, [&meter = measurement.get_meter(index)](SyntheticPrimary& primary) {
      primary.start_load(meter);
    });
  }
}

Status SyntheticNodes::finish_load(Duration commit_timeout, Duration catch_up_timeout,
                                   bool is_native, RunFacts& facts) const {
  RETURN_IF_ERROR(poll_until(get_time() + commit_timeout, [&] {
    return primaries->is_true_for_all(&SyntheticPrimary::is_finished);
  }));
  // A native primary stays connected until it has announced its last commit_lsn.
  const auto wait_for_replicas = [&] {
    return poll_until(get_time() + catch_up_timeout,
                      [&] { return replicas->is_true_for_all(&SyntheticReplica::is_finished); });
  };
  if (is_native) RETURN_IF_ERROR(wait_for_replicas());
  primaries->visit([&](SyntheticPrimary& primary) {
    primary.finish();
    if (primary.get_error()) facts.errors.push_back(fmt::format("{}", *primary.get_error()));
  });
  if (!is_native) RETURN_IF_ERROR(wait_for_replicas());
  replicas->visit([&](SyntheticReplica& replica) {
    replica.finish(is_native);
    facts.replica_lags_ns.merge(replica.get_lags_ns());
    facts.verification_error_count += replica.get_verification_error_count();
    if (replica.get_error()) facts.errors.push_back(*replica.get_error());
  });
  facts.errors.resize(std::min(facts.errors.size(), kMaxErrorCount));
  return {};
}

}  // namespace walwitness::bench

#include "tests/simulation/postgres/simulation.h"

#include "protocol/asynchronous_primary.h"
#include "tests/simulation/postgres/agent.h"
#include "tests/simulation/postgres/faults.h"
#include "tests/simulation/postgres/orphan_oracle.h"
#include "tests/simulation/postgres/recovery.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;
using enum PostgresNode::Type;

constexpr Duration kPollInterval = 100ms;
/// Simulated time that the system gets for each step of its recovery.
constexpr Duration kRecoveryTimeout = 90s;
/// After this long without a commit, the operator does what the documentation prescribes.
constexpr Duration kOperatorDelay = 10s;

class PostgresSimulation {
 public:
  PostgresSimulation(uint64_t seed, SimulationOptions options)
      : world_(seed),
        report_(world_, options.is_tracing),
        deployment_(world_, report_, options.uses_two_witnesses, options.uses_object_store,
                    options.has_parallel_flush),
        has_separate_markers_(options.has_separate_markers),
        faults_(deployment_, options.has_returning_witnesses) {
    for (PostgresNode* node : deployment_.list_nodes(kDatabase)) {
      agents_.emplace_back(deployment_, *node);
    }
  }

  SeedResult run() {
    wait_until("no_progress",
               [&] { return deployment_.record.active.term == Term{} ? "no term" : ""; });
    write_rows();
    if (deployment_.store) check_offloading_hosts();
    assist_stream();
    wait_for_commit();
    wait_until("no_progress", [&] {
      return is_marked_asynchronous(deployment_.record.active) ? "it is not attached"
                                                               : find_lagging_node(0);
    });
    report_.add_trace("phase: faults");
    faults_.start();
    const TimePoint deadline = world_.get_time() + random_.draw_duration({4s, 20s});
    wait_until("", [&] { return world_.get_time() < deadline ? "the faults continue" : ""; });
    report_.add_trace("phase: recovery");
    faults_.stop();
    if (deployment_.store) deployment_.store->stop_faults();
    wait_for_commit();
    wait_until("no_convergence",
               [&, row = deployment_.oracle.get_newest_row()] { return find_lagging_node(row); });
    orphan_oracle_.check_disks();
    return report_.get_result();
  }

 private:
  /// Clients write to every server that is not in recovery, also to a deposed one.
  void write_rows() {
    for (const PostgresNode* node : deployment_.list_nodes(kDatabase)) {
      Server* server = node->find_server();
      if (!server || server->recovery || node->process->is_paused()) continue;
      if (has_separate_markers_ && random_.draw_bool(0.3)) {
        server->insert_record({});
        continue;
      }
      server->commit_row(random_.draw_between(32, random_.draw_bool(0.05) ? 3000 : 100));
      // The module's marker, which a standby does not replay while it ends the log.
      if (random_.draw_bool(0.3)) server->insert_record({});
      if (random_.draw_bool(0.01)) server->create_checkpoint();
    }
    world_.schedule(random_.draw_duration({{}, write_interval_}), [this] { write_rows(); });
  }

  void check_offloading_hosts() {
    for (const Member& witness : list_witnesses(deployment_.record.active))
      deployment_.store->get_oracle().check_disk(deployment_.find_node(witness.name)->machine,
                                                 "/data");
    world_.schedule(10 * kPollInterval, [this] { check_offloading_hosts(); });
  }

  /// Acts only in the cases in which a controller waits by design.
  void assist_stream() {
    const uint64_t row = deployment_.oracle.get_confirmed_row();
    if (std::exchange(last_confirmed_row_, row) != row) commit_time_ = world_.get_time();
    const PostgresNode* primary = deployment_.find_node(deployment_.record.active.primary.name);
    const bool is_stalled = world_.get_time() - commit_time_ > kOperatorDelay;
    const bool trusts_disk = !primary->files && is_stalled;
    if (is_stalled && primary->find_server()) trust_primary_with_gap(*primary->find_server());
    if (deployment_.promotion_count == 0 && (trusts_disk || deployment_.allows_data_loss)) {
      deployment_.promote({kPostgresStream, "", trusts_disk, deployment_.allows_data_loss});
    }
    world_.schedule(random_.draw_duration({1s, 6s}), [this] { assist_stream(); });
  }

  /// A restarted primary that has removed the end of a restarted witness's log cannot be compared
  /// with it, and no standby can get the log in between.
  void trust_primary_with_gap(const Server& primary) {
    const Configuration& active = deployment_.record.active;
    if (primary.incarnation == active.primary.incarnation) return;
    const Lsn start_lsn = primary.files.wal.segments.begin()->first.first;
    for (const Member& witness : list_witnesses(active)) {
      auto on_status = [=, this, name = active.primary.name](const Result<HostStatus>& host) {
        if (!host || deployment_.promotion_count > 0) return;
        const StreamStatus status = host->streams.empty() ? StreamStatus{} : host->streams.front();
        if (status.incarnation == witness.incarnation || status.commit_lsn >= start_lsn) return;
        deployment_.promote({kPostgresStream, name, /*trust_disk=*/true});
      };
      deployment_.operator_process.run_in_process(
          [&] { deployment_.witnesses->get_host_status(witness, kPostgresStream, 1s, on_status); });
    }
  }

  void wait_for_commit() {
    wait_until("no_progress", [&, row = deployment_.oracle.get_newest_row()] {
      return deployment_.oracle.get_confirmed_row() > row ? "" : "no new row was committed";
    });
  }

  /// Returns why a node has no confirmed row after `row`, or why the witnesses are incomplete.
  std::string find_lagging_node(uint64_t row) {
    const RowOracle& oracle = deployment_.oracle;
    const Configuration& active = deployment_.record.active;
    if (list_counted_witnesses(active).size() != active.witness_count)
      return "a witness is missing";
    if (!deployment_.find_primary()) return "no node is the primary";
    for (const Member& replica : active.replicas) {
      const Server* server = deployment_.find_node(replica.name)->find_server();
      if (!server || !server->recovery) return replica.name + " is no standby";
      if (server->recovery->are_reads_refused()) return replica.name + " refuses reads";
      const uint64_t last_row = server->position.last_row;
      if (last_row > row && oracle.is_ancestor(last_row, oracle.get_confirmed_row())) continue;
      return fmt::format("{} has replayed row {}, expected one after {}", replica.name, last_row,
                         row);
    }
    return "";
  }

  /// Runs until `check` returns an empty string, and reports `violation` if that does not happen.
  void wait_until(std::string_view violation, const std::function<std::string()>& check) {
    const TimePoint deadline = world_.get_time() + kRecoveryTimeout;
    for (std::string reason; !report_.has_violation() && !(reason = check()).empty();) {
      if (world_.get_time() > deadline) report_.add_violation(violation, "{}", reason);
      world_.run_for(kPollInterval);
    }
  }

  World world_;
  Random& random_ = world_.get_random();
  Report report_;
  Deployment deployment_;
  const bool has_separate_markers_;
  PostgresFaults faults_;
  OrphanOracle orphan_oracle_{deployment_};
  std::list<Agent> agents_;
  const Duration write_interval_ = random_.draw_element({20ms, 100ms, 600ms});
  uint64_t last_confirmed_row_ = 0;
  TimePoint commit_time_;
};

}  // namespace

SeedResult run_postgres_simulation(uint64_t seed, SimulationOptions options) {
  return PostgresSimulation(seed, options).run();
}

}  // namespace walwitness::simulation

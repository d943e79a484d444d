#include "tests/simulation/simulation.h"

#include <algorithm>

#include "tests/simulation/domain_loss.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/wire_monitor.h"
#include "tests/simulation/workload.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kStatisticsInterval = 1s;
/// Simulated time that the system gets for each step of its recovery.
constexpr Duration kRecoveryTimeout = 120s;
/// After this long without progress, the operator does what the documentation prescribes.
constexpr Duration kOperatorDelay = 10s;
/// The shortest time over which a stream's write rate is averaged.
constexpr Duration kRateInterval = 60s;

class Simulation {
 public:
  Simulation(uint64_t seed, SimulationOptions options)
      : options_(options), world_(seed), report_(world_, options.is_tracing) {
    if (options.uses_object_store) add_store();
  }
  ~Simulation() {
    // The components hold callbacks into the members below.
    for (Node& node : cluster_.get_nodes()) node.machine.lose_power();
    cluster_.get_client_machine().lose_power();
  }

  SeedResult run() {
    for (size_t index = 0; index < scenario_.stream_count; ++index) {
      console_.create_stream(fmt::format("stream-{}", index));
    }
    if (random_.draw_bool(0.85)) wait_for_streams("no_progress", create_progress_check());
    run_faults();
    recover_cluster();
    if (options_.uses_failure_domains) destroy_failure_domain();
    if (!report_.has_violation() && random_.draw_bool(0.1)) {
      report_.add_trace("phase: power loss on every machine");
      for (Node& node : cluster_.get_nodes()) node.machine.lose_power();
      recover_cluster();
    }
    if (store_) check_commits_without_store();
    report_.add_trace("phase: quiescence");
    for (Workload* workload : workloads_) workload->start_probing();
    wait_for_streams("no_progress", create_progress_check());
    for (const auto& workload : workloads_) workload->stop();
    world_.run_for(kPollInterval);
    wait_for_streams("no_convergence", std::bind_front(&Simulation::find_difference, this));
    if (store_)
      wait_for_streams("leaked_object",
                       [this](const Stream&) { return store_->get_oracle().find_leak(); });
    if (!report_.has_violation()) {
      for (const auto& workload : workloads_) workload->check_history();
      check_disk_usage();
    }
    return report_.get_result();
  }

 private:
  /// Returns what the stream still lacks, or an empty string.
  using StreamCheck = std::function<std::string(const Stream&)>;

  void add_store() {
    cluster_.store = &store_.emplace(world_, report_, /*typical_log_bytes=*/512 * kKiB);
    OffloadOracle& oracle = store_->get_oracle();
    // Rules 1 and 7: an object, like what a replica is sent, is committed and is the true log.
    oracle.on_upload = [this](const ObjectId& id, std::string_view log) {
      oracle_.observe_forwarding(*cluster_.find_stream(id.system_id), id.begin_lsn, log);
    };
    oracle.find_replica_lsn = [this](const std::string& replica) -> std::optional<Lsn> {
      const Node& node = *cluster_.find_node(replica);
      if (!node.get_database() || node.damage_time != TimePoint{}) return std::nullopt;
      const DatabaseNodeStatus status = node.get_database()->get_status();
      return status.role == NodeRole::kReplica ? std::optional(status.flush_lsn) : std::nullopt;
    };
    check_offloading_hosts();
  }

  void check_offloading_hosts() {
    for (const Node* host : cluster_.list_nodes(NodeType::kWitness)) {
      if (host->damage_time != TimePoint{} || !host->is_running() || !random_.draw_bool(0.3))
        continue;
      store_->get_oracle().check_disk(host->machine, scenario_.witness.data_directories.front());
    }
    world_.schedule(5 * kPollInterval, [this] { check_offloading_hosts(); });
  }

  /// Rule 4: commits continue while a replica lags and no upload succeeds.
  void check_commits_without_store() {
    report_.add_trace("phase: no upload succeeds");
    store_->get_server().options.are_puts_blocked = true;
    std::vector<Node*> stopped_nodes;
    for (const Stream* stream : cluster_.list_live_streams()) {
      if (report_.has_violation() || stream->record.active.replicas.size() < 2) continue;
      Node& node = *stopped_nodes.emplace_back(cluster_.list_members(*stream).back());
      node.restart_time = TimePoint::max();
      if (node.is_running()) node.process->crash();
    }
    for (int round = 0; round < 2 && !stopped_nodes.empty(); ++round) {
      world_.run_for(1s);
      wait_for_streams("commit_waits_for_store", create_progress_check());
    }
    for (Node* node : stopped_nodes) node->restart_time = {};
    store_->stop_faults();
  }

  Scenario create_scenario() {
    const Scenario scenario = draw_scenario(random_, options_.uses_two_witnesses,
                                            options_.has_short_history, options_.reuses_hosts);
    return options_.uses_failure_domains ? add_failure_domains(scenario) : scenario;
  }

  void run_faults() {
    report_.add_trace("phase: faults");
    faults_.start();
    if (store_) store_->start_faults([this] { return damage_.begin_object_loss(); });
    const TimePoint deadline = world_.get_time() + scenario_.fault_phase_duration;
    while (world_.get_time() < deadline && !report_.has_violation()) {
      world_.run_for(kStatisticsInterval);
      cluster_.collect_statistics();
    }
    report_.add_trace("phase: recovery");
    faults_.heal();
    if (store_) store_->stop_faults();
  }

  void recover_cluster() {
    if (damage_.get_lost_node() != nullptr) {
      wait_for_streams("no_failover",
                       [this, check = create_progress_check()](const Stream& stream) {
                         return can_fail_over(stream) ? check(stream) : "";
                       });
      damage_.replace_lost_machine();
    }
    wait_for_streams("no_progress", create_progress_check());
    // Replicas must catch up while the load continues.
    std::set<const Stream*> completed_streams;
    wait_for_streams("no_catch_up", [&,
                                     exceeds_window = create_window_check()](const Stream& stream) {
      // A mirror that cannot keep up is removed again, so such streams need not have theirs at the
      // same moment. Each must still complete an addition under the load.
      const bool may_lack_mirror = exceeds_window(stream) && completed_streams.contains(&stream);
      std::string reason = find_unready_member(stream, /*needs_all_witnesses=*/!may_lack_mirror);
      if (reason.empty()) completed_streams.insert(&stream);
      return reason;
    });
  }

  /// Every stream must continue without an operator, and the usual checks show a lost commit.
  void destroy_failure_domain() {
    // The fault phase can leave a witness in its primary's domain, which a controller must move.
    const TimePoint deadline = world_.get_time() + kRecoveryTimeout;
    while ((!damage_.is_idle() || has_witness_in_primary_domain(cluster_)) &&
           world_.get_time() < deadline) {
      world_.run_for(kPollInterval);
    }
    recover_cluster();
    const std::string domain = draw_survivable_domain(cluster_);
    if (report_.has_violation() || !damage_.is_idle() || domain.empty()) return;
    if (random_.draw_bool(0.3)) console_.evacuate(domain);
    world_.run_for(random_.draw_duration({0ms, 400ms}));
    const DomainLoss loss(cluster_, domain);
    // A commit that was already on its way shows no failover.
    world_.run_for(kPollInterval);
    is_operator_absent_ = true;
    const auto is_at_cap = create_lost_replica_check(cluster_, domain);
    wait_for_streams("no_domain_failover",
                     [&, check = create_progress_check()](const Stream& stream) {
                       return is_at_cap(stream) ? "" : check(stream);
                     });
    loss.replace_machines();
    wait_for_streams("no_domain_failover", create_progress_check());
    is_operator_absent_ = false;
    recover_cluster();
    loss.end_damage();
  }

  /// The result returns true if no host but the owner can keep up with a stream's average rate:
  /// all are in other zones, and take at most one window per round trip.
  std::function<bool(const Stream&)> create_window_check() {
    std::map<const Stream*, std::pair<TimePoint, Lsn>> first_samples;
    return [this, first_samples](const Stream& stream) mutable {
      if (!stream.is_active()) return false;
      const Configuration& active = stream.record.active;
      const Node& primary = *cluster_.find_node(active.primary.name);
      const auto is_local_mirror = [&](const Node* host) {
        const bool is_colocated =
            !host->failure_domain.empty() &&
            (host->failure_domain == primary.failure_domain ||
             host->failure_domain == cluster_.find_node(active.witness.name)->failure_domain);
        return host->zone_index == primary.zone_index && host->get_name() != active.witness.name &&
               !is_colocated;
      };
      if (!primary.get_database() ||
          std::ranges::any_of(cluster_.list_nodes(NodeType::kWitness), is_local_mirror)) {
        return false;
      }
      const TimePoint now = world_.get_time();
      const Lsn lsn = primary.get_database()->get_status().applied_lsn;
      const auto [first_time, first_lsn] =
          first_samples.try_emplace(&stream, now, lsn).first->second;
      const uint64_t round_trip_count =
          (now - first_time) / (2 * scenario_.cross_zone_latency.minimum);
      return now - first_time >= kRateInterval &&
             lsn - first_lsn > round_trip_count * scenario_.witness.stream.max_window_bytes;
    };
  }

  /// Returns false if the stream depends on the lost machine by design.
  bool can_fail_over(const Stream& stream) {
    const Node* lost_node = damage_.get_lost_node();
    if (lost_node->type == NodeType::kWitness) return scenario_.controller.is_auto_failover_enabled;
    return lost_node->stream != &stream || (stream.record.active.replicas.size() > 1 &&
                                            scenario_.controller.is_auto_failover_enabled);
  }

  /// A new write must be acknowledged.
  StreamCheck create_progress_check() {
    return [start_time = world_.get_time()](const Stream& stream) {
      return stream.last_commit_time > start_time ? "" : "no new write was acknowledged";
    };
  }

  std::string find_unready_member(const Stream& stream, bool needs_all_witnesses) {
    const Configuration& active = stream.record.active;
    if (!stream.is_active() || stream.record.pending) return "a configuration is pending";
    if (!active.previous_witnesses.empty()) return "a previous witness is still listed";
    if ((needs_all_witnesses && list_counted_witnesses(active).size() != active.witness_count) ||
        active.mirrors.size() >= active.witness_count) {
      return fmt::format("the witnesses do not match witness_count={}", active.witness_count);
    }
    for (const Node* node : cluster_.list_members(stream)) {
      if (node->get_database() == nullptr) return node->get_name() + " is not running";
      const DatabaseNodeStatus status = node->get_database()->get_status();
      const bool is_primary = node->get_name() == active.primary.name;
      if (status.term != active.term ||
          status.role != (is_primary ? NodeRole::kPrimary : NodeRole::kReplica)) {
        return fmt::format("{} does not serve term={}", node->get_name(), active.term);
      }
    }
    return "";
  }

  std::string find_difference(const Stream& stream) {
    if (std::string reason = find_unready_member(stream, /*needs_all_witnesses=*/true);
        !reason.empty())
      return reason;
    const std::vector<Node*> members = cluster_.list_members(stream);
    const Lsn end_lsn = members.front()->get_database()->get_status().flush_lsn;
    for (const Node* node : members) {
      const Lsn applied_lsn = node->get_database()->get_status().applied_lsn;
      if (applied_lsn == end_lsn) continue;
      return fmt::format("{} has applied_lsn={}, expected {}", node->get_name(), applied_lsn,
                         end_lsn);
    }
    const Node* host = oracle_.find_lagging_witness(stream, end_lsn);
    return host ? fmt::format("{} has not acknowledged lsn={}", host->get_name(), end_lsn) : "";
  }

  /// Runs until `check` accepts every stream, and reports `violation` if that does not happen.
  void wait_for_streams(std::string_view violation, const StreamCheck& check) {
    const TimePoint deadline = world_.get_time() + kRecoveryTimeout;
    for (uint64_t poll_count = 1; !report_.has_violation(); ++poll_count) {
      const std::vector<Stream*> streams = cluster_.list_live_streams();
      std::string reason = streams.size() < scenario_.stream_count ? "a deletion is pending" : "";
      if (damage_.is_registry_rolled_back()) reason = "the registry is not recovered";
      for (const Stream* stream : streams) {
        const std::string stream_reason = check(*stream);
        if (stream_reason.empty()) continue;
        reason = fmt::format("{}: {}", stream->name, stream_reason);
        if (poll_count % (kOperatorDelay / kPollInterval) == 0) assist_stream(*stream);
      }
      if (reason.empty()) return;
      if (world_.get_time() > deadline) report_.add_violation(violation, "{}", reason);
      world_.run_for(kPollInterval);
    }
  }

  /// Returns true if neither the primary nor all witnesses have their configured incarnations. The
  /// crash of a log host's process usually keeps its incarnation.
  static bool can_both_disks_be_old(const Stream& stream) {
    const auto has_new_incarnation = [&](const Member& member) {
      const auto reported = stream.reported_incarnations.find(member.name);
      return reported != stream.reported_incarnations.end() &&
             reported->second != member.incarnation;
    };
    return has_new_incarnation(stream.record.active.primary) &&
           std::ranges::any_of(list_witnesses(stream.record.active), has_new_incarnation);
  }

  /// Returns true if --trust-disk has had no effect, and a member that really has a torn write has
  /// reported an uncertain end since. Only the lost machine could show that it was no commit.
  bool needs_data_loss_override(const Stream& stream) {
    const TimePoint claim_time = oracle_.get_claim_time(stream);
    const auto trust_time = trust_disk_times_.find(&stream);
    if (trust_time == trust_disk_times_.end() || trust_time->second < claim_time) return false;
    std::vector<Node*> members = cluster_.list_witness_hosts(stream);
    members.push_back(cluster_.find_node(stream.record.active.primary.name));
    return std::ranges::any_of(members, [&](const Node* node) {
      return node->torn_write_start_time >= claim_time &&
             node->uncertain_seal_time >= trust_time->second;
    });
  }

  /// Acts only in the cases in which a controller waits by design.
  void assist_stream(const Stream& stream) {
    if (!stream.is_active() || is_operator_absent_) return;
    const Node* primary = cluster_.find_node(stream.record.active.primary.name);
    const std::vector<Node*> hosts = cluster_.list_witness_hosts(stream);
    const Node* lost_node = damage_.get_lost_node();
    const auto has_restarted = [&](const Node* node) {
      return node->start_time >= oracle_.get_claim_time(stream);
    };
    if (lost_node == primary || std::ranges::count(hosts, lost_node) > 0) {
      if (lost_node == primary ? std::ranges::none_of(hosts, has_restarted)
                               : !has_restarted(primary)) {
        return;
      }
      // The override waives no check: every commit must still survive.
      console_.promote({stream.name, lost_node == primary ? "" : primary->get_name(),
                        /*trust_disk=*/true, /*allow_data_loss=*/needs_data_loss_override(stream)});
      trust_disk_times_[&stream] = world_.get_time();
    } else if (lost_node && find_member(stream.record.active.replicas, lost_node->get_name()) &&
               can_both_disks_be_old(stream)) {
      console_.promote({stream.name, primary->get_name(), /*trust_disk=*/true});
    } else if (!scenario_.controller.is_auto_failover_enabled) {
      console_.cancel_drains();
      for (const Node* host : hosts) {
        const auto entry = stream.acknowledgement_times.find(host->get_name());
        const bool is_silent = entry == stream.acknowledgement_times.end() ||
                               world_.get_time() - entry->second > kOperatorDelay;
        if (hosts.size() > 1 && is_silent) console_.drain_host(*host);
      }
      // Alternates, because either choice can be the only one that works.
      const bool keeps_primary = ++promotion_counts_[stream.name] % 2 == 0;
      console_.promote({stream.name, keeps_primary ? primary->get_name() : ""});
    }
  }

  void check_disk_usage() {
    const uint64_t capacity_bytes =
        scenario_.witness.journal.capacity_bytes * scenario_.witness.data_directories.size();
    for (const Node* node : cluster_.list_nodes(NodeType::kWitness)) {
      // The capacity is the journals'. The two mark files and each cluster-id file take one block.
      const uint64_t other_bytes = (2 + scenario_.witness.data_directories.size()) * 4 * kKiB;
      const uint64_t used_bytes =
          std::max(node->machine.get_disk().counters.peak_used_bytes, other_bytes) - other_bytes;
      if (used_bytes <= capacity_bytes) continue;
      report_.add_violation("capacity_exceeded", "{} used {} bytes, above capacity_bytes={}",
                            node->get_name(), used_bytes, capacity_bytes);
    }
  }

  void add_workload(Stream& stream) {
    workloads_.push_back(&client_process_.own(
        std::make_unique<Workload>(cluster_, stream, client_process_.get_loop())));
  }

  const SimulationOptions options_;
  World world_;
  Random& random_ = world_.get_random();
  Report report_;
  const Scenario scenario_ = create_scenario();
  Cluster cluster_{world_, report_, scenario_};
  Process& client_process_ = cluster_.get_client_machine().start_process();
  std::vector<Workload*> workloads_;
  bool is_operator_absent_ = false;
  std::map<std::string, size_t> promotion_counts_;
  /// The last `promote --trust-disk` for a lost member of each stream.
  std::map<const Stream*, TimePoint> trust_disk_times_;
  OperatorConsole console_{cluster_, std::bind_front(&Simulation::add_workload, this)};
  DamageInjector damage_{cluster_, console_};
  FaultInjector faults_{cluster_, console_, damage_};
  LogOracle oracle_{cluster_, std::bind_front(&FaultInjector::handle_edit, &faults_)};
  WireMonitor monitor_{cluster_, oracle_, std::bind_front(&FaultInjector::handle_step, &faults_)};
  std::optional<SimulatedStore> store_;
};

}  // namespace

SeedResult run_simulation(uint64_t seed, SimulationOptions options) {
  return Simulation(seed, options).run();
}

}  // namespace walwitness::simulation

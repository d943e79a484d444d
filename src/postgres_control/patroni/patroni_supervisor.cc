#include "postgres_control/patroni/patroni_supervisor.h"

#include <algorithm>

#include "base/logging.h"
#include "controller/cluster_state.h"
#include "controller/database/node_client.h"
#include "controller/reconfiguration/status_snapshot.h"
#include "postgres_control/postgres_driver.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kNodeTimeout = std::chrono::seconds(2);
/// In addition to loop_wait: a member waits 2 s for the others' status, and sleeps 2 s if it loses.
constexpr Duration kElectionTimeout = std::chrono::seconds(5);

}  // namespace

void PatroniSupervisor::start_round(const Configuration& configuration,
                                    const Callback<void>& on_done) {
  auto on_read = [=, this](const Result<PatroniCluster>& cluster) {
    if (!cluster) return on_done(make_error(cluster.error()));
    update_witness_member(configuration);
    Election& election =
        elections_.try_emplace(configuration.stream, Election{loop_.get_time()}).first->second;
    if (!cluster->leader.empty()) {
      election = {loop_.get_time(), cluster->leader};
      return check_leader(configuration, *cluster, on_done);
    }
    if (!cluster->is_paused) return check_election(configuration, *cluster, on_done);
    election.progress_time = loop_.get_time();
    on_done({});
  };
  read_patroni_cluster(registry_, configuration, lifetime_.guard(on_read));
}

/// A node that needs WAL before it opens cannot be sent a configuration. The member is not created,
/// because attach waits for the standbys before it does that, and a detachment deletes it.
void PatroniSupervisor::update_witness_member(const Configuration& configuration) {
  const Callback<void> on_published = [stream = configuration.stream](const Status& status) {
    if (!status) log_debug("stream {}: cannot update Patroni's member: {}", stream, status.error());
  };
  auto on_address = [=, this](const Result<std::string>& address) {
    if (!address) return on_published(make_error(address.error()));
    publish_witness_member(registry_, configuration, *address, on_published, /*may_create=*/false);
  };
  read_client_address(registry_, configuration.witness.name, lifetime_.guard(on_address));
}

/// Patroni runs no hook on a node that already is a primary, and 3.0.2 even lets one that wakes
/// overwrite the leader key. The hook activates a term before Patroni promotes its node, so the
/// record must be read after Patroni's keys.
void PatroniSupervisor::check_leader(const Configuration& configuration,
                                     const PatroniCluster& cluster, const Callback<void>& on_done) {
  const auto leader = cluster.members.find(cluster.leader);
  if (cluster.leader == configuration.primary.name || leader == cluster.members.end() ||
      !leader->second.is_primary) {
    return on_done({});
  }
  auto on_read = [=, this](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) return on_done(make_error(entries.error()));
    if (entries->empty()) return on_done({});
    const Result<StoredStream> stream = decode_stream_entry(entries->front());
    if (!stream) return on_done(make_error(stream.error()));
    if (stream->record.active.term != configuration.term) return on_done({});
    remove_leader(configuration, cluster, on_done);
  };
  registry_.read(kStreamKeyPrefix + configuration.stream, Registry::Match::kKey,
                 lifetime_.guard(on_read));
}

/// The configuration stops a deposed primary. The request also reaches one to which this controller
/// cannot connect. It names no standby, since a cluster without hooks would promote each in turn.
void PatroniSupervisor::remove_leader(const Configuration& configuration,
                                      const PatroniCluster& cluster,
                                      const Callback<void>& on_done) {
  if (const Member* node = find_member(configuration.replicas, cluster.leader)) {
    driver_.apply_configuration(*node, configuration, kNodeTimeout, [](const Status&) {});
  }
  const std::string& primary = configuration.primary.name;
  if (cluster.is_paused || !describe_election_problem(cluster, primary).empty()) return on_done({});
  request_failover(configuration, cluster, primary, on_done);
}

/// Every member defers to the one with the longest log, even if that node's hook fails each time.
/// The hook completes any usable node's log, so each is named in turn.
void PatroniSupervisor::check_election(const Configuration& configuration,
                                       const PatroniCluster& cluster,
                                       const Callback<void>& on_done) {
  Election& election = elections_.at(configuration.stream);
  if (loop_.get_time() - election.progress_time < cluster.loop_wait + kElectionTimeout) {
    return on_done({});
  }
  std::vector<Member> nodes = list_database_nodes(configuration);
  if (const auto last = std::ranges::find(nodes, election.last_node, &Member::name);
      last != nodes.end()) {
    std::ranges::rotate(nodes, std::next(last));
  }
  const auto candidate = std::ranges::find_if(nodes, [&](const Member& node) {
    return describe_election_problem(cluster, node.name).empty();
  });
  if (candidate == nodes.end()) return on_done({});
  election.last_node = candidate->name;
  auto on_status = [=, this, name = candidate->name](const Result<DatabaseStatus>& status) {
    if (status && !status->unusable_reason.empty()) return on_done({});
    elections_.at(configuration.stream).progress_time = loop_.get_time();
    request_failover(configuration, cluster, name, on_done);
  };
  driver_.get_status(configuration, *candidate, kNodeTimeout, lifetime_.guard(on_status));
}

void PatroniSupervisor::request_failover(const Configuration& configuration,
                                         const PatroniCluster& cluster,
                                         const std::string& candidate,
                                         const Callback<void>& on_done) {
  // A request without a leader's name would also make the winner of an election step down.
  const std::string value = make_failover_request(
      cluster.leader.empty() ? kWitnessMemberName : std::string_view(cluster.leader), candidate);
  if (value == cluster.failover.value) return on_done({});
  log_warning("stream {}: asking Patroni to elect {}: {}", configuration.stream, candidate,
              cluster.leader.empty() ? "its election has no winner"
                                     : cluster.leader + " leads, but is not the stream's primary");
  registry_.write({cluster.failover.key, value, cluster.failover.revision},
                  discard_value<int64_t>(on_done));
}

}  // namespace walwitness::postgres

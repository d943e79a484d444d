#include "tests/simulation/domain_loss.h"

#include <algorithm>
#include <set>

namespace walwitness::simulation {
namespace {

bool depends_on_lost_replica(Cluster& cluster, const Stream& stream,
                             const std::string& lost_domain) {
  const std::vector<Node*> members = cluster.list_members(stream);
  const std::string& primary_domain = members.front()->failure_domain;
  std::set<std::string> domains;
  for (const Node* member : members) domains.insert(member->failure_domain);
  const bool has_lost_witness = std::ranges::count(cluster.list_witness_hosts(stream), lost_domain,
                                                   &Node::failure_domain) > 0;
  return !stream.record.pending && !has_lost_witness && primary_domain != lost_domain &&
         domains == std::set{primary_domain, lost_domain};
}

}  // namespace

bool has_witness_in_primary_domain(Cluster& cluster) {
  return std::ranges::any_of(cluster.list_live_streams(), [&](const Stream* stream) {
    if (!stream->is_active()) return false;
    const Node& primary = *cluster.list_members(*stream).front();
    return std::ranges::count(cluster.list_witness_hosts(*stream), primary.failure_domain,
                              &Node::failure_domain) > 0;
  });
}

std::string draw_survivable_domain(Cluster& cluster) {
  constexpr size_t kPrimaryWeight = 6;
  std::vector<std::string> domains;
  for (const Node* host : cluster.list_nodes(NodeType::kWitness))
    domains.push_back(host->failure_domain);
  const std::vector<Stream*> streams = cluster.list_live_streams();
  if (!std::ranges::all_of(streams, &Stream::is_active)) return "";
  for (const Stream* stream : streams) {
    domains.insert(domains.end(), kPrimaryWeight,
                   cluster.list_members(*stream).front()->failure_domain);
  }
  for (const Stream* stream : streams) {
    const std::vector<Node*> members = cluster.list_members(*stream);
    std::erase_if(domains, [&](const std::string& domain) {
      const size_t lost_count = std::ranges::count(members, domain, &Node::failure_domain);
      // The opt-out of require_replica waives the second copy.
      return lost_count > 0 && (!stream->require_replica || members.size() - lost_count < 2);
    });
  }
  return domains.empty() ? "" : cluster.get_world().get_random().draw_element(domains);
}

std::function<bool(const Stream&)> create_lost_replica_check(Cluster& cluster,
                                                             const std::string& lost_domain) {
  const auto reports = std::make_shared<std::map<std::string, StreamStatus>>();
  return [&cluster, lost_domain, reports](const Stream& stream) {
    if (!depends_on_lost_replica(cluster, stream, lost_domain)) return false;
    if (Witness* owner = cluster.list_witness_hosts(stream).front()->get_witness()) {
      owner->collect_metrics([reports, name = stream.name](const Result<WitnessMetrics>& metrics) {
        if (!metrics) return;
        for (const StreamStatus& status : metrics->status.streams) {
          if (status.stream == name) (*reports)[name] = status;
        }
      });
    }
    const StreamStatus& report = (*reports)[stream.name];
    const auto is_lost_and_at_cap = [&](const SlotStatus& entry) {
      return cluster.find_node(entry.slot.replica)->failure_domain == lost_domain &&
             entry.slot.state == SlotState::kActive &&
             entry.headroom_bytes <= report.effective_cap_bytes / 4;
    };
    return report.role == WitnessRole::kServing && report.term == stream.record.active.term &&
           report.is_primary_connected && std::ranges::any_of(report.slots, is_lost_and_at_cap);
  };
}

DomainLoss::DomainLoss(Cluster& cluster, const std::string& failure_domain)
    : world_(cluster.get_world()) {
  cluster.get_report().add_trace("damage: loss of {}", failure_domain);
  cluster.get_report().add_count("damage: domain loss");
  for (Node& node : cluster.get_nodes()) {
    if (node.failure_domain != failure_domain) continue;
    nodes_.push_back(&node);
    node.damage_time = node.restart_time = TimePoint::max();
    node.machine.lose_power();
    node.machine.get_disk().restore_image({});
  }
}

void DomainLoss::replace_machines() const {
  for (Node* node : nodes_) node->restart_time = {};
}

void DomainLoss::end_damage() const {
  for (Node* node : nodes_) node->damage_time = world_.get_time();
}

}  // namespace walwitness::simulation

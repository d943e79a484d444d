#include "tests/simulation/damage_injector.h"

#include <algorithm>

namespace walwitness::simulation {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
constexpr double kImageProbability = 0.05;

/// Equals find_first_not_of, which takes 4% of the simulator's CPU time on preallocated files.
size_t find_nonzero_byte(std::string_view content, size_t offset) {
  static constexpr char kZeros[512] = {};
  while (content.substr(offset).starts_with({kZeros, sizeof(kZeros)})) offset += sizeof(kZeros);
  return content.find_first_not_of('\0', offset);
}

}  // namespace

DamageInjector::DamageInjector(Cluster& cluster, OperatorConsole& console)
    : cluster_(cluster), world_(cluster.get_world()), console_(console) {
  world_.schedule(kPollInterval, [this] { poll_cluster(); });
}

bool DamageInjector::begin_damage(Node& node, const std::string& fault) {
  if (damaged_node_ != nullptr || is_registry_rolled_back_) return false;
  if (node.type == NodeType::kDatabase) {
    // Before the first commit no replica has a copy, and the opt-out waives the second copy.
    if (!node.stream->last_commit_time || !node.stream->require_replica) return false;
  } else if (node.type != NodeType::kWitness) {
    return false;
  }
  cluster_.get_report().add_trace("damage: {} {}", fault, node.get_name());
  cluster_.get_report().add_count("damage: " + fault);
  damaged_node_ = &node;
  node.damage_time = TimePoint::max();
  exposure_time_.reset();
  repair_lsns_.clear();
  return true;
}

void DamageInjector::restart_after(Node& node, Duration delay) {
  world_.schedule(delay, [this, &node] {
    cluster_.get_report().add_trace("damage: restart {}", node.get_name());
    node.machine.get_disk().options.read_error_probability = 0;
    if (world_.get_random().draw_bool()) node.machine.lose_power();
    node.process->crash();
    exposure_time_ = world_.get_time();
  });
}

void DamageInjector::flip_bit(Node& node, Duration duration) {
  Disk& disk = node.machine.get_disk();
  std::vector<std::pair<std::string, uint64_t>> offsets;
  Random& random = world_.get_random();
  // Most of a page is padding, so the choice is among the bytes that are not zero.
  for (const std::string& path : disk.list_files()) {
    const std::string content = disk.read_file(path);
    for (int attempt = 0; attempt < 20 && !content.empty(); ++attempt) {
      const size_t offset = find_nonzero_byte(content, random.draw_below(content.size()));
      if (offset == std::string::npos) continue;
      offsets.emplace_back(path, std::min(content.size() - 1, offset + random.draw_below(200)));
    }
  }
  if (offsets.empty() || !begin_damage(node, "bit flip")) return;
  for (int count = random.draw_element({1, 1, 4, 30}); count > 0; --count) {
    const auto [path, offset] = random.draw_element(offsets);
    cluster_.get_report().add_trace("damage: {} offset={}", path, offset);
    disk.flip_bit(path, offset, random.draw_below(8));
  }
  restart_after(node, duration);
}

void DamageInjector::delete_file(Node& node, Duration duration) {
  const std::vector<std::string> paths = node.machine.get_disk().list_files();
  if (paths.empty() || !begin_damage(node, "file deletion")) return;
  const std::string path = world_.get_random().draw_element(paths);
  cluster_.get_report().add_trace("damage: {}", path);
  // Commits into a file that a running process holds open are not durable, which no node can know.
  node.process->crash();
  node.machine.get_disk().delete_file(path);
  node.restart_time = world_.get_time() + duration;
  restart_after(node, {});
}

void DamageInjector::fail_reads(Node& node, Duration duration) {
  if (!begin_damage(node, "read errors")) return;
  Random& random = world_.get_random();
  node.machine.get_disk().options.read_error_probability = random.draw_element({0.05, 0.5, 1.0});
  if (random.draw_bool()) node.process->crash();
  restart_after(node, duration);
}

void DamageInjector::restore_old_disk(Node& node, Duration duration) {
  const auto image = old_images_.find(node.get_name());
  if (image == old_images_.end() || !begin_damage(node, "old disk")) return;
  replace_disk(node, image->second, duration);
}

void DamageInjector::erase_disk(Node& node, Duration duration) {
  if (begin_damage(node, "empty disk")) replace_disk(node, {}, duration);
}

void DamageInjector::replace_disk(Node& node, DiskImage image, Duration downtime) {
  Random& random = world_.get_random();
  const bool is_stop_clean = random.draw_bool(0.3);
  if (is_stop_clean) cluster_.stop_node(node, [] {});
  const Duration delay = is_stop_clean ? std::chrono::milliseconds(50) : Duration{};
  node.restart_time = world_.get_time() + delay + downtime;
  world_.schedule(delay, [this, &node, &random, image = std::move(image)] {
    if (random.draw_bool()) node.machine.lose_power();
    node.process->crash();
    node.machine.get_disk().restore_image(image);
    exposure_time_ = world_.get_time();
  });
}

void DamageInjector::destroy_machine(Node& node, Duration) {
  if (!begin_damage(node, "machine loss")) return;
  is_machine_lost_ = true;
  node.restart_time = TimePoint::max();
  node.machine.lose_power();
  node.machine.get_disk().restore_image({});
}

void DamageInjector::replace_lost_machine() {
  if (std::exchange(is_machine_lost_, false)) damaged_node_->restart_time = {};
}

void DamageInjector::resync_replica(Node& node, Duration) {
  if (node.type != NodeType::kDatabase || node.stream->is_retired ||
      find_member(node.stream->record.active.replicas, node.get_name()) == nullptr ||
      !begin_damage(node, "resync")) {
    return;
  }
  // After a failure the request may still arrive, so the damage never ends.
  console_.resync_replica(node, [this] { exposure_time_ = world_.get_time(); });
}

bool DamageInjector::begin_object_loss() {
  if (!begin_damage(*cluster_.list_nodes(NodeType::kWitness).front(), "lost objects")) return false;
  exposure_time_ = world_.get_time();
  return true;
}

bool DamageInjector::are_streams_active() const {
  const std::vector<Stream*> streams = cluster_.list_live_streams();
  return streams.size() == cluster_.get_scenario().stream_count &&
         std::ranges::all_of(streams, &Stream::is_active);
}

void DamageInjector::copy_registry() {
  if (is_registry_rolled_back_ || !are_streams_active()) return;
  const size_t stream_count = cluster_.get_streams().size();
  if (std::exchange(imaged_stream_count_, stream_count) != stream_count) registry_images_.clear();
  registry_images_.push_back(world_.get_registry_server().copy_image());
}

/// Excludes two cases of docs/etcd-recovery.md: a term that no log host has stored needs a manual
/// repair, and a mark that only half of the votes have stored can be missed by the other half,
/// unless the restore changes the store's ID.
std::optional<RollbackVotes> DamageInjector::find_rollback_votes(const RegistryServer::Image& image,
                                                                 bool changes_store_id) const {
  std::vector<Voter> voters;
  for (const Node* host : cluster_.list_nodes(NodeType::kWitness)) {
    const auto has_key = [&](const std::string& prefix) {
      const auto entry = image.entries.find(prefix + host->get_name());
      return entry != image.entries.end() && entry->second.value;
    };
    if (!has_key(kNodeKeyPrefix)) continue;
    voters.push_back(
        {host->get_name(), "", std::to_string(host->zone_index), has_key(kDrainKeyPrefix)});
  }
  std::vector<std::set<std::string>> marking_hosts;
  for (Stream* stream : cluster_.list_live_streams()) {
    const Term term = stream->record.active.term;
    if (stream->served_term != term) return std::nullopt;
    Term marked_term = term;
    for (const Term consumed_term : stream->consumed_terms) {
      if (consumed_term > term && stream->marking_hosts.contains(consumed_term))
        marked_term = consumed_term;
    }
    marking_hosts.push_back(stream->marking_hosts[marked_term]);
  }
  const auto cluster_entry = image.entries.find(kClusterKey);
  if (changes_store_id && cluster_entry != image.entries.end()) marking_hosts.clear();
  const bool notices_restart =
      cluster_entry != image.entries.end() &&
      !decode_cluster_entry({kClusterKey, cluster_entry->second.value.value_or("")})
           .process_ids.empty();
  RollbackVotes votes(std::move(voters), std::move(marking_hosts), notices_restart);
  return votes.is_detectable() ? std::optional(std::move(votes)) : std::nullopt;
}

void DamageInjector::roll_back_registry(Duration duration) {
  if (damaged_node_ != nullptr || registry_images_.empty() || !are_streams_active() ||
      imaged_stream_count_ != cluster_.get_streams().size()) {
    return;
  }
  const RegistryServer::Image image = world_.get_random().draw_element(registry_images_);
  const bool changes_store_id = world_.get_random().draw_bool();
  std::optional<RollbackVotes> votes = find_rollback_votes(image, changes_store_id);
  if (!votes) return;
  console_.set_rollback_votes(std::move(*votes));
  registry_images_.clear();
  cluster_.get_report().add_trace("damage: registry rollback to revision={}", image.revision);
  cluster_.get_report().add_count("damage: registry rollback");
  is_registry_rolled_back_ = true;
  for (Stream* stream : cluster_.list_live_streams()) stream->is_rolled_back = true;
  cluster_.get_report().add_count("damage: registry rollback with a new ID", changes_store_id);
  if (changes_store_id) world_.get_registry_server().change_store_id();
  world_.get_registry_server().restore_image(image);
  world_.schedule(2 * duration, [this] {
    console_.recover_registry([this] {
      is_registry_rolled_back_ = false;
      console_.cancel_drains();
    });
  });
}

void DamageInjector::poll_cluster() {
  world_.schedule(kPollInterval, [this] { poll_cluster(); });
  if (world_.get_random().draw_bool(4 * kImageProbability)) copy_registry();
  for (const Node& node : cluster_.get_nodes()) {
    const bool is_due = world_.get_random().draw_bool(
        old_images_.contains(node.get_name()) ? kImageProbability : 4 * kImageProbability);
    if (is_due && &node != damaged_node_) {
      old_images_[node.get_name()] = node.machine.get_disk().copy_image();
    }
  }
  if (damaged_node_ == nullptr || !is_repaired()) return;
  cluster_.get_report().add_trace("damage: repaired");
  cluster_.get_report().add_count("damage: repaired");
  std::exchange(damaged_node_, nullptr)->damage_time = world_.get_time();
}

bool DamageInjector::is_repaired() {
  if (!exposure_time_ || !damaged_node_->is_running()) return false;
  // The checks still apply to a stream whose deletion is pending.
  if (cluster_.list_live_streams().size() < cluster_.get_scenario().stream_count) return false;
  bool is_repaired = true;
  for (Stream* stream : cluster_.list_live_streams()) {
    if (stream->last_commit_time <= exposure_time_) return false;
    // Commits continue through another witness, but a promotion needs every listed one.
    if (find_witness(stream->record.active, damaged_node_->get_name()) != nullptr &&
        stream->acknowledgement_times[damaged_node_->get_name()] <= exposure_time_) {
      return false;
    }
    for (const Node* node : cluster_.list_members(*stream)) {
      if (node->get_database() == nullptr) return false;
      const DatabaseNodeStatus status = node->get_database()->get_status();
      if (status.role == NodeRole::kLoading || status.term != stream->record.active.term) {
        return false;
      }
      // The primary is the first member.
      const Lsn repair_lsn =
          repair_lsns_.try_emplace(stream->name, status.applied_lsn).first->second;
      is_repaired &= status.applied_lsn > repair_lsn;
    }
  }
  return is_repaired;
}

}  // namespace walwitness::simulation

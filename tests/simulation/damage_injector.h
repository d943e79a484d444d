#pragma once

#include <map>

#include "tests/simulation/operator_console.h"

namespace walwitness::simulation {

/// Faults that destroy durable data. The promises cover the loss of one machine, so only one node
/// is damaged at a time: each method does nothing until every member of every stream has applied a
/// commit that followed the previous damage.
class DamageInjector {
 public:
  DamageInjector(Cluster& cluster, OperatorConsole& console);

  /// `duration` is how long the node stays down, or how long the damage stays latent.
  void flip_bit(Node& node, Duration duration);
  void delete_file(Node& node, Duration duration);
  void fail_reads(Node& node, Duration duration);
  void restore_old_disk(Node& node, Duration duration);
  void erase_disk(Node& node, Duration duration);
  /// The machine stays off until replace_lost_machine.
  void destroy_machine(Node& node, Duration duration);
  void resync_replica(Node& node, Duration duration);
  /// Returns false if the promises would not cover the loss of objects now. That counts as damage
  /// to a log host.
  bool begin_object_loss();
  /// Restores an earlier image of the registry. The operator recovers it after twice `duration`.
  void roll_back_registry(Duration duration);
  /// Keeps an image for roll_back_registry, if every stream is active.
  void copy_registry();
  bool is_registry_rolled_back() const { return is_registry_rolled_back_; }

  /// False until the last damage is repaired.
  bool is_idle() const { return damaged_node_ == nullptr && !is_registry_rolled_back_; }
  /// Returns the destroyed machine, or nullptr.
  const Node* get_lost_node() const { return is_machine_lost_ ? damaged_node_ : nullptr; }
  /// Starts the destroyed node with an empty disk.
  void replace_lost_machine();

 private:
  /// Returns false if the promises would not cover damage to `node` now.
  bool begin_damage(Node& node, const std::string& fault);
  /// Makes the node read its disk again, after which no damage is latent.
  void restart_after(Node& node, Duration delay);
  void replace_disk(Node& node, DiskImage image, Duration downtime);
  void poll_cluster();
  bool is_repaired();
  bool are_streams_active() const;
  /// Returns nothing if the guarantees do not cover a rollback to `image`.
  std::optional<RollbackVotes> find_rollback_votes(const RegistryServer::Image& image,
                                                   bool changes_store_id) const;

  Cluster& cluster_;
  World& world_;
  OperatorConsole& console_;
  Node* damaged_node_ = nullptr;
  bool is_machine_lost_ = false;
  /// When the damaged node can have noticed the damage.
  std::optional<TimePoint> exposure_time_;
  /// Per stream name: the position that every member must pass.
  std::map<std::string, Lsn> repair_lsns_;
  std::map<std::string, DiskImage> old_images_;
  /// Taken since the last recovery, and while the cluster had imaged_stream_count_ streams.
  std::vector<RegistryServer::Image> registry_images_;
  size_t imaged_stream_count_ = 0;
  bool is_registry_rolled_back_ = false;
};

}  // namespace walwitness::simulation

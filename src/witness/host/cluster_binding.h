#pragma once

#include <string>
#include <vector>

#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

namespace walwitness {

/// Ties a log host's data directories to the first cluster_id that it sees in a registry, through
/// one file in each. Used only on the control loop.
class ClusterBinding {
 public:
  ClusterBinding(EventLoop& loop, const std::vector<std::string>& directories);

  /// A missing or damaged file names no cluster. Fails if two files name different clusters.
  Status load_files();
  /// Returns 0 if the host belongs to no cluster yet.
  uint64_t get_cluster_id() const { return cluster_id_; }
  /// Fails if the host belongs to another cluster than a registry with `cluster_id`, which may be
  /// 0.
  Status check_cluster(uint64_t cluster_id) const;
  /// Starts to write the missing files, unless `cluster_id` is 0. Requires check_cluster to
  /// succeed.
  void join_cluster(uint64_t cluster_id);

 private:
  void write_file(const std::string& directory);

  EventLoop& loop_;
  /// Those without a valid file or a running write.
  std::vector<std::string> unbound_directories_;
  uint64_t cluster_id_ = 0;
  /// A directory that has cluster_id_.
  std::string bound_directory_;
  std::unique_ptr<Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness

#pragma once

#include "postgres_control/commands/cluster_client.h"

namespace walwitness::postgres {

/// Keeps NodeRecord::agent_progress current, which the status command shows.
class ProgressPublisher {
 public:
  ProgressPublisher(ClusterClient& client, std::string node)
      : client_(client), node_(std::move(node)) {}

  /// Writes at most once per interval, and ignores failures, so call it repeatedly.
  void publish_progress(const std::string& text);

 private:
  Status write_progress(const std::string& text);

  ClusterClient& client_;
  const std::string node_;
  std::optional<std::string> published_text_;
  std::optional<TimePoint> write_time_;
};

}  // namespace walwitness::postgres

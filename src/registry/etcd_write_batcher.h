#pragma once

#include <list>

#include "registry/etcd_client.h"

namespace walwitness::etcd {

/// Sends each write at once while few are in flight. Beyond that, the replacements that wait share
/// transactions, in which each succeeds or conflicts by itself. A callback may destroy the batcher.
class WriteBatcher {
 public:
  /// Leaves some of the client's requests to reads.
  static constexpr size_t kMaxRunningCount = Client::kMaxConcurrentRequests * 3 / 4;

  explicit WriteBatcher(Client& client) : client_(client) {}

  void write(RegistryWrite request, Callback<int64_t> on_done);

 private:
  struct Write {
    RegistryWrite request;
    Callback<int64_t> on_done;
  };

  void send_queued_writes();
  void send_writes(std::vector<Write> writes);
  void finish_writes(const std::vector<Write>& writes, const Result<Response>& response);

  Client& client_;
  std::list<Write> queued_writes_;
  size_t running_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness::etcd

#pragma once

#include "base/exponential_delay.h"
#include "protocol/rpc_client.h"
#include "registry/schema.h"

namespace walwitness {

/// Reads a stream's record, and has its log host check that it is not rolled back. Retries with a
/// growing delay while that fails, and otherwise sends no request until the next `request_record`.
class RegistryVerifier {
 public:
  /// Invoked for a record that exists and is not deleted. May destroy the verifier.
  using RecordHandler = std::function<void(const StreamRecord& record)>;

  RegistryVerifier(EventLoop& loop, Registry& registry, std::string node_name,
                   const std::string& stream, RecordHandler on_record);

  /// Ensures a read that starts after this call.
  void request_record();

 private:
  void start_read();
  void handle_entries(const Result<std::vector<RegistryEntry>>& entries);
  void accept_record(const StreamRecord& record);
  void schedule_retry(const Error& error);

  EventLoop& loop_;
  Registry& registry_;
  const std::string node_name_;
  const std::string key_;
  const RecordHandler on_record_;
  bool is_reading_ = false;
  /// `request_record` was called during the running read.
  bool is_read_requested_ = false;
  std::optional<ErrorCode> logged_error_code_;
  ExponentialDelay retry_delay_;
  std::unique_ptr<Timer> read_timer_;
  std::unique_ptr<RpcClient> client_;
  Lifetime lifetime_;
};

}  // namespace walwitness

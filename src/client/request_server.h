#pragma once

#include "client/role_coordinator.h"
#include "protocol/readiness_responder.h"
#include "protocol/rpc_server.h"
#include "protocol/status_messages.h"

namespace walwitness {

/// Authorizes, checks and answers the requests that other nodes send to a database node.
class RequestServer {
 public:
  RequestServer(NodeContext context, RoleCoordinator& roles);

  RpcServer& get_server() { return server_; }

 private:
  template <typename Request>
  void add_request_handler();
  /// If the log is damaged, `readable_lsn` is the record boundary up to which it is readable.
  void answer_seal(const Seal& request, Lsn readable_lsn, const Callback<SealResponse>& reply);
  Status start_synchronize(Synchronize request, Callback<SynchronizeResponse> reply);
  Status check_synchronize(const Synchronize& request) const;
  Lsn get_commit_lsn() const;

  /// Each invokes `reply` only if it returns no error.
  Status handle_request(const Identity& peer, GetDatabaseStatus request,
                        Callback<DatabaseStatus> reply);
  Status handle_request(const Identity& peer, CheckReadiness request,
                        Callback<NodeReadiness> reply);
  Status handle_request(const Identity& peer, Seal request, Callback<SealResponse> reply);
  Status handle_request(const Identity& peer, Synchronize request,
                        Callback<SynchronizeResponse> reply);
  Status handle_request(const Identity& peer, ApplyConfiguration request,
                        Callback<EmptyResponse> reply);
  Status handle_request(const Identity& peer, FenceWitnesses request,
                        Callback<FenceWitnessesResponse> reply);
  Status handle_request(const Identity& peer, GetConfiguration request,
                        Callback<GetConfigurationResponse> reply);
  Status handle_request(const Identity& peer, RequestResync request, Callback<EmptyResponse> reply);
  Status handle_request(const Identity& peer, ReadLog request, Callback<ReadLogResponse> reply);
  Status handle_request(const Identity& peer, OpenSnapshot request,
                        Callback<OpenSnapshotResponse> reply);
  Status handle_request(const Identity& peer, ReadSnapshot request,
                        Callback<ReadSnapshotResponse> reply);

  EventLoop& loop_;
  const DatabaseNodeOptions& options_;
  NodeLog& log_;
  AppliedState& state_;
  const Membership& membership_;
  RoleCoordinator& roles_;
  ReadinessResponder readiness_responder_;
  RpcServer server_;
};

}  // namespace walwitness

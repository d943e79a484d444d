#pragma once

#include "controller/database/database_driver.h"
#include "controller/database/node_client.h"
#include "postgres_control/node/node_session.h"
#include "walwitness/registry.h"

/// The steps of each DatabaseDriver method that changes a node. Each ends its session.
namespace walwitness::postgres {

/// The referents outlive the session.
struct OperationContext {
  NodeSession& session;
  SessionPool& sessions;
  Registry& registry;
  NodeClient& witnesses;
  Member node;
  Duration timeout;
};

void run_choose_origin(const OperationContext& context, const Configuration& configuration,
                       Callback<StreamOrigin> on_done);
void run_seal(const OperationContext& context, const Seal& request, Callback<SealResponse> on_done);
void run_synchronize(const OperationContext& context, const Synchronize& request,
                     Callback<SynchronizeResponse> on_done);
void run_apply_configuration(const OperationContext& context, const Configuration& configuration,
                             Callback<void> on_done);
void run_fence_witnesses(const OperationContext& context, const Configuration& configuration,
                         Callback<FenceWitnessesResponse> on_done);

}  // namespace walwitness::postgres

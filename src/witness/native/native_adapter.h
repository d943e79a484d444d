#pragma once

#include <memory>

#include "protocol/rpc_server.h"
#include "witness/adapter.h"

namespace walwitness {

/// Returns the adapter for databases that use the client library. Its sessions arrive on `server`,
/// which is used only by start_listening.
std::shared_ptr<Adapter> create_native_adapter(RpcServer& server);

}  // namespace walwitness

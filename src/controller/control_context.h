#pragma once

#include "controller/database/node_client.h"
#include "controller/reconfiguration/reconfiguration_options.h"
#include "walwitness/registry.h"

namespace walwitness {

/// What every step of a controller or an operator command uses. The referents outlive the step.
struct ControlContext {
  EventLoop& loop;
  Registry& registry;
  NodeClient& nodes;
  const ReconfigurationOptions& options;
};

}  // namespace walwitness

#pragma once

#include "controller/node_client.h"
#include "controller/reconfiguration_options.h"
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

#pragma once

#include <list>

#include "client/membership.h"
#include "protocol/rpc_client.h"

namespace walwitness {

/// Polls the stream's other database nodes until one of them has applied all of this replica's log.
/// Until then, the local files may be the only copy of commits.
class CopyFinder {
 public:
  /// Requires a configuration. `on_found` must destroy the finder.
  CopyFinder(NodeContext context, Task on_found);

 private:
  void poll_members();
  void poll_database(const Member& member);
  void finish(const std::string& member_name);

  const NodeContext context_;
  Task on_found_;
  std::list<RpcClient> clients_;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace walwitness

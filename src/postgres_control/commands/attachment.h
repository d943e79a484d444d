#pragma once

#include <set>

#include "postgres_control/commands/commands.h"
#include "postgres_control/commands/preload_lists.h"

namespace walwitness::postgres {

/// Fails with kTimeout unless `standby` has replayed up to `lsn`.
Status check_replay(ClusterClient& client, const Configuration& configuration,
                    const Member& standby, Lsn lsn);

/// Returns a query with the column `name`, for each slot in a node's synchronized_standby_slots
/// that the node lacks and that no witness would create.
std::string make_missing_slot_query();

/// In `node`'s synchronized_standby_slots, replaces `slot` by `replacement`, which can be empty.
/// Logical decoding waits forever for a listed slot that is missing or does not advance.
Status replace_synchronized_slot(ClusterClient& client, const Configuration& configuration,
                                 const Member& node, std::string_view slot,
                                 std::string_view replacement);

/// Changes the nodes of an existing stream so that they use its witness.
/// The steps follow an order in which commits never wait for a witness that cannot acknowledge,
/// and no standby can be promoted before every commit is on the witness.
class Attachment {
 public:
  Attachment(ClusterClient& client, std::string stream, const AttachOptions& options)
      : client_(client), stream_(std::move(stream)), options_(options) {}

  Status protect_commits(const std::vector<Member>& standbys, bool require_replica);
  Status move_standbys(const std::vector<Member>& standbys);
  /// Makes the standbys candidates for promotion, and loads the module.
  Status finish_nodes(const std::vector<Member>& nodes);
  Status permit_promotions();
  Status wait_for_protection();
  /// Waits until the controller has added the witnesses that witness_count asks for.
  Status wait_for_mirrors();
  void restore_settings();

 private:
  template <typename Step, typename... Arguments>
  Status retry_step(Step step, const Arguments&... arguments);
  void remember_settings(const Member& node, const std::map<std::string, std::string>& settings);
  Status check_witness_streaming();
  Status widen_synchronous_standbys();
  /// Removes those that stream from the witness from `standbys`.
  Status repoint_standbys(std::vector<Member>* standbys);
  Status repoint_standby(const Member& standby);
  Status publish_witness(const Member& standby, const std::string& address, Lsn start_lsn);
  Status require_witness();
  Result<Statements> plan_disabled_module_removal(const Member& node,
                                                  const PreloadList& shared_list);
  Result<Statements> plan_module_loading(const Member& node);
  Status finish_node(const Member& node);
  Status drop_former_slot(const std::string& slot);
  Status replace_missing_slots(const Member& node);
  Status remove_asynchronous_mark();
  Status check_protection();
  Status check_witness_count();

  ClusterClient& client_;
  const std::string stream_;
  const AttachOptions& options_;
  Configuration active_;
  /// Until then, steps use active_ without reading the registry.
  TimePoint next_read_time_;
  /// By node name: what undoes this command's changes.
  std::map<std::string, std::pair<Member, Statements>> restorations_;
  std::set<std::string> former_slots_;
};

}  // namespace walwitness::postgres

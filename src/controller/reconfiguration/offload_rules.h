#pragma once

#include "controller/placement/member_choice.h"

/// Decides when an override depends on the object store. It gives up log that the store may have
/// only with SealPolicy::allow_store_loss. Performs no I/O. See journal/offload-safety.md.
namespace walwitness {

/// Returns true if only the object store can continue the replicas' log. The record's runs do not
/// decide that, because a witness also uploads while no controller records them.
bool needs_offloaded_log_load(const Configuration& base, const SealResponses& responses,
                              const StatusSnapshot& snapshot, const std::string& primary);

/// As choose_members, but a witness that must load offloaded log can read the store.
Result<MemberChoice> choose_members_with_store(const ReconfigurationRequest& request,
                                               const Configuration& base,
                                               const StatusSnapshot& snapshot,
                                               const ClusterState& cluster);

/// Fails if an override that ends the log at `end_lsn` drops offloaded log that another attempt
/// could give to `primary`.
Status check_offloaded_log_kept(const Configuration& base, const SealResponses& responses,
                                const StatusSnapshot& snapshot, const std::string& primary,
                                Lsn end_lsn);

/// Returns the error of an override that `cause` keeps from the offloaded log.
Error make_store_error(const Configuration& base, const StatusSnapshot& snapshot,
                       const std::string& cause);

}  // namespace walwitness

#pragma once

#include "controller/placement/member_choice.h"

/// The rules by which a term gains and loses witnesses. Performs no I/O.
namespace walwitness {

/// Each edit of the witnesses raises the revision by this much. A rolled-back record can still
/// receive settings and one delayed edit, and must then be older than a lost count or drop.
inline constexpr uint64_t kWitnessRevisionStep = 1001;

/// Returns true if `status` is that of the listed `witness`, and shows it serving the active term.
bool is_witness_serving(const Configuration& active, const Member& witness,
                        const StreamStatus* status);

/// Returns the position of the most advanced active slot. Without one it returns the lowest
/// resyncing slot's, because that replica may be intact, or active at an owner that the report
/// trails. Returns nullopt if every slot is broken.
std::optional<Lsn> find_protected_lsn(const StreamStatus& status);
/// Returns true if the witness stores all log from that position to its flush_lsn.
bool has_contiguous_log(const StreamStatus& status);
/// Also returns true for a mirror whose slots may break and are past its cap. It has released their
/// log and never backfills it, so its gap shows that the owner lags.
bool has_required_log(const Configuration& active, const StreamStatus& status);

/// Returns the witness whose reports stand for the stream: the owner, unless that is leaving.
const Member& get_leading_witness(const Configuration& active);
/// Returns nullptr if no listed witness has that state.
const Member* find_witness_in_state(const Configuration& active, WitnessState state);

/// Returns a witness that is outside the primary's zone without an operator's intent, or an empty
/// string.
std::string find_misplaced_witness(const ClusterState& cluster, const StreamRecord& record);
/// Returns a witness that has come to share a machine or a failure domain with another member, or
/// an empty string.
std::string find_colocated_witness(const ClusterState& cluster, const Configuration& active);
/// Returns true if witness `name` is in the primary's failure domain and another is outside it. The
/// stream is then safer without `name`, which can acknowledge a commit alone.
bool is_only_colocated_witness(const ClusterState& cluster, const Configuration& active,
                               const std::string& name);

/// Returns the hosts that cannot join: the listed ones, and those that fail together with the
/// primary or with a witness other than `removed_witness`.
std::set<std::string> list_conflicting_hosts(const ClusterState& cluster,
                                             const Configuration& active,
                                             const std::string& removed_witness);
/// Returns the host that `request` assigns, or an empty string.
std::string get_assigned_host(const ReconfigurationRequest& request);
/// Returns the host that joins `active`: the assigned one, or the one that placement chooses.
Result<std::string> choose_joining_host(const ReconfigurationRequest& request,
                                        const Configuration& active, const ClusterState& cluster);

/// Returns true if both records have the same claim, and list the same witnesses in the same
/// states, and no term is pending.
bool have_same_witnesses(const StreamRecord& left, const StreamRecord& right);

// The edits. The first two consume a term, which no node is ever told: a registry that is rolled
// back to before them can then not reach their mark again. `claim_id` is random and odd.

void list_joining_witness(StreamRecord& record, Member witness, uint64_t claim_id);
void mark_leaving_witness(StreamRecord& record, const std::string& name, uint64_t claim_id);
void count_joining_witnesses(StreamRecord& record);
/// If the owner is leaving, `successor` becomes the owner.
void drop_leaving_witnesses(StreamRecord& record, const std::string& successor);

}  // namespace walwitness

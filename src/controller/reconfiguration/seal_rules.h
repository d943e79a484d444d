#pragma once

#include <map>
#include <string>

#include "controller/reconfiguration/status_snapshot.h"

/// Decides where the log of a sealed configuration ends. Performs no I/O.
namespace walwitness {

/// The successful responses to one Seal, by node name.
using SealResponses = std::map<std::string, SealResponse>;

struct SealPolicy {
  bool trust_disk = false;
  bool allow_data_loss = false;
  /// With allow_data_loss: offloaded log that cannot be read or copied is given up too.
  bool allow_store_loss = false;
  /// With allow_data_loss: the next primary copies no log, because an earlier copy has failed.
  bool keeps_own_log = false;

  bool is_forced() const { return trust_disk || allow_data_loss; }
};

/// The primary of the next configuration.
struct NextPrimary {
  /// Empty if it is not chosen yet.
  std::string name;
  /// See DatabaseTraits.
  bool writes_without_term = false;
  /// If the primary stays, log that it alone holds may be dropped, because no host has space for
  /// it.
  bool may_drop_uncommitted_log = false;
};

struct SealOutcome {
  /// The end of the log, E.
  Lsn end_lsn;
  /// A record boundary at or below end_lsn, up to which the log was committed before the seal.
  Lsn commit_lsn;
  /// Empty, or why committed log may lie beyond end_lsn. Set only if the policy allows that.
  std::string data_loss;
  /// The primary stays, and has removed log above commit_lsn. See protocol/log_gap.h.
  bool has_log_gap = false;
};

/// Returns true if the member is sealed, and still has all the log that it has acknowledged.
bool has_current_log(const Member& member, const SealResponses& responses);

/// Returns the members that are known to have the end of the committed log: a current primary, and
/// the witness with the longest log if all are current.
std::vector<std::string> list_complete_members(const Configuration& base,
                                               const SealResponses& responses);

/// Returns true if a primary that writes without a term has removed log that no witness has, while
/// the witnesses hold every commit. A replica can then take over without a resync.
bool has_outrun_witnesses(const Configuration& base, const SealResponses& responses);

/// The one decision of where the log ends: at the highest flush_lsn of the sealed members, lowered
/// for `next_primary` where the rest is uncommitted, or where allow_data_loss waives what it cannot
/// get. Fails with kUnavailable if a member that has not answered is needed or the promotion is
/// forbidden, and with kDataLoss if the log is known to be short. `snapshot` must be older than
/// `responses`.
Result<SealOutcome> decide_log_end(const Configuration& base, const SealResponses& responses,
                                   const StatusSnapshot& snapshot, SealPolicy policy,
                                   const NextPrimary& next_primary = {});

/// Returns true if a sealed member has any log, also behind damage.
bool has_member_log(const Configuration& base, const SealResponses& responses);

/// If a primary that writes without a term has restarted, returns the position up to which its log
/// is known to be the one that was committed before. Its disk can be old above that.
std::optional<Lsn> find_verified_lsn(const Configuration& base, const SealResponses& responses,
                                     const StatusSnapshot& snapshot);

/// Returns true if the registry or any member shows that the primary is asynchronous, or has been.
bool is_primary_asynchronous(const Configuration& base, const SealResponses& responses,
                             const StatusSnapshot& snapshot);

/// Fails if `primary` would replace a primary that may have acknowledged commits alone.
Status check_promotion(const Configuration& base, const SealResponses& responses,
                       const StatusSnapshot& snapshot, const std::string& primary);

/// Returns the log that each sealed or probed node holds below `end_lsn`.
std::map<std::string, AvailableLog> list_sealed_ranges(const Configuration& base,
                                                       const SealResponses& responses,
                                                       const StatusSnapshot& snapshot, Lsn end_lsn);

/// Returns what the nodes in `snapshot` would answer to a Seal.
SealResponses predict_seal_responses(const Configuration& base, const StatusSnapshot& snapshot);

/// Returns what decide_log_end would, without fencing anything.
Result<SealOutcome> predict_log_end(const Configuration& base, const StatusSnapshot& snapshot,
                                    SealPolicy policy);

}  // namespace walwitness

#pragma once

#include "postgres_control/node/node_state.h"

/// Derives the statements that bring a node into the state that a request asks for. Performs no
/// I/O. Every plan is safe to interrupt after any statement, and to derive again from the result.
namespace walwitness::postgres {

/// A witness needs one WAL sender to stream, and one to check the incarnation.
inline constexpr uint64_t kWitnessSenderCount = 2;

/// Each element is one query.
using Statements = std::vector<std::string>;

/// Where a standby streams from.
struct WalSource {
  std::string address;
  std::string user;
  /// Empty to stream without a slot.
  std::string slot_name;
  /// Replaces the standby's passfile, unless it is empty.
  std::string password_file{};
};

WalSource make_witness_source(const Configuration& configuration, const std::string& client_address,
                              const std::string& replica);
WalSource make_database_source(const Configuration& configuration, const Member& node);

Status check_system_id(const Configuration& configuration, const NodeState& state);
/// Fails with kWrongSystemId, or with kStaleTerm if the node has promised a term above `term`.
Status check_claim(const Configuration& configuration, Term term, const NodeState& state);

/// Makes commits wait for the witness of `term` only, which also records the term durably.
Statements plan_promise(Term term, const NodeState& state);
/// Removes the slots through which a witness can acknowledge, and keeps the WAL that they held.
/// `is_primary` means that the node has the primary's address, even if it is in recovery.
Statements plan_handover(const NodeState& state, bool is_primary);
/// Creates the slots of an active term's primary for `witnesses`, and removes the others.
Statements plan_primary_slots(const WitnessList& witnesses, const NodeState& state);
/// Ends the newest WAL senders of other clients, if they leave too few for a witness.
Statements plan_sender_eviction(const NodeState& state);
/// Drops every slot that has kNamePrefix.
Statements plan_slot_removal(const NodeState& state);

/// Returns the standby's settings for `source`, which are no weaker than `current_conninfo`.
Result<std::map<std::string, std::string>> make_standby_settings(
    const Configuration& configuration, const std::string& name, const WalSource& source,
    const std::string& current_conninfo);
Result<Statements> plan_repoint(const Configuration& configuration, const std::string& name,
                                const WalSource& source, const NodeState& state);

/// Removes what a primary has kept from its time as a standby, or from plan_shutdown. Its base
/// backups would otherwise ask it for a slot that only the witness has.
Statements plan_standby_reset(const NodeState& state);

/// Sets primary_slot_name to kOldDiskSlotName.
Statements plan_old_disk_marker();

/// Sets kUnverifiedLogSetting.
Statements plan_log_marker(bool has_unverified_log);
/// Makes a standby that is_in_handover stop receiving log.
Statements plan_handover_end(const NodeState& state);

/// Resumes paused replay, and ends the sessions that replay may be waiting for.
Statements plan_replay_unblock(const NodeState& state);

/// Stops a node that has left the stream's history, in the way that pg_rewind needs: a primary
/// without a checkpoint, which could remove WAL, and a standby cleanly, which records how far it
/// has replayed. The last statement can lose its connection.
Statements plan_shutdown(const Configuration& configuration, const NodeState& state);

/// Returns true if the node has replayed the stream's log through request.end_lsn, and false if it
/// can still replay that log. Fails if it never will.
Result<bool> has_complete_log(const Synchronize& request, const NodeState& state);

}  // namespace walwitness::postgres

#pragma once

#include <map>
#include <string>
#include <vector>

#include "walwitness/history.h"
#include "walwitness/result.h"

namespace walwitness {

enum class DatabaseKind : uint8_t { kNative, kPostgres };

/// A membership only advances: joining, counted, leaving, dropped. A seal includes a witness in
/// each state. The values are part of the wire format.
enum class WitnessState : uint8_t {
  kCounted = 0,  ///< The primary sends it log, and its acknowledgement suffices for a commit.
  kJoining = 1,
  kLeaving = 2,
};

struct Member {
  std::string name;
  /// HOST:PORT at which other nodes reach this one.
  std::string address;
  /// The incarnation that may serve the term. Set only for the primary and the listed witnesses.
  Incarnation incarnation;
  /// For a witness: the revision that listed it, which is 0 for the first one of the term.
  uint64_t added_revision = 0;
  WitnessState state = WitnessState::kCounted;
  /// "ZONE/NAME", or empty if the node names no failure domain. A copy of the node's record, which
  /// controllers restore after a process of release 0.3.0 has dropped it.
  std::string failure_domain;
  WALWITNESS_FIELDS(name, address, incarnation, added_revision, state, failure_domain)
  bool operator==(const Member&) const = default;
};

/// One stream's members and limits. (term, revision) orders a stream's configurations.
struct Configuration {
  std::string stream;
  DatabaseKind database = DatabaseKind::kNative;
  SystemId system_id;
  Term term;
  /// Rises with each edit that needs no new term: witnesses, replicas, addresses and limits.
  uint64_t revision = 0;
  Member primary;
  /// The owner: the witness that feeds the replicas and changes their slots.
  Member witness;
  std::vector<Member> replicas;
  /// Earlier witnesses, newest first, that keep their log until the witness no longer needs it.
  std::vector<Member> previous_witnesses;
  /// Ends with this term's timeline, which starts at the sealed end of the previous term.
  History history;
  /// Bytes that the witness keeps for the slowest replica. 0 derives it from the host's capacity.
  uint64_t retention_cap_bytes = 0;
  /// If true, commits wait while no replica is usable.
  bool require_replica = true;
  /// Settings of the database adapter. Never secrets.
  std::map<std::string, std::string> settings;
  /// The other listed witnesses. They store the log, and follow the owner's slots.
  std::vector<Member> mirrors;
  /// The number of witnesses that controllers maintain.
  uint64_t witness_count = 1;
  /// The PostgreSQL primary may send log before its own flush.
  bool has_parallel_flush = false;
  WALWITNESS_FIELDS(stream, database, system_id, term, revision, primary, witness, replicas,
                    previous_witnesses, history, retention_cap_bytes, require_replica, settings,
                    mirrors, witness_count, has_parallel_flush)
};

/// Why a primary's own storage keeps its commits waiting. The values are part of the wire format.
enum class PrimaryStall : uint8_t {
  kNone = 0,
  kDisk = 1,       ///< Its file system is full, or its writes do not complete.
  kRetention = 2,  ///< Its log is full of records that no replica has received.
  kAdmission = 3,  ///< It admits no new client. Only a witness's adapter finds this.
  kReplay = 4,     ///< It still applies the log of earlier terms.
};

enum class SlotState : uint8_t { kActive, kResyncing, kBroken };

/// A replica's position and state on the witness.
struct Slot {
  std::string replica;
  SlotState state = SlotState::kActive;
  /// End of the committed log that the replica holds durably, or the position pinned for a resync.
  Lsn flush_lsn;
  WALWITNESS_FIELDS(replica, state, flush_lsn)
  bool operator==(const Slot&) const = default;
};

inline constexpr size_t kMaxNameBytes = 63;
inline constexpr size_t kMaxReplicaCount = 32;
inline constexpr size_t kMaxWitnessCount = 2;
/// A move lists one witness above witness_count.
inline constexpr size_t kMaxMirrorCount = kMaxWitnessCount;

/// Names of streams, nodes and zones have 1 to kMaxNameBytes characters of [A-Za-z0-9._-] and
/// start with a letter or digit. `role` names the value in the error message.
Status validate_name(std::string_view role, std::string_view name);

/// Checks a failure domain of the form ZONE/NAME. An empty one is valid.
Status validate_failure_domain(std::string_view failure_domain);

/// Checks a configuration from the network or the registry. Term 0 has no history and no witness.
Status validate_configuration(const Configuration& configuration);

/// Returns true if `left` follows `right` in (term, revision) order.
bool is_newer(const Configuration& left, const Configuration& right);

/// Returns nullptr if `members` has no member of that name.
const Member* find_member(const std::vector<Member>& members, std::string_view name);

/// Returns the owner followed by the mirrors. A stream with term 0 has none.
std::vector<Member> list_witnesses(const Configuration& configuration);
std::vector<Member> list_counted_witnesses(const Configuration& configuration);

/// Returns nullptr unless `name` is the owner or a mirror.
const Member* find_witness(const Configuration& configuration, std::string_view name);

/// Returns true if a node that knows only one witness per term would misread `configuration`.
bool uses_mirrors(const Configuration& configuration);

std::string_view get_witness_state_name(WitnessState state);
std::string_view get_slot_state_name(SlotState state);

}  // namespace walwitness

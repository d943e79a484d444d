#pragma once

#include <map>

#include "tests/simulation/cluster.h"

namespace walwitness::simulation {

/// Knows each stream's true log, from the registry, the network and the disks, and checks every
/// activation, acknowledgement and forwarded byte against it.
class LogOracle {
 public:
  explicit LogOracle(Cluster& cluster);

  void observe_append(Stream& stream, Term term, Lsn begin_lsn, std::string_view data);
  void observe_acknowledgement(Stream& stream, Term term, Lsn flush_lsn);
  void observe_writer_start(const Stream& stream, Term term, Lsn write_lsn);
  void observe_commit(Stream& stream, Term term, Lsn commit_lsn);
  void observe_forwarding(Stream& stream, Lsn begin_lsn, std::string_view data);
  void observe_slots(Stream& stream, Term term, const std::vector<Slot>& slots);
  void observe_stream_status(const StreamStatus& status);
  /// `node` is sending bytes to a Redis client.
  void observe_client_reply(Node& node);

  /// Returns when the active term was claimed.
  TimePoint get_claim_time(const Stream& stream) const {
    return states_.at(&stream).terms.rbegin()->second.claim_time;
  }

 private:
  struct TermState {
    Node* witness = nullptr;
    TimePoint claim_time;
    /// The next active term's start.
    Lsn end_lsn = kMaxLsn;
    /// The witness's highest acknowledgement, or the term's start.
    Lsn acknowledged_lsn;
    Incarnation witness_incarnation;
  };

  struct StreamState {
    std::map<Term, TermState> terms;
    TimePoint claim_time;
    /// The highest position that a primary or an activation declared committed.
    Lsn commit_lsn;
    /// The highest position that a client can have seen.
    Lsn visible_lsn;
    /// The surviving log. A byte that never crossed the network in a session is not known.
    std::string log;
    std::vector<bool> is_byte_known;
    /// The last slot report of the active term.
    std::vector<Slot> slots;
  };

  void observe_registry_change(const RegistryEntry& entry);
  void observe_activation(Stream& stream, const Configuration& configuration);
  void compare_log(Stream& stream, Lsn begin_lsn, std::string_view data);
  void check_term_end(const Stream& stream, Term term);
  void check_durability(const Stream& stream, Node& node, Lsn end_lsn);

  Cluster& cluster_;
  Report& report_;
  /// Never iterated.
  std::map<const Stream*, StreamState> states_;
};

}  // namespace walwitness::simulation

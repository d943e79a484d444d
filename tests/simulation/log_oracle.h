#pragma once

#include <map>

#include "tests/simulation/durable_log.h"
#include "tests/simulation/term_witnesses.h"

namespace walwitness::simulation {

/// The witness's side of a writer session.
struct WriterSession {
  Term term;
  Node* host = nullptr;
  uint64_t added_revision = 0;
};

/// Knows each stream's true log, from the registry, the network and the disks, and checks every
/// activation, acknowledgement and forwarded byte against it.
class LogOracle {
 public:
  /// Invoked for each edit that adds or removes a witness, with that witness's host.
  using EditHandler = std::function<void(Stream& stream, Node& host)>;

  LogOracle(Cluster& cluster, EditHandler on_edit);

  void observe_append(Stream& stream, Term term, Lsn begin_lsn, std::string_view data);
  void observe_acknowledgement(Stream& stream, const WriterSession& session, Lsn flush_lsn);
  void observe_writer_start(const Stream& stream, const WriterSession& session, Lsn write_lsn);
  void observe_commit(Stream& stream, Term term, Lsn commit_lsn);
  void observe_reader_start(const Stream& stream, Term term, const Node& host);
  void observe_forwarding(Stream& stream, Lsn begin_lsn, std::string_view data);
  void observe_slots(Stream& stream, Term term, const std::vector<Slot>& slots);
  void observe_stream_status(const Node& host, const StreamStatus& status);
  /// `node` is sending bytes to a Redis client.
  void observe_client_reply(Node& node);

  /// Returns when the active term was claimed.
  TimePoint get_claim_time(const Stream& stream) const {
    return states_.at(&stream).terms.rbegin()->second.claim_time;
  }
  /// Returns a listed witness that has not acknowledged `end_lsn`, or nullptr.
  const Node* find_lagging_witness(const Stream& stream, Lsn end_lsn) const;

 private:
  struct TermState {
    TimePoint claim_time;
    /// The next active term's start.
    Lsn end_lsn = kMaxLsn;
    TermWitnesses witnesses;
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
    /// The last slot report of the active term's owner.
    std::vector<Slot> slots;
  };

  void observe_registry_change(const RegistryEntry& entry);
  void observe_activation(Stream& stream, const StreamRecord& record);
  void observe_edit(Stream& stream, const StreamRecord& record);
  void check_drop(const Stream& stream, TermWitnesses& witnesses, const Membership& dropped);
  void compare_log(Stream& stream, Lsn begin_lsn, std::string_view data);
  void check_term_end(const Stream& stream, Term term);
  /// The primary and one witness of the newest term must have the log through `end_lsn`.
  void check_durability(const Stream& stream, Node& primary, Lsn end_lsn);
  DurableLog recover_log(const Stream& stream, const Node& node) const;
  /// Returns what a power loss would leave on the witnesses, or nullopt if one may be damaged.
  std::optional<DurableLog> recover_witness_logs(const Stream& stream,
                                                 const TermWitnesses& witnesses) const;

  Cluster& cluster_;
  Report& report_;
  EditHandler on_edit_;
  /// Never iterated.
  std::map<const Stream*, StreamState> states_;
};

}  // namespace walwitness::simulation

#pragma once

#include <map>

#include "protocol/frame.h"
#include "protocol/mark_messages.h"
#include "tests/simulation/log_oracle.h"

namespace walwitness::simulation {

/// Parses every frame that a node sends, and passes the ones that carry a promise to the oracle.
class WireMonitor {
 public:
  /// Invoked for each request that is a step of a reconfiguration, a change of the witnesses or a
  /// resync, and for its answer.
  using StepHandler = std::function<void(Node& source, Node& target)>;

  WireMonitor(Cluster& cluster, LogOracle& oracle, StepHandler on_step);

 private:
  struct Session {
    WriterSession get_writer() const { return {term, server, added_revision}; }

    Node* client = nullptr;
    Node* server = nullptr;
    FrameParser request_parser;
    FrameParser response_parser;
    std::map<uint32_t, MessageType> request_types;
    /// The marks that unanswered requests store, by request_id.
    std::map<uint32_t, RegistryMark> stored_marks;
    /// Set by OpenWriter or OpenReader.
    Stream* stream = nullptr;
    Term term;
    uint64_t added_revision = 0;
    /// Where the next LogData must start.
    Lsn forwarded_lsn;
  };

  void observe_bytes(const Socket& source, const Socket& target, Bytes data);
  void observe_request(Session& session, const Frame& frame);
  void observe_response(Session& session, MessageType request_type, const Frame& frame);
  void observe_notification(Session& session, const Frame& frame);

  Cluster& cluster_;
  LogOracle& oracle_;
  StepHandler on_step_;
  std::map<uint64_t, Session> sessions_;
};

}  // namespace walwitness::simulation

#pragma once

#include <optional>

#include "client/applied_state.h"

namespace walwitness {

/// What a database node knows of its part in the stream. Performs no I/O.
class Membership {
 public:
  Membership(const DatabaseNodeOptions& options, Incarnation incarnation, const NodeLog& log)
      : options_(options), incarnation_(incarnation), log_(log) {}

  Incarnation get_incarnation() const { return incarnation_; }
  bool is_stopped() const { return failure || is_deleted; }
  bool is_configured_primary() const;
  bool is_configured_replica() const;
  /// Returns true if the configuration's term is active and no higher one is promised.
  bool is_term_current() const;

  Status check_stream(std::string_view stream) const;
  Status check_system_id(std::string_view stream, SystemId system_id) const;
  /// Succeeds if a Seal or Synchronize with `base` and `term` may proceed.
  Status check_claim(const Configuration& base, Term term) const;

  /// The newest one that was seen in this incarnation.
  std::optional<Configuration> configuration;
  /// True once `configuration` is at least as new as a record that was read after the start and
  /// passed the rollback check. Until then, an earlier incarnation may have served a later term.
  bool is_verified = false;
  bool is_deleted = false;
  std::optional<Error> failure;

 private:
  const DatabaseNodeOptions& options_;
  const Incarnation incarnation_;
  const NodeLog& log_;
};

/// The parts of a database node that its other parts share.
struct NodeContext {
  EventLoop& loop;
  const DatabaseNodeOptions& options;
  StateMachine& state_machine;
  NodeLog& log;
  AppliedState& state;
  Membership& membership;
};

}  // namespace walwitness

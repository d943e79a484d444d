#pragma once

#include "walwitness/configuration.h"

namespace walwitness {

struct SealedLog;

/// The decisions of a reconfiguration that depend on the kind of database. The defaults are those
/// of the client library. Performs no I/O.
class DatabaseRules {
 public:
  virtual ~DatabaseRules() = default;

  /// The primary writes log without a term, and its commit_lsn is only a lower bound.
  virtual bool writes_without_term() const { return false; }
  /// A replica synchronizes by applying its log, so log that it has only received is still a lag.
  virtual bool synchronizes_by_replay() const { return false; }
  /// A readiness check logs in to the server, which can take seconds although the link works.
  virtual bool has_slow_readiness_check() const { return false; }
  /// Sets the adapter's settings in `next`, which follows log.base.
  virtual void amend_configuration(Configuration& /*next*/, const SealedLog& /*log*/) const {}
};

}  // namespace walwitness

#pragma once

#include "walwitness/configuration.h"

namespace walwitness {

struct SealedLog;

/// The decisions of a reconfiguration that depend on the kind of database. The defaults are those
/// of the client library. Performs no I/O.
class DatabaseRules {
 public:
  virtual ~DatabaseRules() = default;

  /// Sets the adapter's settings in `next`, which follows log.base.
  virtual void amend_configuration(Configuration& /*next*/, const SealedLog& /*log*/) const {}
};

}  // namespace walwitness

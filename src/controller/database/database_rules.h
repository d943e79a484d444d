#pragma once

#include "walwitness/configuration.h"

namespace walwitness {

struct SealedLog;
struct SealResponse;

/// The decisions of a reconfiguration that depend on the kind of database. The defaults are those
/// of the client library. Performs no I/O.
class DatabaseRules {
 public:
  virtual ~DatabaseRules() = default;

  /// Returns the position up to which `replica`, which has sealed `base`, can apply offloaded log
  /// without any state of the lost members.
  virtual Lsn get_load_limit(const Configuration& /*base*/, const SealResponse& /*replica*/) const {
    return kMaxLsn;
  }
  /// Sets the adapter's settings in `next`, which follows log.base.
  virtual void amend_configuration(Configuration& /*next*/, const SealedLog& /*log*/) const {}
};

}  // namespace walwitness

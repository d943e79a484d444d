#pragma once

#include "controller/database/database_rules.h"

namespace walwitness::postgres {

class PostgresRules final : public DatabaseRules {
 public:
  Lsn get_load_limit(const Configuration& base, const SealResponse& replica) const override;
  void amend_configuration(Configuration& next, const SealedLog& log) const override;
};

}  // namespace walwitness::postgres

#pragma once

#include "controller/database/database_rules.h"

namespace walwitness::postgres {

class PostgresRules final : public DatabaseRules {
 public:
  bool writes_without_term() const override { return true; }
  bool synchronizes_by_replay() const override { return true; }
  bool has_slow_readiness_check() const override { return true; }
  void amend_configuration(Configuration& next, const SealedLog& log) const override;
};

}  // namespace walwitness::postgres

#pragma once

#include <string>
#include <vector>

#include "walwitness/configuration.h"

namespace walwitness::postgres {

/// A value of synchronous_standby_names that lets any one witness of a term release a commit.
struct WitnessList {
  /// 0 for any other value.
  Term term;
  /// Of the configuration that last changed the list. 0 while the term has only counted its first
  /// witness: the value is then the bare name.
  uint64_t revision = 0;
  /// Sorted.
  std::vector<std::string> names;
  bool operator==(const WitnessList&) const = default;
};

/// Lists the counted witnesses. `current` is the primary's value, whose revision never returns to
/// 0.
WitnessList make_witness_list(const Configuration& configuration, const WitnessList& current = {});

WitnessList parse_witness_list(const std::string& text);
std::string format_witness_list(const WitnessList& list);

}  // namespace walwitness::postgres

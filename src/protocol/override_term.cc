#include "protocol/override_term.h"

#include <charconv>

namespace walwitness {
namespace {

/// A key of Configuration::settings, which a controller of release 0.3.0 preserves.
const std::string kOverrideTermSetting = "override_term";

}  // namespace

Term get_override_term(const Configuration& configuration) {
  Term term;
  if (const auto entry = configuration.settings.find(kOverrideTermSetting);
      entry != configuration.settings.end()) {
    std::from_chars(entry->second.data(), entry->second.data() + entry->second.size(), term.value);
  }
  return term;
}

void set_override_term(Configuration& configuration, Term term) {
  configuration.settings[kOverrideTermSetting] = std::to_string(term.value);
}

}  // namespace walwitness

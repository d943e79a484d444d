#include "protocol/override_term.h"

#include "protocol/safety_fields.h"

namespace walwitness {

Term get_override_term(const Configuration& configuration) {
  return kOverrideTermField.get_value(configuration).value_or(Term{});
}

void set_override_term(Configuration& configuration, Term term) {
  kOverrideTermField.set_value(configuration, term);
}

}  // namespace walwitness

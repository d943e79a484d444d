#include "protocol/asynchronous_primary.h"

#include "protocol/safety_fields.h"

namespace walwitness {

bool is_marked_asynchronous(const Configuration& configuration) {
  return kAsynchronyField.has_value(configuration);
}

bool is_marked_detaching(const Configuration& configuration) {
  return kAsynchronyField.get_value(configuration) == Asynchrony::kDetaching;
}

void mark_asynchronous(Configuration& configuration) {
  if (is_marked_asynchronous(configuration)) return;
  kAsynchronyField.set_value(configuration, Asynchrony::kObserved);
}

bool has_confirmed_synchronous(const Configuration& configuration, const StreamStatus& status) {
  return status.role == WitnessRole::kServing && status.term == configuration.term &&
         status.revision == configuration.revision && !status.is_primary_asynchronous;
}

std::string describe_asynchronous_primary(const Configuration& configuration) {
  return fmt::format(
      "primary {} may have acknowledged commits that the witness lacks, so a promotion needs "
      "--allow-data-loss {}",
      configuration.primary.name,
      is_marked_detaching(configuration)
          ? "while it is being detached; run 'walwitness stream delete' or 'walwitness postgres "
            "attach' again"
          : "until it waits for the witness and the witness has caught up");
}

}  // namespace walwitness

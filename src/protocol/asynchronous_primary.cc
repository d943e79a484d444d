#include "protocol/asynchronous_primary.h"

namespace walwitness {

bool is_marked_asynchronous(const Configuration& configuration) {
  return configuration.settings.contains(kAsynchronousSetting);
}

bool is_marked_detaching(const Configuration& configuration) {
  const auto entry = configuration.settings.find(kAsynchronousSetting);
  return entry != configuration.settings.end() && entry->second == kAsynchronousDetaching;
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

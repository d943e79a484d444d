#include "registry/feature_level.h"

#include "registry/schema.h"

namespace walwitness {

Status check_supported_release(std::string_view name, uint64_t feature_level) {
  if (feature_level >= kMinFeatureLevel) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} runs a release before 0.3.0, which cannot run beside "
                    "this one; upgrade every process to 0.3.0 first",
                    name);
}

void check_leader_release(Registry& registry, std::function<void(const Status&)> on_refused) {
  auto on_read = [on_refused = std::move(on_refused)](const auto& entries) {
    if (!entries || entries->empty()) return;
    const Result<LeaderRecord> leader = decode_record<LeaderRecord>(entries->front().value);
    if (!leader) return;
    const Status status = check_supported_release(leader->controller, leader->feature_level);
    if (!status) on_refused(status);
  };
  registry.read(kLeaderKey, Registry::Match::kKey, std::move(on_read));
}

}  // namespace walwitness

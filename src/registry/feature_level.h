#pragma once

#include <string_view>

#include "walwitness/registry.h"

/// A feature level numbers the releases by the formats that they read. Each process publishes its
/// level in its NodeRecord, ControllerRecord or LeaderRecord. A feature that the previous release
/// would misread asks ClusterState::check_feature_level before its first use.
namespace walwitness {

inline constexpr uint64_t kFeatureLevelOf030 = 3;
inline constexpr uint64_t kFeatureLevelOf040 = 4;

inline constexpr uint64_t kFeatureLevel = kFeatureLevelOf040;
/// A rolling upgrade is supported from the previous release only.
inline constexpr uint64_t kMinFeatureLevel = kFeatureLevelOf030;

/// Fails with kUnsupportedVersion if `feature_level`, that of the running process `name`, is below
/// kMinFeatureLevel.
Status check_supported_release(std::string_view name, uint64_t feature_level);

/// Reads the leader's record once, and invokes `on_refused` if check_supported_release fails for
/// it. A starting server must then exit: that controller would reconfigure its streams.
void check_leader_release(Registry& registry, std::function<void(const Status&)> on_refused);

}  // namespace walwitness

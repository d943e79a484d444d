#pragma once

#include <gmock/gmock.h>

#include "controller/cluster_state.h"
#include "controller/reconfiguration/status_snapshot.h"

/// Inputs for the tests of the decisions that perform no I/O.
namespace walwitness {

inline constexpr Incarnation kConfigured{11};
inline constexpr Incarnation kRestarted{12};

MATCHER_P2(has_error, code, text, "") {
  if (arg.has_value()) return false;
  *result_listener << fmt::format("{}", arg.error());
  return arg.error().code == code && arg.error().message.find(text) != std::string::npos;
}

/// Term 2 starts at LSN 100.
inline Configuration make_base() {
  return {.stream = "ledger",
          .system_id = SystemId{7},
          .term = Term{2},
          .primary = {"home", "home:1", kConfigured},
          .witness = {"host-home-0", "host-home-0:1", kConfigured},
          .replicas = {{"east", "east:1"}, {"west", "west:1"}},
          .history = {{Term{1}, Lsn{0}}, {Term{2}, Lsn{100}}}};
}

inline DatabaseStatus make_database_status(const std::string& name, uint64_t lsn,
                                           Incarnation incarnation = kConfigured) {
  const LogPosition position = get_log_position(make_base().history, Lsn{lsn});
  return {.name = name,
          .system_id = SystemId{7},
          .incarnation = incarnation,
          .term = Term{2},
          .is_serving_primary = name == "home" && incarnation == kConfigured,
          .flush_position = position,
          .commit_position = position};
}

inline StreamStatus make_stream_status(uint64_t lsn, Incarnation incarnation = kConfigured) {
  return {.stream = "ledger",
          .role = incarnation == kConfigured ? WitnessRole::kServing : WitnessRole::kStale,
          .term = Term{2},
          .incarnation = incarnation,
          .flush_lsn = Lsn{lsn},
          .commit_lsn = Lsn{lsn},
          .is_primary_connected = true};
}

inline SealResponse make_seal_response(uint64_t flush_lsn, Incarnation incarnation = kConfigured) {
  return {.incarnation = incarnation, .flush_lsn = Lsn{flush_lsn}};
}

/// The zone is the second part of a name such as host-home-0.
inline void add_host(ClusterState& cluster, const std::string& name,
                     uint64_t max_stream_count = 40) {
  cluster.store_node({.name = name,
                      .zone = name.substr(5, name.rfind('-') - 5),
                      .address = name + ":1",
                      .max_stream_count = max_stream_count,
                      .feature_level = kFeatureLevel});
  cluster.record_host_status(name, HostStatus{.usable_bytes = 1000});
}

inline void add_database(ClusterState& cluster, const std::string& name, const std::string& zone) {
  cluster.store_node({.name = name,
                      .kind = NodeKind::kDatabase,
                      .zone = zone,
                      .address = name + ":1",
                      .stream = "ledger",
                      .feature_level = kFeatureLevel});
}

}  // namespace walwitness

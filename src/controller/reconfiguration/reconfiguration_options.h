#pragma once

#include <chrono>
#include <string_view>

#include "controller/database/database_driver.h"
#include "controller/reconfiguration/history_pruning.h"

namespace walwitness {

struct StreamEvent;

inline constexpr Duration kDefaultFailureTimeout = std::chrono::seconds(1);

/// Why a stream is reconfigured.
enum class Cause : uint8_t {
  kCreate,
  kPromote,
  kMove,
  kDrain,
  kPrimaryFailed,
  kPrimaryRestarted,
  kPrimaryStalled,  ///< The primary runs, but its disk blocks commits.
  kWitnessFailed,
  kWitnessStale,
  kLinkFailed,
  kNotServing,    ///< Both members answer, but one does not serve the active term.
  kUnfinished,    ///< An earlier attempt claimed a term and did not activate it.
  kReturnToZone,  ///< The witness is outside the primary's zone, which has a usable host again.
  kOverload,      ///< The witness stays above its max_write_rate.
  kWitnessSlow,   ///< A witness stays behind the other one.
  kWitnessCount,  ///< The stream has fewer or more witnesses than its witness_count.
};

inline constexpr size_t kCauseCount = static_cast<size_t>(Cause::kWitnessCount) + 1;

std::string_view get_cause_name(Cause cause);
/// A change that nothing forces, so that its length matters less than the pause in commits.
bool is_planned(Cause cause);

/// Settings of the procedure that controllers and operator commands share.
struct ReconfigurationOptions {
  Duration probe_timeout = std::chrono::seconds(1);
  /// How long a step that could proceed still waits for the remaining nodes.
  Duration late_response_timeout = std::chrono::milliseconds(100);
  /// Timeout of a Seal, Synchronize or ApplyConfiguration request.
  Duration request_timeout = std::chrono::seconds(3);
  /// A copy fails if the node's flush_lsn does not advance for this long.
  Duration copy_stall_timeout = std::chrono::seconds(10);
  /// Replaces copy_stall_timeout for a host that copies from a primary whose link has failed.
  /// It exceeds a short outage, which must not move the primary to another region.
  Duration link_copy_stall_timeout = std::chrono::seconds(3);
  /// A primary whose link has failed is replaced if it reaches no host of any zone within this
  /// time, and then not its witness within as long. Less than request_timeout.
  Duration isolation_check_timeout = std::chrono::milliseconds(700);
  /// How long a registry update is repeated while its outcome is unknown.
  Duration registry_timeout = std::chrono::seconds(10);
  /// An attempt rewrites its pending configuration this often, to show that it is running.
  Duration heartbeat_interval = std::chrono::milliseconds(500);
  /// A pending configuration that is not rewritten for this long is abandoned.
  Duration pending_timeout = std::chrono::seconds(2);
  /// The most log that is copied while commits wait, if there is a choice.
  uint64_t max_blocking_copy_bytes = 16 * kMiB;
  HistoryLimits history_limits;
  /// The StreamEvent::actor of this process's changes.
  std::string actor;
  /// Optional. Returns the events of a stream that its record need not keep.
  std::function<std::vector<StreamEvent>(const std::string& stream)> list_stored_events;
  DriverFactories driver_factories;
};

}  // namespace walwitness

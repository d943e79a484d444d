#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/logging.h"
#include "controller/database/database_rules.h"
#include "protocol/readiness_messages.h"
#include "protocol/status_messages.h"
#include "registry/schema.h"
#include "walwitness/event_loop.h"

namespace walwitness {

/// A key of Configuration::settings: the registry key in which a cluster manager, such as Patroni,
/// names its leader. No other node becomes the primary, and no controller starts a promotion.
inline const std::string kLeaderKeySetting = "leader_key";

inline bool has_external_leader(const Configuration& configuration) {
  return configuration.settings.contains(kLeaderKeySetting);
}

/// Where a new stream begins.
struct StreamOrigin {
  SystemId system_id;
  /// The first timeline starts here, and so does the witness's log.
  Lsn start_lsn;
  /// Passed to the first witness as Synchronize::adapter_metadata.
  std::string adapter_metadata;
};

/// Everything that controllers and operator commands do to the database nodes of one DatabaseKind.
/// Each method has the contract of the message in protocol/messages.h that it stands for, fails if
/// it makes no progress for `timeout`, and may run concurrently with any other. Arguments are valid
/// only during the call. Callbacks are never invoked from inside a method or after destruction, and
/// may destroy the driver. A node that cannot be reached gives kUnavailable or kTimeout.
class DatabaseDriver {
 public:
  static constexpr Duration kConnectionInterval = std::chrono::seconds(6);
  /// How many nodes each kind of background work may contact for the first time, per tick of 100
  /// ms. Faster logins would queue until they time out, and each would then be repeated.
  static constexpr size_t kMaxFirstContactCount = 30;

  virtual ~DatabaseDriver() = default;

  virtual const DatabaseRules& get_rules() const {
    static const DatabaseRules kRules;
    return kRules;
  }

  /// Called only if has_external_leader(configuration). Fails with kInvalidArgument unless the
  /// cluster manager lets `node` become the primary. With `is_forced`, it need have no leader.
  /// Returns false, without a callback, if databases of this kind have no cluster manager.
  virtual bool authorize_primary(const Configuration&, const std::string& /*node*/,
                                 bool /*is_forced*/, const Callback<void>&) {
    return false;
  }

  /// Called regularly by the leading controller, one call at a time, if has_external_leader. Keeps
  /// the cluster manager from following a former witness, or waiting for a node that cannot lead.
  /// Has its own timeout. Returns false like authorize_primary.
  virtual bool supervise_cluster_manager(const Configuration&, const Callback<void>&) {
    return false;
  }

  /// Chooses the origin of a stream whose `configuration` has term 0. It is called before each
  /// attempt to activate the first term, and must keep configuration.system_id unless that is 0.
  virtual void choose_origin(const Configuration& configuration, Duration timeout,
                             Callback<StreamOrigin> on_done) = 0;

  /// The positions in the response must use the terms of configuration.history. A node is
  /// promoted only if both its system_id and its commit_position belong to the configuration.
  virtual void get_status(const Configuration& configuration, const Member& node, Duration timeout,
                          Callback<DatabaseStatus> on_done) = 0;

  /// Opens the connection to `node` that the other methods use, or keeps it open for another
  /// kConnectionInterval. Changes nothing on the node. Needed only where a login is expensive.
  virtual void keep_connection(const Configuration&, const Member& /*node*/, Duration /*timeout*/) {
  }

  /// Sent to the active primary, and to replicas if data loss is allowed. The primary's response
  /// alone fixes the end of the log if it has the configured incarnation and is_log_intact, so
  /// the primary must then acknowledge nothing above the reported flush_lsn in the old term.
  virtual void seal(const Member& node, const Seal& request, Duration timeout,
                    Callback<SealResponse> on_done) = 0;

  /// Sent to the new primary, which can be the active one, and repeated until it is complete.
  /// The incarnation in the last response becomes the configured one.
  virtual void synchronize(const Member& node, const Synchronize& request, Duration timeout,
                           Callback<SynchronizeResponse> on_done) = 0;

  /// Sent to the primary and each replica after an activation or an edit, and again while the
  /// witness reports the node as disconnected.
  virtual void apply_configuration(const Member& node, const Configuration& configuration,
                                   Duration timeout, Callback<void> on_done) = 0;

  /// Sent to the primary before a leaving witness is dropped. Only a driver whose nodes report
  /// DatabaseStatus::supports_mirrors needs it.
  virtual void fence_witnesses(const Configuration& configuration, Duration /*timeout*/,
                               Callback<FenceWitnessesResponse> /*on_done*/) {
    log_error("stream {}: its driver cannot remove a witness", configuration.stream);
  }

  virtual void request_resync(const Member& node, const Configuration& configuration,
                              bool requires_substitute, Duration timeout,
                              Callback<void> on_done) = 0;

  /// Tries, over a fresh connection, what `node` must do to become the primary, and has it log in
  /// to each of the log hosts in `hosts`. Leaves no change behind. Call it through CandidateCheck.
  virtual void check_readiness(const Configuration& configuration, const Member& node,
                               const std::vector<NodeRecord>& hosts, Duration timeout,
                               Callback<NodeReadiness> on_done) = 0;

  /// The part of check_readiness that needs no login and no durable write, over a connection that
  /// stays open. NodeReadiness::fingerprint covers the node's state on which the rest depends, and
  /// whether it reaches `host`, which may be nullptr. Returns false, without a callback, if
  /// databases of this kind have only the full check.
  virtual bool inspect_node(const Configuration&, const Member& /*node*/,
                            const NodeRecord* /*host*/, Duration /*timeout*/,
                            const Callback<NodeReadiness>&) {
    return false;
  }

  /// Makes the primary archive the log that its predecessors did not, and reports its progress to
  /// the witness, whose status is `witness`. The result is the delay until the next call, or
  /// nullopt if this configuration needs none. Has its own timeout. Returns false, without a
  /// callback, if databases of this kind have no archive.
  virtual bool maintain_archive(const Configuration&, const StreamStatus& /*witness*/,
                                const Callback<std::optional<Duration>>&) {
    return false;
  }
};

/// Drivers for database kinds other than kNative, whose driver is built in.
using DriverFactories =
    std::map<DatabaseKind, std::function<std::unique_ptr<DatabaseDriver>(EventLoop& loop)>>;

}  // namespace walwitness

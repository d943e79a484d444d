#pragma once

#include <string>
#include <vector>

#include "controller/reconfiguration/seal_rules.h"

/// Decides what the members of a new configuration copy, and from where. Performs no I/O.
namespace walwitness {

/// Everything that is known about a sealed configuration.
struct SealedLog {
  const Configuration& base;
  const StatusSnapshot& snapshot;
  const SealResponses& responses;
  SealOutcome outcome;
};

/// Returns the replicas once `primary` is the primary: an old primary takes its position.
std::vector<Member> list_next_replicas(const Configuration& base, const std::string& primary);

/// Returns the request for both new members, except for its term and sources.
Synchronize plan_synchronization(const SealedLog& log, const std::string& primary,
                                 uint64_t max_blocking_copy_bytes);

/// Returns the same for a new stream. Each replica's slot becomes active when it connects.
Synchronize plan_first_synchronization(const Configuration& base, Lsn start_lsn,
                                       const std::string& adapter_metadata);

/// Sets the sources from which `target` copies, with the longest logs first.
void set_sources(Synchronize& request, const SealedLog& log, const std::string& target);

/// Requires that no source has the log below request.start_lsn. A slot below it no longer counts as
/// active until its replica has connected, unless a witness that did not answer may hold that log.
/// The slot then makes the new witness backfill from it.
void deactivate_slots_below_start(Synchronize& request, const SealedLog& log);

/// Returns the configuration of `term`, whose timeline starts at `start_lsn`.
Configuration build_next_configuration(const Configuration& base, Term term, const Member& primary,
                                       const Member& witness, Lsn start_lsn);

}  // namespace walwitness

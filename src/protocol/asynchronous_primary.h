#pragma once

#include <string>

#include "protocol/status_messages.h"

/// A primary is asynchronous while it can acknowledge a commit that its witness lacks, which only
/// PostgreSQL's settings permit. No replica is promoted from the moment that a node has seen this,
/// until the witness is synchronous again and has caught up. See journal/asynchronous-primary.md.
namespace walwitness {

/// A key of Configuration::settings: the primary is asynchronous, or has been. A witness that
/// applies such a configuration sets StreamStatus::is_primary_asynchronous.
inline const std::string kAsynchronousSetting = "asynchronous_primary";
/// Its value after an observation. A controller removes it.
inline const std::string kAsynchronousObserved = "observed";
/// Its value before a detach changes the primary. Only a new attach removes it.
inline const std::string kAsynchronousDetaching = "detaching";

bool is_marked_asynchronous(const Configuration& configuration);
bool is_marked_detaching(const Configuration& configuration);

/// Returns true if the witness has found the primary synchronous, and has caught up with it, after
/// it applied `configuration`.
bool has_confirmed_synchronous(const Configuration& configuration, const StreamStatus& status);

/// Returns why a promotion is refused, with the remedies.
std::string describe_asynchronous_primary(const Configuration& configuration);

}  // namespace walwitness

#pragma once

#include <string>

#include "protocol/status_messages.h"

/// A primary is asynchronous while it can acknowledge a commit that its witness lacks, which only
/// PostgreSQL's settings permit. No replica is promoted from the moment that a node has seen this,
/// until the witness is synchronous again and has caught up. See journal/asynchronous-primary.md.
namespace walwitness {

bool is_marked_asynchronous(const Configuration& configuration);
bool is_marked_detaching(const Configuration& configuration);
/// Keeps Asynchrony::kDetaching.
void mark_asynchronous(Configuration& configuration);

/// Returns true if the witness has found the primary synchronous, and has caught up with it, after
/// it applied `configuration`.
bool has_confirmed_synchronous(const Configuration& configuration, const StreamStatus& status);

/// Returns why a promotion is refused, with the remedies.
std::string describe_asynchronous_primary(const Configuration& configuration);

}  // namespace walwitness

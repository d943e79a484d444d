#pragma once

#include "walwitness/configuration.h"

/// An override (--allow-data-loss, --trust-disk, or `registry recover --ignore`) can end the log
/// below commits that a silent log host holds. The configuration records that one has happened, so
/// that the host keeps what it would otherwise truncate as uncommitted. See
/// witness/storage/orphan_set.h.
namespace walwitness {

/// Returns the highest term that was claimed with an override, or 0.
Term get_override_term(const Configuration& configuration);
void set_override_term(Configuration& configuration, Term term);

}  // namespace walwitness

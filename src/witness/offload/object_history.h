#pragma once

#include "walwitness/configuration.h"

namespace walwitness {

/// Returns the history that assigns log to the terms in objects' keys. A PostgreSQL primary on an
/// old disk replaces log below the start of the term that keeps it, and that log counts as the new
/// term's, so that a key always has one content.
History get_object_history(const Configuration& configuration);

}  // namespace walwitness

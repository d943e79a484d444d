#pragma once

#include "journal/journal.h"

namespace walwitness {

/// As Journal::was_recovered_short, but false if the loss is known to concern only other logs.
bool was_log_recovered_short(const Journal& journal, LogId log_id);

/// Returns true if recovery has dropped mutations of the log with a last write that has its first
/// and last bytes, but a wrong checksum. No watermark showed whether that write was acknowledged.
bool is_log_end_uncertain(const Journal& journal, LogId log_id);

/// Returns true if the journal was recovered short, or the end of any log is uncertain.
bool may_have_recovered_short(const Journal& journal);

/// The results above stay true in every later run, until the owner
/// has durably recorded the loss in all its logs and then calls this function, on the journal's
/// loop. Takes effect with a manifest checkpoint, for which it does not wait. `journal` is a result
/// of open_journal.
void acknowledge_short_recovery(Journal& journal);

}  // namespace walwitness

#include "protocol/offload_state.h"

#include "base/check.h"

namespace walwitness {

Status validate_offload_state(const OffloadState& state) {
  if (state.runs.size() > OffloadState::kMaxRunCount) {
    return make_error(ErrorCode::kLimitExceeded, "offloaded run_count={} exceeds the limit of {}",
                      state.runs.size(), OffloadState::kMaxRunCount);
  }
  Lsn previous_end_lsn;
  for (const OffloadedRun& run : state.runs) {
    if (state.store_id == 0 || run.begin_lsn >= run.end_lsn || run.end_lsn > run.stored_end_lsn ||
        run.begin_lsn < previous_end_lsn) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offloaded run [{}, {}) with stored_end_lsn={} and store_id={} is "
                        "malformed, or begins below the previous end_lsn={}",
                        run.begin_lsn, run.end_lsn, run.stored_end_lsn, state.store_id,
                        previous_end_lsn);
    }
    previous_end_lsn = run.end_lsn;
  }
  return {};
}

}  // namespace walwitness

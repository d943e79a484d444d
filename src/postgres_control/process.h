#pragma once

#include <string>
#include <vector>

#include "walwitness/result.h"

namespace walwitness::postgres {

struct ProcessResult {
  /// -1 if a signal ended the process.
  int exit_status = 0;
  /// Standard output and standard error, in the C locale.
  std::string output;
};

/// Runs arguments[0] without a shell or input, and blocks until it exits. A name without a slash is
/// searched in PATH.
Result<ProcessResult> run_process(std::vector<std::string> arguments);

}  // namespace walwitness::postgres

#pragma once

#include <functional>

#include "io/process.h"

namespace walwitness {

/// Runs twice a second with the end of a process's output so far. An error ends the process.
using ProcessMonitor = std::function<Status(std::string_view output)>;

enum class ProcessOutput : uint8_t { kCaptured, kInherited };

/// Like run_process, but keeps only the last 64 KiB of each output. The process and its descendants
/// end with this call, and also if this process dies, unless they start a session of their own.
/// `monitor` is optional.
Result<ProcessResult> run_monitored_process(std::vector<std::string> arguments,
                                            const ProcessMonitor& monitor,
                                            ProcessOutput output = ProcessOutput::kCaptured);

}  // namespace walwitness

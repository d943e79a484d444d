#pragma once

#include "tests/environment/loop.h"

namespace walwitness::simulation {

/// Returns the view that `process` has of its machine's disk and tmpfs.
std::unique_ptr<FileSystem> create_file_system(Process& process);

/// Implements EventLoop::write_file for a file of that file system.
void start_file_write(Loop& loop, std::shared_ptr<File> file, uint64_t offset,
                      std::vector<Bytes> parts, Callback<void> on_done);

}  // namespace walwitness::simulation

#pragma once

#include "object_store/blocking_store.h"

namespace walwitness {

/// Keeps each object in the file `root_directory`/KEY, on a file system that the log hosts share.
///
/// The mount point of an absent file system looks like an empty store. So while the store has no
/// marker, every request for a key with a "/" fails with kUnavailable. `root_directory` itself is
/// never created.
std::unique_ptr<BlockingStore> create_directory_store(std::string root_directory,
                                                      size_t max_page_object_count);

}  // namespace walwitness

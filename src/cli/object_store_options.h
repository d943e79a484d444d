#pragma once

#include "object_store/open_store.h"
#include "program/command_line.h"

namespace walwitness {

/// Adds --object-store with `description`, which it returns, and --object-store-endpoint.
CLI::Option* add_object_store_options(CLI::App& command, ObjectStoreOptions& options,
                                      const std::string& description);

/// Opens the store with this process's environment. Returns nullptr without --object-store.
Result<std::unique_ptr<ThreadedStore>> open_optional_store(ObjectStoreOptions options);

}  // namespace walwitness

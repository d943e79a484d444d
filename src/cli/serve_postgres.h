#pragma once

#include "postgres/adapter.h"
#include "program/runtime.h"

namespace walwitness {

/// Adds the --postgres-* flags of the serve command.
void add_postgres_adapter_options(CLI::App& command, postgres::AdapterOptions& options);

/// Refuses a listener that could expose a stream to a client without credentials.
Result<std::shared_ptr<Adapter>> create_postgres_adapter(postgres::AdapterOptions options,
                                                         const RuntimeOptions& runtime_options,
                                                         const Runtime& runtime);

}  // namespace walwitness

#pragma once

#include "controller/database/database_driver.h"
#include "walwitness/registry.h"

namespace walwitness::postgres {

/// Returns the driver that controls unmodified PostgreSQL through SQL. It promotes a standby and
/// creates the witness's slot only once the term is active, so an abandoned attempt leaves neither
/// a new timeline nor a witness that can acknowledge. `registry` must outlive the driver.
std::unique_ptr<DatabaseDriver> create_postgres_driver(EventLoop& loop, Registry& registry);

/// Returns the address at which standbys reach a log host.
void read_client_address(Registry& registry, const std::string& host,
                         Callback<std::string> on_done);

}  // namespace walwitness::postgres

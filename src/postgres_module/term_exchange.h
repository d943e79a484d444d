/// The witness's session, which carries the requests of term.h to the witness.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

bool is_term_exchange(const Node* statement);

/// Requires `is_term_exchange(statement)`. See `postgres::kTermExchangeSetting`.
void run_term_exchange(Node* statement, const char* query_text);

}  // namespace walwitness::postgres_module

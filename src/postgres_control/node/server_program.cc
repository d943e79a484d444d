#include "postgres_control/node/server_program.h"

#include <fmt/format.h>

#include "postgres_control/node/statements.h"

namespace walwitness::postgres {

std::string make_program_statement(std::string_view program,
                                   const std::vector<std::string>& input_lines) {
  const std::string input = fmt::format("{}", fmt::join(input_lines, "\n"));
  return fmt::format(R"(COPY (SELECT string_to_table({}, E'\n')) TO PROGRAM {})",
                     quote_literal(input), quote_literal(program));
}

}  // namespace walwitness::postgres

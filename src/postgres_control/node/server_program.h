#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace walwitness::postgres {

/// Returns a statement that runs the shell command `program` in a node's data directory, with
/// `input_lines` as its standard input. A line cannot contain a backslash or a control character.
std::string make_program_statement(std::string_view program,
                                   const std::vector<std::string>& input_lines);

}  // namespace walwitness::postgres

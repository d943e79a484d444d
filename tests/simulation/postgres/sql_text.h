#pragma once

#include <string>
#include <string_view>
#include <vector>

/// Just enough of SQL's syntax to recognize the statements that the product sends.
namespace walwitness::simulation {

/// Splits `text` at each `separator` outside of quotes and parentheses. Omits blank parts.
std::vector<std::string> split_sql(std::string_view text, std::string_view separator);

/// Returns the values of the string literals in `text`.
std::vector<std::string> list_literals(std::string_view text);

/// Returns the expressions that the outermost SELECT of `statement` returns.
std::vector<std::string> list_columns(std::string_view statement);

inline bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != text.npos;
}

}  // namespace walwitness::simulation

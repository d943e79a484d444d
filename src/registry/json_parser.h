#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string_view>

namespace walwitness {

/// Throws if `text` is malformed or nested too deeply for recursive code. Takes time quadratic in
/// the number of objects in one array.
template <typename Json>
Json parse_json(std::string_view text) {
  constexpr int kMaxDepth = 16;
  return Json::parse(text, [](int depth, typename Json::parse_event_t, const Json&) {
    if (depth > kMaxDepth) throw std::invalid_argument("nesting is too deep");
    return true;
  });
}

}  // namespace walwitness

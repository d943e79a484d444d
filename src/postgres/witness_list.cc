#include "postgres/witness_list.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "postgres/naming.h"

namespace walwitness::postgres {
namespace {

/// std::regex recurses once per character.
constexpr size_t kMaxTextBytes = 256;

}  // namespace

WitnessList make_witness_list(const Configuration& configuration, const WitnessList& current) {
  WitnessList list{.term = configuration.term};
  bool has_leaving_witness = false;
  for (const Member& witness : list_witnesses(configuration)) {
    has_leaving_witness |= witness.state == WitnessState::kLeaving;
    if (witness.state != WitnessState::kCounted) continue;
    list.names.push_back(get_witness_name(list.term, witness.added_revision));
  }
  std::ranges::sort(list.names);
  const bool has_revision = current.term == list.term && current.revision > 0;
  // The removal of a witness that was never listed must also exclude the revision that counted it.
  if (!has_leaving_witness) {
    if (has_revision && current.names == list.names) return current;
    if (!has_revision && list.names == std::vector{get_witness_name(list.term)}) return list;
  }
  list.revision = configuration.revision;
  return list;
}

WitnessList parse_witness_list(const std::string& text) {
  static const std::regex kListPattern(R"(\s*(?:first|any)?\s*1\s*\((.*)\)\s*)", std::regex::icase);
  static const std::regex kNamePattern(R"re(\s*("?)(\w+)\1\s*)re");
  if (text.size() > kMaxTextBytes) return {};
  std::smatch match;
  std::istringstream elements(std::regex_match(text, match, kListPattern) ? match.str(1) : text);
  WitnessList list;
  for (std::string element; std::getline(elements, element, ',');) {
    if (!std::regex_match(element, match, kNamePattern)) return {};
    std::string name = match.str(2);
    std::ranges::transform(name, name.begin(), [](char c) { return std::tolower(c); });
    const WitnessName decoded = decode_witness_name(name);
    if (decoded.term == 0 || (list.term != Term{} && list.term != Term{decoded.term})) return {};
    list.term = Term{decoded.term};
    if (decoded.is_marker) {
      list.revision = decoded.revision;
    } else {
      list.names.push_back(std::move(name));
    }
  }
  std::ranges::sort(list.names);
  return list;
}

std::string format_witness_list(const WitnessList& list) {
  if (list.revision == 0) return fmt::format("{}", fmt::join(list.names, ", "));
  return fmt::format("ANY 1 ({}, {}_{}{})", fmt::join(list.names, ", "),
                     get_witness_name(list.term), kRevisionInfix, list.revision);
}

}  // namespace walwitness::postgres

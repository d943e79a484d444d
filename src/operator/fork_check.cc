#include "operator/fork_check.h"

#include <fmt/ranges.h>

namespace walwitness {
namespace {

constexpr std::string_view kRemedy =
    "save their data, stop them, pass --ignore for each, and empty their data directories";

Status check_one_primary_per_term(const Configuration& newest,
                                  const std::map<std::string, NodeReport>& reports) {
  std::map<Term, std::map<std::string, std::vector<std::string>>> nodes_by_primary;
  nodes_by_primary[newest.term].try_emplace(newest.primary.name);
  for (const auto& [node, report] : reports) {
    if (!report.configuration) continue;
    nodes_by_primary[report.configuration->term][report.configuration->primary.name].push_back(
        node);
  }
  for (const auto& [term, primaries] : nodes_by_primary) {
    if (primaries.size() == 1) continue;
    std::vector<std::string> descriptions;
    for (const auto& [primary, nodes] : primaries) {
      descriptions.push_back(fmt::format("{} (nodes: {})", primary, fmt::join(nodes, ", ")));
    }
    return make_error(ErrorCode::kDataLoss,
                      "term={} had two primaries, and each can have commits: {}; to discard the "
                      "commits on the nodes of one, {}",
                      term, fmt::join(descriptions, " and "), kRemedy);
  }
  return {};
}

}  // namespace

Status check_no_fork(const Configuration& newest,
                     const std::map<std::string, NodeReport>& reports) {
  if (const Status status = check_one_primary_per_term(newest, reports); !status) return status;
  std::vector<std::string> nodes;
  for (const auto& [node, report] : reports) {
    const LogPosition& position = report.commit_position;
    // A pruned history does not show where the terms before its oldest one ended.
    if (position.term > get_pruned_term(newest.history) &&
        !contains_position(newest.history, position)) {
      nodes.push_back(fmt::format("{} (term={} commit_lsn={})", node, position.term, position.lsn));
    }
  }
  if (nodes.empty()) return {};
  return make_error(ErrorCode::kDataLoss,
                    "term={} of primary {} lacks commits of {}; to discard the commits on those "
                    "nodes, {}",
                    newest.term, newest.primary.name, fmt::join(nodes, ", "), kRemedy);
}

}  // namespace walwitness

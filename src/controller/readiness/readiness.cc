#include "controller/readiness/readiness.h"

#include <algorithm>

namespace walwitness {
namespace {

void append_problem(std::string& problems, const std::string& problem) {
  problems += (problems.empty() ? "" : "; ") + problem;
}

}  // namespace

CandidateReadiness summarize_node_answer(const Result<NodeReadiness>& answer) {
  if (!answer) {
    return {fmt::format("it does not answer: {}; start it, or repair the access to it",
                        answer.error().message)};
  }
  CandidateReadiness result{.replay_lsn = answer->replay_lsn,
                            .needs_slot_copies = answer->needs_slot_copies,
                            .restart = answer->restart};
  for (const std::string& problem : answer->problems) append_problem(result.node_problem, problem);
  return result;
}

void limit_problem_texts(ReportReadiness& report) {
  constexpr size_t kMaxTotalBytes = 512 * kKiB;
  std::vector<std::string*> problems;
  for (StreamReadiness& stream : report.streams) {
    problems.push_back(&stream.problem);
    for (ReplicaReadiness& replica : stream.replicas) {
      problems.insert(problems.end(), {&replica.problem, &replica.restart.reason});
    }
  }
  std::erase_if(problems, [](const std::string* problem) { return problem->empty(); });
  for (std::string* problem : problems) {
    // An empty text would mean that there is no problem.
    problem->resize(std::min(problem->size(), 1 + kMaxTotalBytes / problems.size()));
  }
}

CandidateCheck::CandidateCheck(const ControlContext& context, const ClusterState& cluster,
                               const Configuration& active, const Member& node,
                               const std::string& host, Duration timeout,
                               std::function<void(CandidateReadiness)> on_done,
                               const std::vector<NodeRecord>& other_hosts)
    : host_(host), on_done_(std::move(on_done)) {
  std::vector<NodeRecord> node_peers = other_hosts;
  for (const NodeRecord& other : other_hosts) other_hosts_.insert(other.name);
  std::vector<Member> host_peers;
  // A promotion copies the end of the log from whichever witness has it.
  for (const Member& witness : list_witnesses(active)) {
    const NodeRecord* source = cluster.find_node(witness.name);
    if (!source || source->name == host || node.name == active.primary.name) continue;
    // A lost one of several is reported for the whole stream, until it is removed.
    if (!active.mirrors.empty() && cluster.is_unusable(witness.name)) continue;
    node_peers.push_back(*source);
    host_peers.push_back({source->name, source->address});
  }
  if (const NodeRecord* record = cluster.find_node(host)) {
    node_peers.push_back(*record);
    ++outstanding_count_;
    context.nodes.call({host, record->address},
                       CheckReadiness{active, node, host_peers, get_remote_timeout(timeout)},
                       timeout,
                       lifetime_.guard(std::bind_front(&CandidateCheck::handle_host_answer, this)));
  } else if (!host.empty()) {
    result_.host_problem = fmt::format("{} is not a registered log host", host);
  }
  context.nodes.get_driver(active.database)
      .check_readiness(active, node, node_peers, timeout,
                       lifetime_.guard(std::bind_front(&CandidateCheck::handle_node_answer, this)));
}

void CandidateCheck::handle_node_answer(const Result<NodeReadiness>& answer) {
  const std::string host_problem = result_.host_problem;
  result_ = summarize_node_answer(answer);
  result_.host_problem = host_problem;
  if (!answer) return count_answer();
  for (const auto& [host, problem] : answer->host_problems) {
    if (other_hosts_.erase(host) > 0) continue;
    append_problem(host == host_ ? result_.host_problem : result_.node_problem, problem);
  }
  result_.is_isolated = other_hosts_.empty() && answer->host_problems.contains(host_);
  count_answer();
}

void CandidateCheck::handle_host_answer(const Result<NodeReadiness>& answer) {
  const auto add_problem = [this](const std::string& problem) {
    append_problem(result_.host_problem, fmt::format("log host {}: {}", host_, problem));
  };
  if (answer) {
    std::ranges::for_each(answer->problems, add_problem);
    for (const auto& [source, problem] : answer->host_problems) add_problem(problem);
  } else {
    add_problem(fmt::format("it does not answer: {}", answer.error().message));
  }
  count_answer();
}

void CandidateCheck::count_answer() {
  if (--outstanding_count_ == 0) std::exchange(on_done_, {})(std::move(result_));
}

}  // namespace walwitness

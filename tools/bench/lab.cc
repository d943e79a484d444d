#include "tools/bench/lab.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/logging.h"

namespace walwitness::bench {

Lab::~Lab() {
  if (std::filesystem::is_empty(get_directory())) return;
  if (const Status status = run_subcommand({"down"}); !status) log_error("{}", status.error());
}

Result<std::string> Lab::run_lab(Arguments arguments) const {
  arguments.insert(arguments.begin() + 1, {"--directory", get_directory()});
  arguments.insert(arguments.begin(), get_sibling_program("walwitness-lab"));
  return run_command(arguments);
}

Status Lab::run_subcommand(Arguments arguments, const Arguments& nodes) const {
  arguments.insert(arguments.end(), nodes.begin(), nodes.end());
  RETURN_IF_ERROR(run_lab(std::move(arguments)));
  return {};
}

Result<LabStatus> Lab::read_status() const {
  ASSIGN_OR_RETURN(const std::string output, run_lab({"status", "--json"}));
  try {
    const auto document = nlohmann::json::parse(output);
    LabStatus status{document.at("etcd")};
    for (const nlohmann::json& node : document.at("nodes")) {
      status.nodes.push_back({node.at("name"), node.at("kind"), node.at("region"),
                              node.at("data_directory"),
                              node.at("state") == "dead" ? 0 : node.at("pid").get<pid_t>()});
    }
    if (const nlohmann::json& tls = document.at("tls"); !tls.is_null()) {
      status.tls = {tls.at("ca"), tls.at("certificate"), tls.at("key")};
    }
    return status;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kProtocolError, "invalid status of the lab: {}", error.what());
  }
}

}  // namespace walwitness::bench

#pragma once

#include "tools/bench/process.h"
#include "walwitness/event_loop.h"

namespace walwitness::bench {

struct LabNode {
  std::string name;
  std::string kind;
  std::string region;
  std::string data_directory;
  /// 0 if the node is dead.
  pid_t pid = 0;
};

struct LabStatus {
  std::string etcd_url;
  std::vector<LabNode> nodes;
  /// An operator's files, or empty without TLS.
  TlsFiles tls;
};

/// A cluster of `walwitness-lab`, which is taken down on destruction. Thread-safe.
class Lab {
 public:
  explicit Lab(std::unique_ptr<TemporaryDirectory> directory) : directory_(std::move(directory)) {}
  ~Lab();

  /// `arguments` starts with the subcommand.
  Status run_subcommand(Arguments arguments, const Arguments& nodes = {}) const;
  Result<LabStatus> read_status() const;
  const std::string& get_directory() const { return directory_->get_path(); }

 private:
  Result<std::string> run_lab(Arguments arguments) const;

  std::unique_ptr<TemporaryDirectory> directory_;
};

}  // namespace walwitness::bench

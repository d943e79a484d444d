#include "witness/host/cluster_binding.h"

#include <charconv>

#include "base/check.h"
#include "base/checksum.h"
#include "base/logging.h"

namespace walwitness {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(10);

std::string get_file_path(const std::string& directory) {
  return directory + "/cluster-id";
}

std::string encode_cluster_id(uint64_t cluster_id) {
  const std::string digits = fmt::format("{:016x}", cluster_id);
  return fmt::format("{} {:08x}\n", digits, compute_checksum(digits));
}

Result<uint64_t> read_cluster_id(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, {.read_only = true}));
  std::string text = std::string(encode_cluster_id(0).size(), '\0');
  RETURN_IF_ERROR(file->read(0, text));
  uint64_t cluster_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), cluster_id, 16);
  if (text == encode_cluster_id(cluster_id)) return cluster_id;
  return make_error(ErrorCode::kCorruption, "the content does not match its checksum");
}

Status write_cluster_id(FileSystem& file_system, const std::string& directory,
                        uint64_t cluster_id) {
  ASSIGN_OR_RETURN(const auto file,
                   file_system.open_file(get_file_path(directory), {.create = true}));
  RETURN_IF_ERROR(file->write(0, encode_cluster_id(cluster_id)));
  RETURN_IF_ERROR(file->sync());
  return file_system.sync_directory(directory);
}

}  // namespace

ClusterBinding::ClusterBinding(EventLoop& loop, const std::vector<std::string>& directories)
    : loop_(loop),
      unbound_directories_(directories),
      retry_timer_(loop.create_timer([this] { join_cluster(cluster_id_); })) {}

Status ClusterBinding::load_files() {
  for (const std::string& directory : std::exchange(unbound_directories_, {})) {
    const std::string path = get_file_path(directory);
    const Result<uint64_t> cluster_id = read_cluster_id(loop_.get_file_system(), path);
    if (!cluster_id) {
      if (cluster_id.error().code != ErrorCode::kNotFound) {
        log_warning("ignoring {}: {}", path, cluster_id.error());
      }
      unbound_directories_.push_back(directory);
      continue;
    }
    if (!check_cluster(*cluster_id)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "data directory {} belongs to cluster_id={}, but {} to cluster_id={}",
                        bound_directory_, cluster_id_, directory, *cluster_id);
    }
    cluster_id_ = *cluster_id;
    bound_directory_ = directory;
  }
  return {};
}

Status ClusterBinding::check_cluster(uint64_t cluster_id) const {
  if (cluster_id == 0 || cluster_id_ == 0 || cluster_id == cluster_id_) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "data directory {} belongs to cluster_id={}, but etcd has cluster_id={}; correct "
      "--etcd, or empty the data directories to change clusters",
      bound_directory_, cluster_id_, cluster_id);
}

void ClusterBinding::join_cluster(uint64_t cluster_id) {
  if (cluster_id == 0) return;
  cluster_id_ = cluster_id;
  for (const std::string& directory : std::exchange(unbound_directories_, {})) {
    bound_directory_ = directory;
    write_file(directory);
  }
}

void ClusterBinding::write_file(const std::string& directory) {
  const auto status = std::make_shared<Status>();
  loop_.run_blocking(
      [status, directory, &file_system = loop_.get_file_system(), cluster_id = cluster_id_] {
        *status = write_cluster_id(file_system, directory, cluster_id);
      },
      lifetime_.guard([this, status, directory] {
        if (*status) return;
        log_warning("cannot write {}: {}", get_file_path(directory), status->error());
        unbound_directories_.push_back(directory);
        retry_timer_->start(kRetryDelay);
      }));
}

}  // namespace walwitness

#include "postgres_control/rejoin/rejoin_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <regex>

#include "base/check.h"
#include "io/local_files.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;
using filesystem::path;

constexpr std::string_view kControlFile = "global/pg_control";
constexpr std::string_view kTablespaceLinks = "pg_tblspc";
/// In a tablespace's location: the tablespace of the staged copy, on the same file system.
constexpr std::string_view kStagingDirectory = "walwitness_rejoin";

// In the work directory.
/// Holds the system identifier.
constexpr std::string_view kIncompleteMarker = "incomplete";
/// The control file of the data that was marked incomplete.
constexpr std::string_view kMarkedControlFile = "pg_control";
constexpr std::string_view kSavedFiles = "files";
constexpr std::string_view kPartialFiles = "files.partial";

/// Any of these can be a symbolic link or a mount point.
constexpr std::string_view kServerDirectories[] = {
    "base",        "pg_commit_ts", "pg_dynshmem", "pg_logical",   "pg_multixact", "pg_notify",
    "pg_replslot", "pg_serial",    "pg_stat",     "pg_snapshots", "pg_stat_tmp",  "pg_subtrans",
    "pg_twophase", "pg_wal",       "pg_xact",     "global"};
constexpr std::string_view kServerFiles[] = {
    "PG_VERSION",     "backup_label",      "backup_label.old", "backup_manifest",
    "postmaster.pid", "standby.signal",    "tablespace_map",   "recovery.signal",
    "promote",        "tablespace_map.old"};

/// Unlike an iterator, the result stays valid while entries are removed.
std::vector<path> list_entries(const path& directory) {
  if (!filesystem::is_directory(directory)) return {};
  return {filesystem::directory_iterator(directory), filesystem::directory_iterator()};
}

std::vector<path> list_local_files(const path& directory) {
  std::vector<path> entries = list_entries(directory);
  std::erase_if(entries, [](const path& entry) {
    const std::string name = entry.filename();
    return name == kTablespaceLinks || std::ranges::count(kServerDirectories, name) > 0 ||
           std::ranges::count(kServerFiles, name) > 0;
  });
  return entries;
}

/// Returns the location of each tablespace by its OID, except of those inside pg_tblspc.
std::map<std::string, path> list_tablespaces(const path& directory) {
  std::map<std::string, path> locations;
  for (const path& entry : list_entries(directory / kTablespaceLinks)) {
    if (!filesystem::is_symlink(entry)) continue;
    locations[entry.filename()] =
        filesystem::weakly_canonical(entry.parent_path() / filesystem::read_symlink(entry));
  }
  return locations;
}

bool has_location(const std::map<std::string, path>& tablespaces, const path& location) {
  const path resolved = filesystem::weakly_canonical(location);
  return std::ranges::any_of(tablespaces,
                             [&](const auto& entry) { return entry.second == resolved; });
}

/// `entry` lies in one of kServerDirectories. A directory for WAL can have other content too.
bool is_server_entry(const path& entry) {
  static const std::regex kWalPattern(
      "[0-9A-F]{8}.*|archive_status|summaries|xlogtemp.*|RECOVERY.*");
  const std::string name = entry.filename();
  return entry.parent_path().filename() == "pg_wal" ? std::regex_match(name, kWalPattern)
                                                    : name != "lost+found";
}

/// `target` appears only with all of its content, also on another file system.
void move_entry(const path& source, const path& target) {
  std::error_code error;
  filesystem::rename(source, target, error);
  if (!error) return;
  const path temporary_path = target.parent_path() / "pgsql_tmp.walwitness_rejoin";
  filesystem::remove_all(temporary_path);
  filesystem::copy(source, temporary_path,
                   filesystem::copy_options::recursive | filesystem::copy_options::copy_symlinks);
  filesystem::rename(temporary_path, target);
}

void create_private_directory(const path& directory) {
  if (filesystem::create_directories(directory)) {
    filesystem::permissions(directory, filesystem::perms::owner_all);
  }
}

/// Replaces the content of `target`, except the control file.
void replace_entries(const path& source, const path& target) {
  std::error_code error;
  if (filesystem::equivalent(source, target, error)) return;
  // A link can have lost its target together with a disk.
  create_private_directory(filesystem::is_symlink(target)
                               ? target.parent_path() / filesystem::read_symlink(target)
                               : target);
  for (const path& entry : list_entries(target)) {
    if (is_server_entry(entry)) filesystem::remove_all(entry);
  }
  for (const path& entry : list_entries(source)) {
    if (!is_server_entry(entry) || entry.filename() == path(kControlFile).filename()) continue;
    move_entry(entry, target / entry.filename());
  }
}

/// Hard links keep the owner of each file, and need no space for a directory of logs.
Status link_entries(const std::vector<path>& entries, const path& target_directory) {
  for (const path& entry : entries) {
    const path target = target_directory / entry.filename();
    const filesystem::file_status status = filesystem::symlink_status(entry);
    std::error_code error;
    if (filesystem::is_symlink(status)) {
      filesystem::copy_symlink(entry, target);
    } else if (filesystem::is_directory(status)) {
      struct stat own{};
      struct stat parent{};
      if (::access(entry.c_str(), R_OK | W_OK) != 0 || ::stat(entry.c_str(), &own) != 0 ||
          ::stat(entry.parent_path().c_str(), &parent) != 0 || own.st_dev != parent.st_dev) {
        return make_error(ErrorCode::kPermissionDenied, "{} is read-only or a mount point",
                          entry.string());
      }
      filesystem::create_directory(target, entry);
      RETURN_IF_ERROR(link_entries(list_entries(entry), target));
    } else if (filesystem::create_hard_link(entry, target, error);
               error && filesystem::is_regular_file(status)) {
      ASSIGN_OR_RETURN(const std::string content, read_file(entry));
      RETURN_IF_ERROR(write_file(target, content));
      filesystem::permissions(target, status.permissions() & filesystem::perms::owner_all);
    }
  }
  return sync_path(target_directory);
}

Status copy_directory(const path& source, const path& target, const ProcessMonitor& monitor) {
  ASSIGN_OR_RETURN(
      const ProcessResult result,
      run_monitored_process({"cp", "-a", "--reflink=auto", source / ".", target}, monitor));
  if (result.exit_status == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot copy {}: {}", source.string(),
                    result.standard_error.substr(0, result.standard_error.find('\n')));
}

std::string escape_mapping(const path& directory) {
  return std::regex_replace(directory.string(), std::regex("="), "\\=");
}

}  // namespace

RejoinFiles::RejoinFiles(const DataDirectory& directory)
    : directory_(directory), work_directory_(directory.get_sibling(".rejoin")) {}

bool RejoinFiles::is_incomplete() const {
  return filesystem::exists(work_directory_ / kIncompleteMarker);
}

bool RejoinFiles::is_checked(SystemId system_id) const {
  if (read_file(work_directory_ / kIncompleteMarker).value_or("") !=
      std::to_string(system_id.value)) {
    return false;
  }
  if (!directory_.has_file(kControlFile)) return true;
  const Result<std::string> content = read_file(directory_.get_path() / kControlFile);
  return content && *content == read_file(work_directory_ / kMarkedControlFile).value_or("");
}

Status RejoinFiles::mark_incomplete(SystemId system_id) const {
  if (directory_.has_file(kControlFile)) {
    ASSIGN_OR_RETURN(const std::string content, read_file(directory_.get_path() / kControlFile));
    RETURN_IF_ERROR(write_file(work_directory_ / kMarkedControlFile, content));
  }
  RETURN_IF_ERROR(write_file(work_directory_ / kIncompleteMarker, std::to_string(system_id.value)));
  // A server that is started nevertheless is no standby, so no controller promotes it.
  return filesystem::remove(directory_.get_path() / "standby.signal")
             ? sync_path(directory_.get_path())
             : Status{};
}

Status RejoinFiles::invalidate_data(SystemId system_id) const {
  RETURN_IF_ERROR(mark_incomplete(system_id));
  const path control_path = directory_.get_path() / kControlFile;
  return filesystem::remove(control_path) ? sync_path(control_path.parent_path()) : Status{};
}

Status RejoinFiles::finish_rejoin() const {
  filesystem::remove(work_directory_ / kIncompleteMarker);
  RETURN_IF_ERROR(sync_path(work_directory_));
  filesystem::remove_all(work_directory_);
  return {};
}

std::map<std::string, path> RejoinFiles::list_links() const {
  std::map<std::string, path> links;
  for (const auto& [oid, location] : list_tablespaces(directory_.get_path())) {
    links[path(kTablespaceLinks) / oid] = location;
  }
  for (const std::string_view name : kServerDirectories) {
    const path entry = directory_.get_path() / name;
    if (filesystem::is_symlink(entry))
      links[std::string(name)] = filesystem::weakly_canonical(entry);
  }
  return links;
}

Status RejoinFiles::check_tablespaces(const TablespaceLayout& layout) const {
  for (const auto& [oid, location] : list_tablespaces(directory_.get_path())) {
    if (filesystem::exists(location / layout.version_directory)) continue;
    return make_error(ErrorCode::kCorruption, "tablespace {} has no directory {}", oid,
                      (location / layout.version_directory).string());
  }
  return {};
}

void RejoinFiles::remove_tablespaces(const TablespaceLayout& layout) const {
  // A restore command writes to the final locations.
  const std::map<std::string, path> restored = list_tablespaces(get_copy().get_path());
  for (const auto& [oid, location] : list_tablespaces(directory_.get_path())) {
    if (!has_location(restored, location))
      filesystem::remove_all(location / layout.version_directory);
  }
}

Status RejoinFiles::save_local_files() const try {
  const path partial_path = work_directory_ / kPartialFiles;
  filesystem::remove_all(partial_path);
  filesystem::create_directory(partial_path);
  RETURN_IF_ERROR(link_entries(list_local_files(directory_.get_path()), partial_path));
  filesystem::rename(partial_path, work_directory_ / kSavedFiles);
  return sync_path(work_directory_);
} catch (const filesystem::filesystem_error& error) {
  return make_error(ErrorCode::kIoError, "{}", error.what());
}

void RejoinFiles::remove_local_files() const {
  for (const path& entry : list_local_files(directory_.get_path())) filesystem::remove_all(entry);
}

Status RejoinFiles::restore_local_files() const {
  const path saved_path = work_directory_ / kSavedFiles;
  if (!filesystem::exists(saved_path)) return {};
  // Without the marker, no file has been removed, and the saved ones can be outdated.
  if (is_incomplete()) {
    create_private_directory(directory_.get_path());
    remove_local_files();
    RETURN_IF_ERROR(link_entries(list_entries(saved_path), directory_.get_path()));
  }
  filesystem::remove_all(work_directory_ / kPartialFiles);
  filesystem::rename(saved_path, work_directory_ / kPartialFiles);
  return sync_path(work_directory_);
}

void RejoinFiles::remove_copy(const TablespaceLayout& layout) const {
  for (const auto& locations : {list_tablespaces(directory_.get_path()), layout.locations}) {
    for (const auto& [oid, location] : locations) {
      std::error_code error;
      // The primary's location need not be accessible on this machine.
      filesystem::remove_all(location / kStagingDirectory, error);
    }
  }
  filesystem::remove_all(get_copy().get_path());
}

Result<std::vector<std::string>> RejoinFiles::map_tablespaces(
    const TablespaceLayout& layout) const {
  const std::map<std::string, path> linked = list_tablespaces(directory_.get_path());
  std::vector<std::string> options;
  for (const auto& [oid, source] : layout.locations) {
    const path location = linked.contains(oid) ? linked.at(oid) : source;
    const path data_path = location / layout.version_directory;
    if (!has_location(linked, location) && !list_entries(data_path).empty()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "tablespace {} needs {}, which holds data that {} does not link; remove "
                        "that directory if no other server uses it",
                        oid, data_path.string(), directory_.get_path().string());
    }
    options.push_back(fmt::format("--tablespace-mapping={}={}", escape_mapping(source),
                                  escape_mapping(location / kStagingDirectory)));
  }
  return options;
}

Status RejoinFiles::copy_data(const TablespaceLayout& layout, const ProcessMonitor& monitor) const {
  const path& source = directory_.get_path();
  const path target = get_copy().get_path();
  filesystem::create_directory(target, source);
  for (const std::string_view name : kServerFiles) {
    if (directory_.has_file(name)) filesystem::copy_file(source / name, target / name);
  }
  for (const std::string_view name : kServerDirectories) {
    RETURN_IF_ERROR(copy_directory(source / name, target / name, monitor));
  }
  RETURN_IF_ERROR(copy_directory(source / kTablespaceLinks, target / kTablespaceLinks, monitor));
  for (const auto& [oid, location] : list_tablespaces(source)) {
    const path staging_path = location / kStagingDirectory;
    filesystem::remove(target / kTablespaceLinks / oid);
    filesystem::create_directory_symlink(staging_path, target / kTablespaceLinks / oid);
    create_private_directory(staging_path);
    RETURN_IF_ERROR(copy_directory(location / layout.version_directory,
                                   staging_path / layout.version_directory, monitor));
  }
  return {};
}

Status RejoinFiles::install_copy(const TablespaceLayout& layout) const {
  const path source = get_copy().get_path();
  const path& target = directory_.get_path();
  create_private_directory(target);
  install_local_files();
  for (const std::string_view name : kServerFiles) {
    filesystem::remove(target / name);
    if (name != "standby.signal" && filesystem::exists(source / name)) {
      move_entry(source / name, target / name);
    }
  }
  install_tablespaces(layout);
  for (const std::string_view name : kServerDirectories)
    replace_entries(source / name, target / name);
  // No server starts before this file exists.
  RETURN_IF_ERROR(directory_.sync_files());
  ASSIGN_OR_RETURN(const std::string content, read_file(source / kControlFile));
  RETURN_IF_ERROR(write_file(work_directory_ / kMarkedControlFile, content));
  move_entry(source / kControlFile, target / kControlFile);
  RETURN_IF_ERROR(sync_path(target / kControlFile));
  return sync_path((target / kControlFile).parent_path());
}

void RejoinFiles::install_local_files() const {
  const path source = get_copy().get_path();
  const path& target = directory_.get_path();
  if (directory_.has_file(kAutoConfigurationFile)) return;
  filesystem::permissions(target, filesystem::status(source).permissions());
  std::vector<path> entries = list_local_files(source);
  // That file comes last, because it shows a repeated call that the others are complete.
  std::ranges::partition(
      entries, [](const path& entry) { return entry.filename() != kAutoConfigurationFile; });
  for (const path& entry : entries) {
    if (!directory_.has_file(entry.filename())) move_entry(entry, target / entry.filename());
  }
}

// A link exists for as long as its location has data, so that a repeated call may replace that.
void RejoinFiles::install_tablespaces(const TablespaceLayout& layout) const {
  const path source = get_copy().get_path();
  const path link_directory = directory_.get_path() / kTablespaceLinks;
  remove_tablespaces(layout);
  const std::map<std::string, path> staged = list_tablespaces(source);
  for (const auto& [oid, location] : list_tablespaces(directory_.get_path())) {
    if (!has_location(staged, location / kStagingDirectory)) {
      filesystem::remove_all(location / kStagingDirectory);
    }
  }
  create_private_directory(link_directory);
  for (const path& entry : list_entries(link_directory)) {
    const bool is_kept = staged.contains(entry.filename()) && filesystem::is_symlink(entry) &&
                         has_location(staged, entry / kStagingDirectory);
    if (!is_kept) filesystem::remove_all(entry);
  }
  for (const path& entry : list_entries(source / kTablespaceLinks)) {
    const path link = link_directory / entry.filename();
    const auto tablespace = staged.find(entry.filename());
    if (tablespace == staged.end() || tablespace->second.filename() != kStagingDirectory) {
      move_entry(entry, link);
      continue;
    }
    const path location = tablespace->second.parent_path();
    if (!filesystem::is_symlink(link)) filesystem::create_directory_symlink(location, link);
    filesystem::rename(tablespace->second / layout.version_directory,
                       location / layout.version_directory);
    filesystem::remove_all(tablespace->second);
  }
}

}  // namespace walwitness::postgres

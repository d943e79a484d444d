#pragma once

#include <map>

#include "postgres_control/rejoin/data_directory.h"

namespace walwitness::postgres {

/// The tablespaces of the primary, from which a node's data is copied.
struct TablespaceLayout {
  /// The directory that one cluster owns in each location, such as "PG_15_202209061".
  std::string version_directory;
  /// By OID.
  std::map<std::string, std::filesystem::path> locations;
};

/// The file operations of a rejoin, on a data directory and on the work directory beside it. They
/// change only what PostgreSQL itself stores there, and in the directories that it links. Every
/// other entry is a local file, such as a configuration file, a key or a log. Each method can be
/// interrupted at any point, and throws filesystem_error.
class RejoinFiles {
 public:
  explicit RejoinFiles(const DataDirectory& directory);

  const std::filesystem::path& get_work_directory() const { return work_directory_; }
  /// Returns the staged copy, which replaces the data once it is complete.
  DataDirectory get_copy() const { return directory_.make_copy(work_directory_ / "backup"); }

  /// Returns true if a rejoin has begun to change the data, and has not finished.
  bool is_incomplete() const;
  /// Returns true if the incomplete data is still that of `system_id` which a rejoin has checked.
  /// Otherwise somebody can have put other data into the directory.
  bool is_checked(SystemId system_id) const;
  Status mark_incomplete(SystemId system_id) const;
  /// Like mark_incomplete, and also keeps any server from starting on the data.
  Status invalidate_data(SystemId system_id) const;
  /// Ends the incomplete state, and removes the work directory.
  Status finish_rejoin() const;

  /// Returns the directories outside the data directory that it links, by their relative path.
  std::map<std::string, std::filesystem::path> list_links() const;
  /// Fails if a linked tablespace directory is gone.
  Status check_tablespaces(const TablespaceLayout& layout) const;
  /// Requires invalidate_data.
  void remove_tablespaces(const TablespaceLayout& layout) const;

  /// Keeps the local files in the work directory. Fails if they cannot all be removed and restored.
  Status save_local_files() const;
  /// Requires save_local_files and mark_incomplete.
  void remove_local_files() const;
  /// Replaces the local files by the saved ones, if there are any.
  Status restore_local_files() const;

  /// Removes the staged copy with its tablespaces.
  void remove_copy(const TablespaceLayout& layout) const;
  /// Returns pg_basebackup's --tablespace-mapping options for the staged copy. Fails if a location
  /// holds data that the node does not link.
  Result<std::vector<std::string>> map_tablespaces(const TablespaceLayout& layout) const;
  /// Makes the staged copy from the node's own data.
  Status copy_data(const TablespaceLayout& layout, const ProcessMonitor& monitor) const;
  /// Moves the staged copy into the data directory, whose links and mount points stay. The copy's
  /// local files are taken only if the node has no configuration. Requires invalidate_data.
  Status install_copy(const TablespaceLayout& layout) const;

 private:
  void install_tablespaces(const TablespaceLayout& layout) const;
  void install_local_files() const;

  const DataDirectory& directory_;
  const std::filesystem::path work_directory_;
};

}  // namespace walwitness::postgres

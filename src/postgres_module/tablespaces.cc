#include "postgres_module/tablespaces.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <initializer_list>

#include "postgres_module/settings.h"
#include "postgres_module/shared_caches.h"

namespace walwitness::postgres_module {
namespace {

constexpr char kLinkDirectory[] = "pg_tblspc";
constexpr char kRecordPrefix[] = "pg_replslot/walwitness.tablespace_";
constexpr char kInvalidMarker[] = "invalid";
/// The lowest result of pg_check_dir for a directory with entries.
constexpr int kDirectoryHasEntries = 2;

struct Path {
  char text[MAXPGPATH];
};

/// Returns the path of `entry` in the tablespace's directory for this server version.
Path make_tablespace_path(Oid tablespace, const char* entry = "") {
  Path path;
  snprintf(path.text, sizeof(path.text), "%s/%u/%s/%s", kLinkDirectory, tablespace,
           TABLESPACE_VERSION_DIRECTORY, entry);
  return path;
}

Path make_link_path(Oid tablespace) {
  Path path;
  snprintf(path.text, sizeof(path.text), "%s/%u", kLinkDirectory, tablespace);
  return path;
}

Path make_record_path(Oid tablespace) {
  Path path;
  snprintf(path.text, sizeof(path.text), "%s%u", kRecordPrefix, tablespace);
  return path;
}

bool is_missing(const Path& path) {
  struct stat status;
  return stat(path.text, &status) != 0 && errno == ENOENT;
}

void write_invalid_record(const Path& record) {
  Path temporary;
  snprintf(temporary.text, sizeof(temporary.text), "%s.%d", record.text, MyProcPid);
  const int file = OpenTransientFile(temporary.text, O_WRONLY | O_CREAT | O_TRUNC);
  constexpr ssize_t kBytes = sizeof(kInvalidMarker) - 1;
  if (file < 0 || write(file, kInvalidMarker, kBytes) != kBytes || CloseTransientFile(file) != 0) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not write \"%s\": %m", temporary.text));
  }
  durable_rename(temporary.text, record.text, ERROR);
}

/// Returns whether the tablespace has files without its marker, and invalidates its record if so.
bool invalidate_if_unmarked(Oid tablespace) {
  const Path record = make_record_path(tablespace);
  const int file = OpenTransientFile(record.text, O_RDONLY);
  if (file < 0 && errno == ENOENT) return false;
  char marker[NAMEDATALEN] = {};
  if (file < 0 || read(file, marker, sizeof(marker) - 1) < 0 || CloseTransientFile(file) != 0) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not read \"%s\": %m", record.text));
  }
  if (!is_missing(make_tablespace_path(tablespace, marker)) ||
      pg_check_dir(make_tablespace_path(tablespace).text) < kDirectoryHasEntries) {
    return false;
  }
  if (strcmp(marker, kInvalidMarker) != 0) write_invalid_record(record);
  return true;
}

/// Returns the OIDs of the linked tablespaces for which `invalidate_if_unmarked` holds.
List* invalidate_unmarked_tablespaces() {
  List* tablespaces = NIL;
  DIR* links = AllocateDir(kLinkDirectory);
  while (const dirent* link = ReadDir(links, kLinkDirectory)) {
    const Oid tablespace = atooid(link->d_name);
    if (OidIsValid(tablespace) && invalidate_if_unmarked(tablespace)) {
      tablespaces = lappend_oid(tablespaces, tablespace);
    }
  }
  FreeDir(links);
  return tablespaces;
}

/// Returns InvalidOid once a call has found no incomplete tablespace.
Oid find_incomplete_tablespace() {
  pg_atomic_uint32* is_complete = &get_shared_caches().has_complete_tablespaces;
  if (pg_atomic_read_u32(is_complete) != 0 || RecoveryInProgress()) return InvalidOid;
  // No controller renews the markers of a detached server, so a later attach must not judge them.
  const List* tablespaces = settings.enforce == kOn ? invalidate_unmarked_tablespaces() : NIL;
  for (int index = 0; index < list_length(tablespaces); ++index) {
    // A standby keeps the link of a dropped tablespace that has an orphaned file.
    const Oid tablespace = list_nth_oid(tablespaces, index);
    if (SearchSysCacheExists1(TABLESPACEOID, ObjectIdGetDatum(tablespace))) return tablespace;
  }
  pg_atomic_write_u32(is_complete, 1);
  return InvalidOid;
}

void require_directory(Oid tablespace) {
  if (tablespace < FirstNormalObjectId) return;
  const Path directory = make_tablespace_path(tablespace);
  if (!is_missing(directory)) return;
  // A tablespace that a later record drops can have lost its link already.
  struct stat status;
  if (lstat(make_link_path(tablespace).text, &status) != 0 || !S_ISLNK(status.st_mode)) return;
  ereport(FATAL, errcode(ERRCODE_UNDEFINED_FILE),
          errmsg("cannot replay a change of tablespace %u, because \"%s\" does not exist",
                 tablespace, directory.text),
          errhint("Mount the tablespace's volume, and start the server again. To continue without "
                  "its data, create that directory and delete %s%u.",
                  kRecordPrefix, tablespace));
}

/// Returns a tablespace with a higher OID than `tablespace` whose link resolves to `location`, or
/// InvalidOid. Its link precedes its creation in a repeated replay and in a base backup.
Oid find_successor(Oid tablespace, const char* location) {
  struct stat expected;
  if (stat(location, &expected) != 0) return InvalidOid;
  Oid successor = InvalidOid;
  DIR* links = AllocateDir(kLinkDirectory);
  while (const dirent* link = ReadDir(links, kLinkDirectory)) {
    const Oid candidate = atooid(link->d_name);
    struct stat status;
    if (candidate > tablespace && stat(make_link_path(candidate).text, &status) == 0 &&
        status.st_dev == expected.st_dev && status.st_ino == expected.st_ino) {
      successor = candidate;
    }
  }
  FreeDir(links);
  return successor;
}

/// True if this process has started its replay before the end of a base backup.
bool has_started_in_backup = false;

bool is_recovering_backup() {
  bool has_valid_checksum = false;
  ControlFileData* control_file = get_controlfile(DataDir, &has_valid_checksum);
  const bool is_recovering = !XLogRecPtrIsInvalid(control_file->backupStartPoint);
  pfree(control_file);
  return is_recovering;
}

/// The redo routine creates the directory, for this tablespace and for its successor.
void check_tablespace_creation(const xl_tblspc_create_rec& creation) {
  for (const Oid tablespace : {creation.ts_id, find_successor(creation.ts_id, creation.ts_path)}) {
    // A base backup has the link of a tablespace that was created while it ran, but no directory.
    if (has_started_in_backup && is_missing(make_record_path(tablespace))) continue;
    require_directory(tablespace);
  }
}

/// Removes the link of a dropped tablespace that has a successor. The redo routine would follow it,
/// and remove the successor's marker and its directory.
void unlink_if_location_is_reused(Oid tablespace) {
  const Path link = make_link_path(tablespace);
  if (!OidIsValid(find_successor(tablespace, link.text)) || unlink(link.text) == 0) return;
  ereport(FATAL, errcode_for_file_access(), errmsg("could not remove \"%s\": %m", link.text));
}

template <typename Data>
Oid get_tablespace(const Data& data) {
#if PG_VERSION_NUM >= 160000
  return data.rlocator.spcOid;
#else
  return data.rnode.spcNode;
#endif
}

template <typename Data>
const Data& get_record_data(const XLogReaderState* record) {
  return *reinterpret_cast<const Data*>(XLogRecGetData(record));
}

/// Covers each redo routine that can create or remove a tablespace's directory.
void prepare_redo(const XLogReaderState* record) {
  for (int index = 0; index <= XLogRecMaxBlockId(record); ++index) {
    const DecodedBkpBlock& block = *XLogRecGetBlock(record, index);
    if (block.in_use) require_directory(get_tablespace(block));
  }
  const RmgrId manager = XLogRecGetRmid(record);
  const uint8 type = XLogRecGetInfo(record) & ~XLR_INFO_MASK;
  if (manager == RM_SMGR_ID && type == XLOG_SMGR_CREATE) {
    require_directory(get_tablespace(get_record_data<xl_smgr_create>(record)));
  } else if (manager == RM_SMGR_ID && type == XLOG_SMGR_TRUNCATE) {
    require_directory(get_tablespace(get_record_data<xl_smgr_truncate>(record)));
  } else if (manager == RM_DBASE_ID && type == XLOG_DBASE_CREATE_FILE_COPY) {
    const auto& data = get_record_data<xl_dbase_create_file_copy_rec>(record);
    require_directory(data.src_tablespace_id);
    require_directory(data.tablespace_id);
  } else if (manager == RM_DBASE_ID && type == XLOG_DBASE_CREATE_WAL_LOG) {
    require_directory(get_record_data<xl_dbase_create_wal_log_rec>(record).tablespace_id);
  } else if (manager == RM_TBLSPC_ID && type == XLOG_TBLSPC_CREATE) {
    check_tablespace_creation(get_record_data<xl_tblspc_create_rec>(record));
  } else if (manager == RM_TBLSPC_ID && type == XLOG_TBLSPC_DROP) {
    unlink_if_location_is_reused(get_record_data<xl_tblspc_drop_rec>(record).ts_id);
  } else if (manager == RM_RELMAP_ID) {
    require_directory(get_record_data<xl_relmap_update>(record).tsid);
  }
}

decltype(RmgrData::rm_redo) next_redo[RM_N_BUILTIN_IDS];

void redo_record(XLogReaderState* record) {
  if (settings.enforce == kOn) {
    static bool is_first_record = true;
    if (is_first_record) {
      // An earlier replay can have left a directory under the mount point.
      list_free(invalidate_unmarked_tablespaces());
      has_started_in_backup = is_recovering_backup();
      is_first_record = false;
    }
    prepare_redo(record);
  }
  next_redo[XLogRecGetRmid(record)](record);
}

}  // namespace

void install_redo_hooks() {
  for (int manager = 0; manager < RM_N_BUILTIN_IDS; ++manager) {
    next_redo[manager] = RmgrTable[manager].rm_redo;
    RmgrTable[manager].rm_redo = redo_record;
  }
}

void check_tablespaces() {
  find_incomplete_tablespace();
}

void require_complete_tablespaces() {
  const Oid tablespace = find_incomplete_tablespace();
  if (!OidIsValid(tablespace)) return;
  // With this code, the witness's DiskProbe reports the primary as stalled.
  ereport(
      ERROR, errcode(ERRCODE_IO_ERROR),
      errmsg("pg_tblspc/%u lacks data, because the server has run without its volume", tablespace),
      errhint(
          "Check the stream with \"walwitness status\". If the volume was never missing, delete "
          "%s%u.",
          kRecordPrefix, tablespace));
}

}  // namespace walwitness::postgres_module

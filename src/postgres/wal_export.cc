#include "postgres/wal_export.h"

#include "base/check.h"

namespace walwitness::postgres {
namespace {

constexpr size_t kReadBytes = 4 * kMiB;

/// The file gets its name only when it is complete.
Status write_named_file(FileSystem& file_system, const std::string& path,
                        const std::function<Status(File&)>& write_content) {
  const std::string partial_path = path + ".partial";
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(partial_path, {.create = true}));
  const Status status = write_content(*file);
  RETURN_IF_ERROR(file->sync());
  RETURN_IF_ERROR(status);
  return file_system.rename_file(partial_path, path);
}

Status copy_log(File& file, Lsn begin_lsn, Lsn end_lsn, const BlockingLogRead& read_log) {
  for (Lsn lsn = begin_lsn; lsn < end_lsn;) {
    ASSIGN_OR_RETURN(const Bytes data, read_log(lsn, std::min(kReadBytes, end_lsn - lsn)));
    RETURN_IF_ERROR(file.write(lsn - begin_lsn, data.view()));
    lsn += data.size();
  }
  return {};
}

}  // namespace

Status write_log_file(FileSystem& file_system, const std::string& path, uint64_t file_bytes,
                      Lsn begin_lsn, Lsn end_lsn, const BlockingLogRead& read_log) {
  return write_named_file(file_system, path, [&](File& file) -> Status {
    RETURN_IF_ERROR(file.allocate(file_bytes));
    return copy_log(file, begin_lsn, end_lsn, read_log);
  });
}

Result<Lsn> write_wal_files(FileSystem& file_system, const std::string& directory,
                            const ClusterMetadata& metadata, Lsn begin_lsn, Lsn end_lsn,
                            const BlockingLogRead& read_log) {
  const uint64_t segment_bytes = metadata.segment_bytes;
  const Lsn first_lsn = get_segment_start(begin_lsn + (segment_bytes - 1), segment_bytes);
  if (first_lsn >= end_lsn) {
    return make_error(ErrorCode::kLogNotRetained, "the log in [{}, {}) has no start of a segment",
                      format_lsn(begin_lsn), format_lsn(end_lsn));
  }
  const auto get_timeline_before = [&](Lsn lsn) {
    return get_timeline_at(metadata, Lsn{lsn.value - 1}).timeline;
  };
  const TimelineId first_timeline = std::max(2U, get_timeline_at(metadata, first_lsn).timeline);
  const TimelineId stored_timeline =
      metadata.history_files.empty() ? first_timeline : metadata.history_files.begin()->first;
  for (TimelineId id = std::min(first_timeline, stored_timeline);
       id <= get_timeline_before(end_lsn); ++id) {
    RETURN_IF_ERROR(write_named_file(
        file_system, directory + "/" + get_history_file_name(id),
        [&](File& file) { return file.write(0, get_history_file(metadata, id)); }));
  }
  for (Lsn lsn = first_lsn; lsn < end_lsn; lsn += segment_bytes) {
    const Lsn data_end_lsn = std::min(lsn + segment_bytes, end_lsn);
    const std::string name =
        get_segment_file_name(get_timeline_before(data_end_lsn), lsn, segment_bytes);
    RETURN_IF_ERROR(write_log_file(file_system, fmt::format("{}/{}", directory, name),
                                   segment_bytes, lsn, data_end_lsn, read_log));
  }
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return first_lsn;
}

}  // namespace walwitness::postgres

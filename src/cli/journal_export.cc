#include "cli/journal_export.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/units.h"
#include "cli/offline_object_reader.h"
#include "postgres/wal_export.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

constexpr int kExportVersion = 1;
constexpr size_t kReadBytes = 4 * kMiB;

std::vector<OfflineStream> filter_by_name(std::vector<OfflineStream> streams,
                                          const std::string& name) {
  std::erase_if(streams, [&](const OfflineStream& stream) {
    return stream.get_metadata().configuration.stream != name;
  });
  return streams;
}

/// Returns true if `stream` is only what a former witness still has of the log before `orphan`.
bool is_prefix_of(const OfflineStream& stream, const OfflineStream& orphan) {
  const bool is_contained = stream.get_start_lsn() == stream.get_end_lsn() ||
                            stream.get_start_lsn() >= orphan.get_start_lsn();
  return !stream.is_listed_witness() && is_contained &&
         stream.get_end_lsn() <= orphan.get_fork_lsn();
}

Status write_log_file(FileSystem& file_system, const OfflineStream& stream, Lsn start_lsn,
                      const std::string& directory) {
  const std::string path = directory + "/log.bin";
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, {.create = true}));
  for (Lsn lsn = start_lsn; lsn < stream.get_end_lsn();) {
    const Result<Bytes> data = stream.read(lsn, kReadBytes);
    if (!data) {
      RETURN_IF_ERROR(file->sync());
      return make_error(data.error().code,
                        "{}; {} holds only [{}, {}). 'journal verify' lists the unreadable ranges, "
                        "and --start-lsn skips them",
                        data.error().message, path, start_lsn, lsn);
    }
    RETURN_IF_ERROR(file->write(lsn - start_lsn, data->view()));
    lsn += data->size();
  }
  return file->sync();
}

/// Returns the position of the first exported byte.
Result<Lsn> write_log(FileSystem& file_system, const OfflineStream& stream, Lsn start_lsn,
                      const std::string& directory) {
  if (stream.get_metadata().configuration.database == DatabaseKind::kNative) {
    RETURN_IF_ERROR(write_log_file(file_system, stream, start_lsn, directory));
    return start_lsn;
  }
  ASSIGN_OR_RETURN(const postgres::ClusterMetadata metadata,
                   postgres::decode_metadata(stream.get_metadata().adapter_metadata));
  return postgres::write_wal_files(file_system, directory, metadata, start_lsn,
                                   stream.get_end_lsn(),
                                   std::bind_front(&OfflineStream::read, &stream));
}

std::vector<std::string> list_names(const std::vector<Member>& members) {
  std::vector<std::string> names;
  names.reserve(members.size());
  for (const Member& member : members) names.push_back(member.name);
  return names;
}

/// A recovery from the archive would end at the missing log, and report no error.
Status check_archive_continuity(const OfflineStream& stream, Lsn start_lsn) {
  const ArchiveState& archive = stream.get_archive();
  if (!archive.archived_lsn || start_lsn <= *archive.archived_lsn ||
      archive.has_archived_range(*archive.archived_lsn, start_lsn)) {
    return {};
  }
  const DatabaseKind database = stream.get_metadata().configuration.database;
  return make_error(ErrorCode::kLogNotRetained,
                    "the log in [{}, {}) is neither in the export nor known to be archived, and a "
                    "recovery would end there; add it from the exports of the other log hosts",
                    format_position(database, *archive.archived_lsn),
                    format_position(database, start_lsn));
}

Status write_manifest(FileSystem& file_system, const OfflineStream& stream, Lsn start_lsn,
                      bool is_end_uncertain, const std::string& directory) {
  const Configuration& configuration = stream.get_metadata().configuration;
  nlohmann::ordered_json manifest = {
      {"version", kExportVersion},
      {"stream", configuration.stream},
      {"system_id", configuration.system_id.value},
      {"term", configuration.term.value},
      {"revision", configuration.revision},
      {"witnesses", list_names(list_witnesses(configuration))},
      {"previous_witnesses", list_names(configuration.previous_witnesses)},
      {"start_lsn", start_lsn.value},
      {"commit_lsn", stream.get_commit_lsn().value},
      {"end_lsn", stream.get_end_lsn().value},
      {"is_end_uncertain", is_end_uncertain}};
  if (const std::optional<Lsn> fork_lsn = stream.get_fork_lsn())
    manifest["fork_lsn"] = fork_lsn->value;
  for (const auto& [term, timeline_lsn] : configuration.history) {
    manifest["history"].push_back({{"term", term.value}, {"start_lsn", timeline_lsn.value}});
  }
  ASSIGN_OR_RETURN(const auto file,
                   file_system.open_file(directory + "/manifest.json", {.create = true}));
  RETURN_IF_ERROR(file->write(0, manifest.dump(2) + "\n"));
  RETURN_IF_ERROR(file->sync());
  return file_system.sync_directory(directory);
}

Status export_files(FileSystem& file_system, const OfflineStream& stream,
                    const ExportRequest& request) {
  const auto format_lsn =
      std::bind_front(format_position, stream.get_metadata().configuration.database);
  Lsn start_lsn = request.start_lsn.value_or(stream.get_start_lsn());
  if (start_lsn < stream.get_start_lsn() || start_lsn > stream.get_end_lsn()) {
    return make_error(ErrorCode::kLogNotRetained, "--start-lsn {} is outside the log [{}, {}]",
                      format_lsn(start_lsn), format_lsn(stream.get_start_lsn()),
                      format_lsn(stream.get_end_lsn()));
  }
  const std::string& directory = request.output_directory;
  RETURN_IF_ERROR(create_empty_directory(file_system, directory));
  ASSIGN_OR_RETURN(start_lsn, write_log(file_system, stream, start_lsn, directory));
  const std::string uncertainty = stream.describe_uncertain_end();
  RETURN_IF_ERROR(write_manifest(file_system, stream, start_lsn, !uncertainty.empty(), directory));
  const Configuration& configuration = stream.get_metadata().configuration;
  fmt::print("exported [{}, {}) of stream {}, {}, to {}\n", format_lsn(start_lsn),
             format_lsn(stream.get_end_lsn()), request.stream,
             format_size(stream.get_end_lsn() - start_lsn), directory);
  if (const std::optional<Lsn> fork_lsn = stream.get_fork_lsn()) {
    fmt::print(
        "this is orphaned log: an override has dropped it from the history, from lsn={} on\n",
        format_lsn(*fork_lsn));
  }
  const std::string names =
      fmt::format("{}", fmt::join(list_names(list_witnesses(configuration)), ", "));
  fmt::print(
      "the last configuration that this host knew has term={}, revision={} and witnesses={}\n",
      configuration.term, configuration.revision, names);
  if (!configuration.mirrors.empty()) {
    fmt::print("a commit may be on one witness only; export each, and use the highest end_lsn\n");
  }
  if (!configuration.previous_witnesses.empty()) {
    fmt::print("older log may be only on the previous log hosts {}; export those too\n",
               fmt::join(list_names(configuration.previous_witnesses), ", "));
  }
  Status continuity = request.start_lsn ? Status() : check_archive_continuity(stream, start_lsn);
  if (uncertainty.empty()) return continuity;
  if (!continuity) fmt::print("{}\n", continuity.error().message);
  return make_error(ErrorCode::kCorruption,
                    "{}, so the export may lack acknowledged commits after end_lsn={}; 'journal "
                    "verify' lists any damage",
                    uncertainty, format_lsn(stream.get_end_lsn()));
}

/// An object can begin inside a record, and the objects before the result may have been deleted.
Lsn choose_offloaded_start(const OfflineStream& stream) {
  const StreamMetadata& metadata = stream.get_metadata();
  const std::optional<Lsn> fork_lsn = stream.get_fork_lsn();
  if (!fork_lsn) return metadata.offload_floor_lsn;
  if (metadata.configuration.database == DatabaseKind::kNative) return *fork_lsn;
  return Lsn{fork_lsn->value - fork_lsn->value % kObjectGridBytes};
}

Status export_log(SystemLoop& loop, const OfflineStream& local_log, const ExportRequest& request) {
  const Lsn min_lsn = request.start_lsn.value_or(choose_offloaded_start(local_log));
  const StreamMetadata& metadata = local_log.get_metadata();
  std::unique_ptr<OfflineObjectReader> reader;
  OfflineStream whole_log = local_log;
  whole_log.add_offloaded_log(
      min_lsn, [&](const OffloadedRun& run, Lsn lsn) { return reader->read_log(run, lsn); });
  if (request.store && !metadata.offload.runs.empty()) {
    ASSIGN_OR_RETURN(reader, OfflineObjectReader::open(loop, *request.store, metadata));
    return export_files(loop.get_file_system(), whole_log, request);
  }
  Status status = export_files(loop.get_file_system(), local_log, request);
  const Lsn start_lsn = request.start_lsn.value_or(whole_log.get_start_lsn());
  if (start_lsn < whole_log.get_start_lsn() || start_lsn >= local_log.get_start_lsn())
    return status;
  if (!status) fmt::print("{}\n", status.error().message);
  return make_error(ErrorCode::kLogNotRetained,
                    "the log in [{}, {}) is in an object store; repeat the export with "
                    "--object-store, or skip that log with --start-lsn",
                    format_position(metadata.configuration.database, start_lsn),
                    format_position(metadata.configuration.database, local_log.get_start_lsn()));
}

}  // namespace

Status create_empty_directory(FileSystem& file_system, const std::string& path) {
  RETURN_IF_ERROR(file_system.create_directories(path));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(path));
  if (names.empty()) return {};
  return make_error(ErrorCode::kAlreadyExists, "the output directory {} is not empty", path);
}

Status export_stream(SystemLoop& loop, OfflineJournal& journal, const ExportRequest& request) {
  ASSIGN_OR_RETURN(std::vector<OfflineStream> copies, list_offline_streams(journal));
  copies = filter_by_name(std::move(copies), request.stream);
  std::vector<OfflineStream> orphans =
      filter_by_name(list_offline_orphans(journal), request.stream);
  if (const std::optional<size_t> number = request.orphan_number) {
    if (*number > 0 && *number <= orphans.size()) {
      return export_log(loop, orphans[*number - 1], request);
    }
    return make_error(ErrorCode::kNotFound,
                      "--orphan {} does not exist; stream '{}' has {} ranges of orphaned log",
                      *number, request.stream, orphans.size());
  }
  if (!orphans.empty() && (copies.empty() || is_prefix_of(copies.front(), orphans.back()))) {
    copies = {orphans.back()};
    orphans.pop_back();
  }
  if (copies.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "the journal has no log of stream '{}'; 'journal list' shows its streams",
                      request.stream);
  }
  RETURN_IF_ERROR(create_empty_directory(loop.get_file_system(), request.output_directory));
  Status status = export_log(loop, copies.front(), request);
  for (size_t index = 0; index < orphans.size() && !request.start_lsn; ++index) {
    const std::string directory = fmt::format("{}/orphan-{}", request.output_directory, index + 1);
    const Status exported =
        export_log(loop, orphans[index], {request.stream, directory, {}, {}, request.store});
    if (exported) continue;
    if (!status) fmt::print("{}\n", status.error().message);
    status = make_error(exported.error().code, "{}: {}", directory, exported.error().message);
  }
  return status;
}

}  // namespace walwitness

#include "cli/object_store_export.h"

#include <bit>

#include "base/check.h"
#include "base/codec.h"
#include "base/units.h"
#include "cli/blocking_request.h"
#include "cli/journal_export.h"
#include "cli/offline_object_reader.h"
#include "object_store/store_marker.h"
#include "postgres/wal_export.h"
#include "postgres/wal_format.h"
#include "witness/offload/object_listing.h"
#include "witness/offload/run_list.h"

namespace walwitness {
namespace {

using postgres::BlockingLogRead;
using postgres::PageHeader;
using postgres::SegmentHeader;

constexpr uint64_t kMinSegmentBytes = kMiB;
constexpr uint64_t kMaxSegmentBytes = kGiB;

/// Returns metadata that has only the stream's name, its system_id and the term's runs.
Result<StreamMetadata> find_term_objects(SystemLoop& loop, ObjectStore& store,
                                         const TermExportRequest& request) {
  RETURN_IF_ERROR(validate_name("stream", request.stream));
  ASSIGN_OR_RETURN(const Bytes text, run_request<Bytes>(loop, [&](const auto& on_done) {
                     store.get_object(loop, kStoreMarkerKey, on_done);
                   }));
  ASSIGN_OR_RETURN(const StoreMarker marker, decode_store_marker(text.view()));
  const Lifetime lifetime;
  const std::string prefix = format_stream_prefix(marker.cluster_id, request.stream);
  ASSIGN_OR_RETURN(const auto objects,
                   run_request<std::vector<ObjectId>>(loop, [&](const auto& on_done) {
                     list_log_objects(store, loop, prefix, lifetime, on_done);
                   }));
  StreamMetadata metadata{.configuration = {.stream = request.stream}};
  OffloadedRuns runs;
  for (const ObjectId& id : objects) {
    if (id.term != Term{request.term}) continue;
    metadata.configuration.system_id = id.system_id;
    runs.push_back(make_run_of(id));
  }
  if (runs.empty()) {
    return make_error(ErrorCode::kNotFound, "{} has no object of term {} of stream {}",
                      store.get_url(), request.term, request.stream);
  }
  metadata.offload = {marker.store_id, merge_runs({}, runs, kObjectGridBytes)};
  return metadata;
}

template <typename Header>
Result<Header> read_header(const BlockingLogRead& read_log, Lsn lsn) {
  std::string bytes;
  while (bytes.size() < sizeof(Header)) {
    ASSIGN_OR_RETURN(const Bytes data, read_log(lsn + bytes.size(), sizeof(Header) - bytes.size()));
    bytes += data.view();
  }
  return load_unaligned<Header>(bytes.data());
}

/// Returns nullopt unless `range` has the start of a WAL segment of `system_id`.
Result<std::optional<SegmentHeader>> find_segment_header(const BlockingLogRead& read_log,
                                                         ObjectRange range, SystemId system_id) {
  for (uint64_t size = kMinSegmentBytes; size <= kMaxSegmentBytes; size *= 2) {
    const Lsn lsn = postgres::get_segment_start(range.begin_lsn + (size - 1), size);
    if (lsn + sizeof(PageHeader) + sizeof(SegmentHeader) > range.end_lsn) break;
    ASSIGN_OR_RETURN(const auto page, read_header<PageHeader>(read_log, lsn));
    ASSIGN_OR_RETURN(const auto segment, read_header<SegmentHeader>(read_log, lsn + sizeof page));
    if (page.page_lsn == lsn && segment.system_id == system_id && segment.segment_bytes == size &&
        std::has_single_bit(segment.page_bytes)) {
      return std::optional(segment);
    }
  }
  return std::optional<SegmentHeader>();
}

/// A term's log is on one timeline, so the segments from `range` need no history.
Status write_segments(FileSystem& file_system, const std::string& directory, ObjectRange range,
                      uint64_t segment_bytes, const BlockingLogRead& read_log) {
  for (Lsn lsn = range.begin_lsn; lsn + sizeof(PageHeader) <= range.end_lsn; lsn += segment_bytes) {
    ASSIGN_OR_RETURN(const auto page, read_header<PageHeader>(read_log, lsn));
    const std::string name = postgres::get_segment_file_name(page.timeline, lsn, segment_bytes);
    RETURN_IF_ERROR(
        postgres::write_log_file(file_system, fmt::format("{}/{}", directory, name), segment_bytes,
                                 lsn, std::min(lsn + segment_bytes, range.end_lsn), read_log));
  }
  return {};
}

}  // namespace

Status export_term(SystemLoop& loop, ObjectStore& store, const TermExportRequest& request) {
  ASSIGN_OR_RETURN(const StreamMetadata metadata, find_term_objects(loop, store, request));
  const OffloadedRuns& runs = metadata.offload.runs;
  const Lsn start_lsn = request.start_lsn.value_or(runs.front().begin_lsn);
  const OffloadedRun* first_run = find_offloaded_run(runs, start_lsn);
  if (!first_run) {
    return make_error(ErrorCode::kLogNotRetained,
                      "no object has --start-lsn {}; those of term {} lie between {} and {}",
                      start_lsn, request.term, runs.front().begin_lsn, runs.back().end_lsn);
  }
  ASSIGN_OR_RETURN(const auto reader, OfflineObjectReader::open(loop, store, metadata));
  const BlockingLogRead read_log = [&](Lsn lsn, size_t max_bytes) -> Result<Bytes> {
    const OffloadedRun& run = *find_offloaded_run(runs, lsn);
    ASSIGN_OR_RETURN(const Bytes data, reader->read_log(run, lsn));
    return data.slice(0, std::min(max_bytes, run.end_lsn - lsn));
  };
  const Lsn end_lsn = skip_offloaded_log(runs, start_lsn);
  // A lost object before start_lsn must not fail the export that skips it.
  const Lsn object_lsn =
      get_object_range({first_run->begin_lsn, first_run->end_lsn}, start_lsn).begin_lsn;
  ASSIGN_OR_RETURN(
      const std::optional<SegmentHeader> header,
      find_segment_header(read_log, {object_lsn, end_lsn}, metadata.configuration.system_id));
  FileSystem& file_system = loop.get_file_system();
  const std::string& directory = request.output_directory;
  RETURN_IF_ERROR(create_empty_directory(file_system, directory));

  Lsn segment_lsn = end_lsn;
  if (header) {
    segment_lsn = postgres::get_segment_start(start_lsn, header->segment_bytes);
    if (segment_lsn < first_run->begin_lsn) segment_lsn += header->segment_bytes;
  }
  if (const Lsn raw_end_lsn = std::min(segment_lsn, end_lsn); start_lsn < raw_end_lsn) {
    RETURN_IF_ERROR(postgres::write_log_file(file_system, directory + "/log.bin",
                                             raw_end_lsn - start_lsn, start_lsn, raw_end_lsn,
                                             read_log));
    fmt::print("log.bin has the bytes in [{}, {})\n", start_lsn, raw_end_lsn);
  }
  if (segment_lsn < end_lsn) {
    RETURN_IF_ERROR(write_segments(file_system, directory, {segment_lsn, end_lsn},
                                   header->segment_bytes, read_log));
    fmt::print("the segment files have the WAL in [{}, {})\n", postgres::format_lsn(segment_lsn),
               postgres::format_lsn(end_lsn));
  }
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  fmt::print("exported {} of term {} of stream {} to {}; it can end inside a record\n",
             format_size(end_lsn - start_lsn), request.term, request.stream, directory);
  const Lsn next_lsn = find_next_run_start(runs, end_lsn);
  if (next_lsn == kMaxLsn) return {};
  return make_error(ErrorCode::kLogNotRetained,
                    "the log has a gap in [{}, {}); export the rest with --start-lsn {}", end_lsn,
                    next_lsn, next_lsn);
}

}  // namespace walwitness

#include "base/check.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/journal_export.h"
#include "cli/object_store_options.h"
#include "postgres/cluster_metadata.h"
#include "protocol/position_format.h"

namespace walwitness {
namespace {

void print_summary(const OfflineJournal::Summary& summary) {
  fmt::print("incarnation {}, last batch {}\n", summary.watermark.incarnation,
             summary.watermark.batch_sequence);
  fmt::print("{} segments of {}, {} without retained log; capacity {}\n", summary.segment_count,
             format_size(summary.segment_bytes), summary.free_segment_count,
             format_size(summary.capacity_bytes));
  if (summary.has_torn_write) {
    fmt::print("the last write is incomplete and is ignored; this is expected after a crash\n");
  }
  if (summary.is_short) fmt::print("durable writes are lost; any log may lack its last part\n");
}

Status list_streams(OfflineJournal& journal) {
  ASSIGN_OR_RETURN(const std::vector<OfflineStream> streams, list_offline_streams(journal));
  if (streams.empty()) return {};
  constexpr std::string_view kRow = "{:<20} {:>16} {:>16} {:>16} {:>16} {:>10} {:>10}\n";
  fmt::print("\n");
  fmt::print(kRow, "STREAM", "TERM", "START_LSN", "COMMIT_LSN", "END_LSN", "RETAINED", "REVISION");
  for (const OfflineStream& stream : streams) {
    const Configuration& configuration = stream.get_metadata().configuration;
    fmt::print(kRow, configuration.stream, configuration.term,
               format_position(configuration.database, stream.get_start_lsn()),
               format_position(configuration.database, stream.get_commit_lsn()),
               format_position(configuration.database, stream.get_end_lsn()),
               format_size(stream.get_end_lsn() - stream.get_start_lsn()), configuration.revision);
  }
  for (const OfflineStream& stream : streams) {
    const StreamMetadata& metadata = stream.get_metadata();
    for (const OffloadedRun& run : metadata.offload.runs) {
      fmt::print("stream {} has {} of term {} in [{}, {}) in the store with store_id={:016x}\n",
                 metadata.configuration.stream, format_size(run.end_lsn - run.begin_lsn), run.term,
                 format_position(metadata.configuration.database, run.begin_lsn),
                 format_position(metadata.configuration.database, run.end_lsn),
                 metadata.offload.store_id);
    }
    const std::string uncertainty = stream.describe_uncertain_end();
    if (uncertainty.empty()) continue;
    fmt::print("stream {} may lack acknowledged commits: {}\n",
               stream.get_metadata().configuration.stream, uncertainty);
  }
  return {};
}

void list_orphans(OfflineJournal& journal) {
  std::map<std::string, size_t> counts;
  for (const OfflineStream& orphan : list_offline_orphans(journal)) {
    const Configuration& configuration = orphan.get_metadata().configuration;
    const Lsn start_lsn = std::max(orphan.get_start_lsn(), orphan.get_fork_lsn().value_or(Lsn{}));
    fmt::print("stream {} has orphan {}: {} of term {} in [{}, {}), dropped by an override\n",
               configuration.stream, ++counts[configuration.stream],
               format_size(orphan.get_end_lsn() - start_lsn), configuration.term,
               format_position(configuration.database, start_lsn),
               format_position(configuration.database, orphan.get_end_lsn()));
  }
}

Status list_logs(SystemLoop&, OfflineJournal& journal) {
  constexpr std::string_view kRow = "{:<20} {:>16} {:>16} {:>16} {:>16} {:>10} {:>14}\n";
  fmt::print(kRow, "LOG", "START_LSN", "COMMIT_LSN", "RECORD_END_LSN", "FLUSH_LSN", "RETAINED",
             "METADATA_BYTES");
  for (const auto& [id, positions, metadata] : journal.list_logs()) {
    fmt::print(kRow, id, positions.start_lsn, positions.commit_lsn, positions.record_end_lsn,
               positions.flush_lsn, format_size(positions.flush_lsn - positions.start_lsn),
               metadata.size());
  }
  RETURN_IF_ERROR(list_streams(journal));
  list_orphans(journal);
  return {};
}

Status verify_journal(SystemLoop&, OfflineJournal& journal) {
  ASSIGN_OR_RETURN(OfflineJournal::Verification verification, journal.verify());
  const Result<std::vector<OfflineStream>> streams = list_offline_streams(journal);
  if (!streams) verification.problems.push_back(streams.error().message);
  for (const OfflineStream& stream : streams.value_or(std::vector<OfflineStream>())) {
    if (!stream.is_short()) continue;
    verification.problems.push_back(fmt::format("stream {} has lost the end of its log",
                                                stream.get_metadata().configuration.stream));
  }
  fmt::print("verified {} batches, {}\n", verification.batch_count,
             format_size(verification.verified_bytes));
  for (const std::string& problem : verification.problems) fmt::print("{}\n", problem);
  for (const auto& [log_id, begin_lsn, end_lsn] : verification.damaged_ranges) {
    fmt::print("log {} is unreadable in [{}, {})\n", log_id, begin_lsn, end_lsn);
  }
  if (verification.problems.empty() && verification.damaged_ranges.empty()) return {};
  return make_error(ErrorCode::kCorruption, "problems: {}, unreadable log ranges: {}",
                    verification.problems.size(), verification.damaged_ranges.size());
}

CLI::App& add_offline_command(CLI::App& group, const std::string& name,
                              const std::string& description,
                              const std::function<Status(SystemLoop&, OfflineJournal&)>& run) {
  CLI::App& command = *group.add_subcommand(name, description);
  auto directory = std::make_shared<std::string>();
  command
      .add_option("DIRECTORY", *directory,
                  "A witness's data directory, or the log directory of a database node")
      ->required();
  set_action(command, [directory, run]() -> Status {
    ASSIGN_OR_RETURN(const auto loop, create_system_loop());
    ASSIGN_OR_RETURN(const auto journal, OfflineJournal::open(loop->get_file_system(), *directory));
    print_summary(journal->get_summary());
    return run(*loop, *journal);
  });
  return command;
}

void add_export_command(CLI::App& group) {
  auto request = std::make_shared<ExportRequest>();
  auto store_options = std::make_shared<ObjectStoreOptions>();
  CLI::App& command = add_offline_command(
      group, "export", "Copy one stream's log to files",
      [request, store_options](SystemLoop& loop, OfflineJournal& journal) -> Status {
        ASSIGN_OR_RETURN(const auto store, open_optional_store(*store_options));
        request->store = store.get();
        return export_stream(loop, journal, *request);
      });
  command.add_option("--stream", request->stream, "Stream to export")->required();
  command.add_option("--output-directory", request->output_directory, "New or empty directory")
      ->required();
  command.add_option("--orphan", request->orphan_number,
                     "Export only this range of orphaned log, as 'journal list' numbers them");
  add_object_store_options(command, *store_options, "Store with the stream's offloaded log");
  const auto store_start_lsn = [request](const std::string& text) {
    const Result<uint64_t> number = postgres::parse_unsigned("LSN", text);
    const Result<Lsn> lsn = number ? Lsn{*number} : postgres::parse_lsn(text);
    if (!lsn) throw CLI::ValidationError("--start-lsn", lsn.error().message);
    request->start_lsn = *lsn;
  };
  command.add_option_function<std::string>(
      "--start-lsn", store_start_lsn,
      "First byte to export, in decimal or as 0/C04B78 (default: the start of the stored log)");
}

}  // namespace

void add_journal_command(CLI::App& program) {
  CLI::App& group =
      *program.add_subcommand("journal", "Inspect the journal of a stopped node; changes no file");
  group.require_subcommand(1);
  add_offline_command(group, "list", "List the logs, the streams and their positions", list_logs);
  add_offline_command(group, "verify", "Check every checksum, and list what is damaged",
                      verify_journal);
  add_export_command(group);
}

}  // namespace walwitness

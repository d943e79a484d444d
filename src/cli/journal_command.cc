#include "base/check.h"
#include "base/units.h"
#include "cli/commands.h"
#include "journal/offline_journal.h"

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
}

Status list_logs(OfflineJournal& journal) {
  constexpr std::string_view kRow = "{:<20} {:>16} {:>16} {:>16} {:>16} {:>10} {:>14}\n";
  fmt::print(kRow, "LOG", "START_LSN", "COMMIT_LSN", "RECORD_END_LSN", "FLUSH_LSN", "RETAINED",
             "METADATA_BYTES");
  for (const auto& [id, positions, metadata] : journal.list_logs()) {
    fmt::print(kRow, id, positions.start_lsn, positions.commit_lsn, positions.record_end_lsn,
               positions.flush_lsn, format_size(positions.flush_lsn - positions.start_lsn),
               metadata.size());
  }
  return {};
}

Status verify_journal(OfflineJournal& journal) {
  ASSIGN_OR_RETURN(const OfflineJournal::Verification verification, journal.verify());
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

void add_offline_command(CLI::App& group, const std::string& name, const std::string& description,
                         Status (*run)(OfflineJournal&)) {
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
    return run(*journal);
  });
}

}  // namespace

void add_journal_command(CLI::App& program) {
  CLI::App& group =
      *program.add_subcommand("journal", "Inspect the journal of a stopped node; changes no file");
  group.require_subcommand(1);
  add_offline_command(group, "list", "List the logs and their positions", list_logs);
  add_offline_command(group, "verify", "Check every checksum, and list what is damaged",
                      verify_journal);
}

}  // namespace walwitness

#include "tests/simulation/postgres/orphan_oracle.h"

#include "witness/storage/offline_stream.h"

namespace walwitness::simulation {
namespace {

constexpr int kJournalIdShift = 44;

/// What a power loss would leave of a host's journal, in a separate world.
class DurableJournal {
 public:
  explicit DurableJournal(const PostgresNode& host) {
    Machine& machine = world_.add_machine("copy");
    machine.get_disk().restore_image(host.machine.get_disk().copy_durable_image());
    auto opened = OfflineJournal::open(machine.start_process().get_file_system(), "/data");
    if (!opened) return;
    journal_ = std::move(*opened);
    journal_id = journal_->get_summary().watermark.incarnation.value >> kJournalIdShift;
    streams = list_offline_streams(*journal_).value();
    orphans = list_offline_orphans(*journal_);
  }

  uint64_t journal_id = 0;
  std::vector<OfflineStream> streams;
  std::vector<OfflineStream> orphans;

 private:
  World world_;
  std::unique_ptr<OfflineJournal> journal_;
};

/// Returns the readable log from `begin_lsn`.
std::string read_log(const OfflineStream& stream, Lsn begin_lsn) {
  std::string log;
  while (const Result<Bytes> data = stream.read(begin_lsn + log.size(), kMiB)) log += data->view();
  return log;
}

}  // namespace

OrphanOracle::OrphanOracle(Deployment& deployment) : deployment_(deployment) {
  deployment.on_override = [this] { record_dropped_logs(); };
}

void OrphanOracle::record_dropped_logs() {
  for (const PostgresNode* host : deployment_.list_nodes(PostgresNode::Type::kWitness)) {
    const DurableJournal journal(*host);
    for (const OfflineStream& stream : journal.streams) {
      // A host that is not listed can delete its retired log before it learns of the override.
      if (!stream.is_listed_witness()) continue;
      const Lsn begin_lsn = std::max(stream.get_start_lsn(),
                                     find_divergence(stream.get_metadata().configuration.history,
                                                     deployment_.record.active.history));
      if (begin_lsn >= stream.get_end_lsn()) continue;
      dropped_logs_.push_back({host, journal.journal_id, begin_lsn, read_log(stream, begin_lsn)});
    }
  }
}

void OrphanOracle::check_disks() {
  Report& report = deployment_.report;
  for (const PostgresNode* host : deployment_.list_nodes(PostgresNode::Type::kWitness)) {
    const DurableJournal journal(*host);
    if (!journal.orphans.empty() && !deployment_.has_forced_promotion) {
      report.add_violation("orphan_without_override", "{} has orphaned log", host->get_name());
    }
    for (const DroppedLog& dropped : dropped_logs_) {
      if (dropped.host != host || dropped.journal_id != journal.journal_id) continue;
      const auto has_log = [&](const OfflineStream& stream) {
        return read_log(stream, dropped.begin_lsn).starts_with(dropped.data);
      };
      const bool is_orphaned = std::ranges::any_of(journal.orphans, has_log);
      report.add_count("total: orphaned logs", is_orphaned);
      // The host need not have learned of the override yet.
      if (is_orphaned || std::ranges::any_of(journal.streams, has_log)) continue;
      report.add_violation("lost_orphan", "{} has deleted the {} dropped bytes at lsn={}",
                           host->get_name(), dropped.data.size(), dropped.begin_lsn);
    }
  }
}

}  // namespace walwitness::simulation

#include <fuzzer/FuzzedDataProvider.h>

#include "base/checksum.h"
#include "journal/offline_journal.h"
#include "journal/simulated_journal_testing.h"

namespace walwitness::journal {
namespace {

/// Returns a batch with valid checksums and arbitrary entries, which raw bytes would never be.
Bytes generate_batch(FuzzedDataProvider& input, BatchHeader header) {
  const Buffer buffer(kBlockBytes);
  std::vector<Entry> entries(input.ConsumeIntegralInRange(0, 8));
  char* target = buffer.data() + sizeof(BatchHeader);
  const auto consume_lsn = [&] {
    return Lsn{input.ConsumeBool() ? input.ConsumeIntegral<uint8_t>()
                                   : input.ConsumeIntegral<uint64_t>()};
  };
  for (Entry& entry : entries) {
    const std::string payload = input.ConsumeRandomLengthString(200);
    target = std::ranges::copy(payload, target).out;
    entry = {LogId{input.ConsumeIntegralInRange<uint64_t>(1, 2)},
             consume_lsn(),
             {consume_lsn(), consume_lsn(), consume_lsn()},
             static_cast<uint32_t>(payload.size()),
             compute_checksum(payload),
             input.ConsumeIntegralInRange<uint32_t>(0, 3),
             static_cast<EntryType>(input.ConsumeIntegralInRange(0, 5)),
             input.ConsumeBool()};
    if (payload.size() % Entry::kWordBytes == 0 && input.ConsumeBool()) {
      entry.compressed_word_count = payload.size() / Entry::kWordBytes;
      entry.has_record_deltas = input.ConsumeBool();
      entry.payload_bytes = input.ConsumeIntegralInRange<uint32_t>(0, 8 * payload.size());
    }
  }
  return finish_batch(buffer, header, entries);
}

void read_all_logs(SimulatedJournal& host) {
  for (const LogId log_id : host.journal->list_recovered_logs()) {
    const LogPositions positions = host.get_log(log_id.value).get_positions();
    for (uint64_t index = 0; index < 300; index += 50) {
      const Lsn lsn = positions.start_lsn + index;
      if (lsn < positions.flush_lsn) std::ignore = host.read(log_id.value, lsn, lsn + 1);
    }
  }
}

/// Recovery, reads and offline verification must survive any content of a segment.
void fuzz_recovery(FuzzedDataProvider& input) {
  SimulatedJournal host;
  host.start();
  host.append_durably(1, 100);
  const std::string path = host.locate_byte(1, Lsn{0}).path;
  auto header = load_array<BatchHeader>(host.get_disk().read_file(path)).front();
  host.kill_process();
  for (int count = input.ConsumeIntegralInRange(0, 8); count > 0; --count) {
    header.offset += kBlockBytes;
    header.sequence += input.ConsumeIntegralInRange(0, 2);
    header.durable_sequence = header.sequence - input.ConsumeIntegralInRange(1, 3);
    host.get_disk().overwrite_file(path, header.offset, generate_batch(input, header).view());
  }
  const auto offset = input.ConsumeIntegralInRange<uint64_t>(0, 48 * kKiB);
  host.get_disk().overwrite_file(path, offset, input.ConsumeRandomLengthString(kBlockBytes));
  {
    const auto offline = OfflineJournal::open(host.machine.start_process().get_file_system(),
                                              host.options.directory);
    CHECK(offline && (*offline)->verify(), "offline verification failed");
  }
  for (int run = 0; run < 2; ++run) {
    host.restart();
    read_all_logs(host);
  }
}

void fuzz_index(std::string_view encoded) {
  const std::optional<SegmentIndex> index = SegmentIndex::parse(encoded, kMaxSegmentBytes);
  if (!index) return;
  for (const IndexEntry& entry : index->get_entries()) {
    const Extent extent{entry.lsn, entry.size, 0, 0, UINT32_MAX};
    index->find_entries(entry.log_id, extent, kMiB);
    index->find_gaps(entry.log_id, extent);
  }
}

}  // namespace
}  // namespace walwitness::journal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view content(reinterpret_cast<const char*>(data), size);
  walwitness::journal::fuzz_index(content);
  walwitness::journal::parse_segment_name(content);
  FuzzedDataProvider input(data, size);
  walwitness::journal::fuzz_recovery(input);
  return 0;
}
